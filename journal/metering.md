# Metering

## Problem

Limits counted requests and bytes, but work was not proportional to either. At the first release, 24 requests under the
size limit stopped certification for 5 minutes: a list of 1,800 integers and 16,000 booleans takes quadratic time in
`types.NewSet`, whose hash of an integer is the integer, and whose probing is linear. With 500,000 resources, each
proposal copied three maps and each page of a listing sorted them; 50 small proposals halted the council for 80 s.

## Shapes found

A model read cedar-go's evaluator, parser and constant folder, and every loop in `internal/state`.

| Shape | Growth | Who can reach it | Answer |
|---|---|---|---|
| Building a set; `[n, -n]` always has the hash 0, and strings use FNV | Quadratic | A requester | Charged |
| `==`, `containsAll` and `containsAny` on sets, nested or not | Product of the sizes | A requester | Charged |
| `in` with 127 ancestors; a search of 5,000 fields for each field that is read | Product | A requester | Charged |
| An error from each matching policy, which quotes a name | 7 µs each | A requester | Charged |
| The scan of a resource's descendants for a lease | 65,536 rows | A requester | Charged by a count that the tree gives in logarithmic time |
| `((x has a.b) has a.b)`: the parser copies the left operand | **Exponential** | One administrator | Estimated before parsing |
| Set literals and `like` on literals, which compiling evaluates | Quadratic | One administrator | The same |
| Our own regular expression for comments, on `/* ""` repeated | Quadratic | One administrator | A linear scanner, tested against the expression |
| Our own list of the context fields that a policy reads | Quadratic | One administrator | Sorted |
| Pruning 65,536 expired rows of each table in one block | Burst | Requesters | 512 a block |
| `ListPending` sorted every request, and evaluated the policy for each | Per page | A reader | An index by log order; scopes first; the time is charged |

The `has` and comment shapes were not in any report. With the first release's `policy check`, 16, 18 and 20 levels of `has`
took 0.2, 0.8 and 2.9 s, in a text of 250 bytes; 12, 24 and 48 KB of unclosed comments took 0.3, 1.8 and 8.0 s.

## Options for the evaluation

| Option | Verdict |
|---|---|
| A timeout | Members would disagree. |
| Removing duplicates before `NewSet` | Cures the reported list and not `[n, -n]`. |
| Our own evaluator, with fuel and sorted sets | No quadratic charge, but replay would depend on semantics that only we test. |
| Counting the real probes, by copying cedar-go's hashes | Tight, but depends on unexported code, and costs a sort for each request. |
| One polynomial for each action, computed at compile time | `principal.region == resource.region` would pay for an unrelated list of 1,000 names, and every request for policies whose scope does not match. |
| Walking the matching policies with sizes in place of values | Chosen. |

The price is a limit of about 600 items in a list that a policy reads, and a charge that is 12 to 20 times the measured time
for colliding lists. The estimate is cached in the input for one registry, so a voter computes it while it verifies
signatures. With the estimate and the trees, `BenchmarkExecute` with 50 policies went from 3.1 to 4.0 µs a request to 5.5 to
7.6 (three alternating runs at a load average of 70; that benchmark never hits the cache). Two small savings came later.

A block's cost uses the state just before each input, since a block can change the policy or create the request that it
reviews. The first check needs no state: sizes and signature counts give a lower bound, which covers all of `Preverify`.

An input over its limit is refused, not denied. So no decision changes and no reason code is new, and members can apply the
limits under rules 1 while old logs replay. A block that a QC vouches for is exempt under rules 1, or a lock from before the
upgrade could halt the council.

## Proposals

The first charge was by size, 1 unit for 32 bytes, with a refusal if the contents cost more. That refused a policy with a
list of 1,000 numbers and accepted it once padded. Now an inline proposal pays its estimate, and one in parts pays the
maximum, because reading 7.5 MiB to price it would itself be unpaid work.

The first compile estimate was 450 ns a token. It was too low by 5.6 times for a chain of 8,000 `!`, and by 2 times for
folds that fail and for `a::a::...`, and it allowed only 1,450 typical policies. With charges for literals, accesses and the
length of a statement it allows 2,100; the first release allowed about 3,000, at 0.1 to 0.3 s.

| Random search | Result |
|---|---|
| 20,000 policies and contexts, against the evaluation estimate | Worst 1.2 times, for wide records; a field's charge rose from 700 to 900 ns |
| 53,703 conditions and values, against Cedar 4.16.0 (WebAssembly) | Only signs in `decimal` and `datetime` differ for a requester; none after the guards |

The guards rewrite `decimal(x)` to test `x` first. Cedar has no way to bind a value, so `x` is copied, and the compile
estimate counts that. Integers beyond 2^53 were not compared, because the reference was called through JavaScript.

## What misses the bound

**Scattered imports.** 32,768 changes at random names in 500,000 resources take 170 to 260 ms for a charge of 50. The profile
shows two searches of the tree for each change, at 2 µs each, nearly all cache misses. The same number of names in sorted
order, spread as widely, took 86 to 101 ms before the cost of sorting, so sorting does not reach the bound either. A true
charge would allow 8,000 rows a proposal, and imports of 31,250 must keep working. The real fix is to
apply a large change set over several blocks, which changes the protocol that clients see.

**Where the check runs.** The first guess was that a check outside the consensus goroutine gains nothing, since the vote
needs its result. That overlooked heartbeats: 2 of 3 runs of 16 imports replaced a correct leader as unreachable. Now the
leader checks in the background before it takes the input, and a voter in `Preverify`. That at first stalled every upload
after an import, because the pacemaker divided the check's time by the block's two units and concluded that the members had
no capacity; such a block is no longer a sample. Then the proposal itself was late, with 1, 2 and 5 view changes in three
runs, so a large change set now adds 1 ms a unit to its own deadline. Three more runs had 0, 1 and 2, at a load average of up to
87 on 32 cores: no fewer than at first, although the time on the consensus goroutine fell from about 200 ms to at most 55.
Whether the load or that remainder causes them was not measured. An administrator who times a suspension just before a large proposal can
still force the check onto the consensus goroutine.

**Compiling delays one vote.** The vote for the proposal's own block needs the result: up to 50 ms, which is charged. Deciding
validity only at the final review would hide it, but an invalid policy would then wait for reviewers.

## Two charges that were too low

Both were measured at a load average of 27 to 43 on 32 cores, where a snapshot took twice as long as in the table below.

**The lease scan** took 255 to 511 µs a unit. `scanWork` allowed for the row, but each row also read its key, to compare the prefix, and its holder's name:
two cache misses. After 32 rows a scan now counts its range in the tree, and holders are interned, which gives 28, 31, 35, 48 and 95 µs a unit.
The two changes were not measured separately. An index of the runs of one holder was rejected, because expired rows that await pruning would still be
scanned. A tree that keeps each subtree's latest expiry for two holders needs no scan, but it would be a tree of our own. A higher charge would have left rules 1 and 2 exposed.

**An error that quotes a long name** took 64 to 120 µs a unit, because cedar-go allocates for each character. Stopping after the policies that a decision can list
leaves the time of each error the same. Rules version 3 charges 50 ns more for each byte after the 64th of type and name: 34 to 63 µs a unit. A name just below that length
takes 81 to 92, all on the consensus goroutine, where the target is 50; a lower threshold would raise the cost of ordinary requests.

## Policy against registry

Treating every read without `has` as a fault gives false reports for `principal in Role::"device" && principal.site == ...`.
So the check evaluates each condition with one entity known and everything else unknown. Two more filters removed noise: a
`forbid` is checked only for entities that some permit for its actions covers, and a policy for one action only for the kinds
of resource in which some resource passes. It runs in the CLI, so it works for proposals of any size and costs members only
a listing. It does not block a real proposal, since a `forbid` for a role that nobody holds yet is legitimate.

## The estimate's own time

The scanner counted the rest of the path at every `has`, which is quadratic in `has.has.has`: 71 s for 256 KiB, and a second for a forged
request of 30 KB, since the API estimated before it verified. The estimate had been measured against what it estimates, and never against its own input.

| Change | Effect |
|---|---|
| Each path is scanned once | Linear. A digest of 20,029 estimates equals that of `27bbcc9`, so no rules version is needed. |
| The scan stops at the limit | A change set of 7.5 MiB is refused in 11 to 14 ms. Values above the limit decide nothing. |
| Signatures come before the estimate, in the API, `Preverify`, `Build` and `Execute` | A forger causes only parsing and one verification. A block that is too costly now has its signatures verified, which sizes bound. |
| Parsing a proposal stops after 2,048 members | 7.5 MiB of memberships took 967 ms, all key validation before any estimate, and now take 74 ms. |
| A cited certificate's transitions are parsed after the signatures | They took 130 ns a byte, where every other shape of input takes 3 to 12, in the API and in each peer's reader, before any authentication. The same inputs are valid. |

A proposal beyond that number of members was refused as too costly if it parsed, and denied as invalid if not. Rules version 3 always denies it. The limit
first applied to every version. Released logs replayed, but the second release's `audit replay` would have rejected a new denial under version 2.

Refusing the second policy before the estimate was rejected: it changes a refusal into a denial and leaves the scanner quadratic.

The fuzz targets compare thread CPU time with that of a plain input of the same size. A step counter was rejected, because it counts only the loops
that someone thought of, and would have missed this one.

## Times of the costliest blocks

In a registry of 500,000 resources and 40,000 principals, a voter takes these times for a full block of the costliest known
shapes, on a 32-core AMD EPYC with a load average of 45 to 75:

| Block | µs a unit | Of which on the consensus goroutine |
|---|---|---|
| Ordinary actions | 25 | 5 |
| The worst of 22 shapes of action | 44 | 42 |
| Redemptions | 61 | 4 |
| 1,500 policies | 43 to 103 | Under 1 |
| The largest import of principals, or of resources with neighbouring names | 73 to 124 | 1 to 45 |
| The largest import of resources whose names are scattered over the registry | 450 to 570 | 3 for the proposal, 118 for its review |

The last row exceeds its charge: each change misses the processor's cache, and the block takes up to 260 ms. On a busy
machine a large import can therefore cause a view change. An
administrator's [rate limit](../docs/governance.md#large-proposals) allows about one such proposal in 10 s. A snapshot of that
registry takes 0.3 s, a fifth of the least time before its digest is due.

```sh
go test ./internal/state -run '^$' -bench 'Cost$' -cpu 4 -benchtime 5x
go test ./internal/policy -run '^$' -bench 'EstimateWork' -benchtime 20000x   # random policies and values
go test ./internal/policy -run '^$' -bench 'Compile' -benchtime 8x            # 27 shapes of policy text
```

At `63b69e1`, on four saturated cores, the manual had 22 to 39 µs a unit for ordinary actions, 28 to 95 above 30,000 leases, up to 92 for other actions, 104 for redemptions,
83 to 294 for the largest proposals, and 750 to 1,540 for the scattered import.

| 2,000 resources in a registry of 200,000 | Time at a voter, of a charge of 51 ms |
|---|---|
| Conditions on attributes, freezes or a pattern | 7 to 8 ms |
| An evaluation for each resource | 10 to 14 ms |
| A lease, or a quota row, for each resource | 8 to 16 ms |
| The last review, with a `forbid` on reviews | 2 ms |

`go test ./internal/state -run '^$' -bench FleetCost -cpu 1 -benchtime 10x` measures these, here on a 32-core AMD EPYC with a
load average of 35 to 55.
