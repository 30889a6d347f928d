# State machine

Figures are from one core of a 32-core AMD EPYC with a load average of 60 to 85, with `go test ./internal/state -run '^$'
-bench . -cpu 1`. Options without a figure were rejected by reasoning and not built.

## Speculation, readers and snapshots

Several blocks are in flight, a view change abandons some, the API reads committed state from other goroutines, and a
snapshot must be hashed without stalling consensus.

| Option | Verdict |
|---|---|
| One mutable state with an undo log | Siblings need undo and redo, readers need a lock, and a snapshot needs a copy. |
| An overlay map for each block | Each lookup walks the chain, and ordered scans (expiry, leases under a prefix) must merge layers. |
| Copy-on-write B-trees | Chosen. A block copies one small struct, `Commit` swaps a pointer, and a snapshot is a retained pointer. |

The same pointer makes `audit replay --full` parallel: apply blocks in order, and give each run of blocks to another core
with the `Directory` that preceded it. With 3-entry blocks, `ApplyBlock` takes 0.78 to 0.88 µs an entry and `Reexecute` 18
to 22 µs, so one applying core feeds about 25 others. In a profile, 40% of that `ApplyBlock` figure is snapshot hashing,
mostly the one-time encoding of 4,000 principals. The first `Reexecute` took one block, which at 300 requests/s is too
small for batch verification; it now batches across blocks.

Only the deduplication window is an overlay, since it is too large for trees. It stays out of snapshots, and is refilled
from the log.

## Deduplication window

At 20,000 requests/s the window holds 6 million IDs. It is a ring of one-second buckets keyed by the time in the ID, so
expiry drops a whole map. A bucket first mapped 12 bytes of the request key to a 32-bit index offset: 16 bytes, with no pointer.
The figures here are for that layout; [Colliding keys](#colliding-keys) has today's.

| Rate | Bytes an ID | Total |
|---|---|---|
| 2,000/s | 35 | 21 MB |
| 15,000/s | 38 | 169 MB |
| 20,000/s | 28 | 169 MB |

Go's maps double, so the cost depends on where the rate falls between two powers of two. A custom table could reach about
20 bytes; it was not worth the code.

An ID may be 5 minutes ahead of its block and is then live for 10, so the obvious refill reads 10 minutes of log. The
state instead keeps about 20 marks that give the exact first index with a live ID, which is normally 5 minutes back. The
marks also let `ApplyBlock` refuse a refill that starts too late, which would otherwise allow a second decision.

## Approvals are not state

Keeping each approval until it expires is 18 million rows at 20,000/s and 15 minutes. Looking it up in the member's own
log would make execution depend on history that a restored member lacks. So a redemption carries the certificate, and only
used approvals are kept. The price is a QC verification for each redemption on each member, and an entry of about 2 KB.

Two consequences were not obvious. A 32 KiB approval does not fit in a 32 KiB redemption, so the certificate is outside
that limit. And a certificate from a retired membership must be a refusal and not a denial, or a device that retried with
a fresh certificate would have used up its request ID. The request digest leaves the certificate out for the same reason.

## Governance is not Cedar

If the policy decided who may change the policy, detecting a lock-out would mean proving that some request can still be
permitted. With a fixed role and a threshold it is a count. Three rules came from assuming that one administrator's key is
the stolen one:

- One denial does not reject a proposal, or the attacker could veto their own revocation.
- Suspending an administrator is immediate only if the others, without the proposer, still reach the threshold. Counting
  the proposer would let the attacker suspend one of three administrators and become indispensable.
- Proposals are charged by size. The first version let one key cite the same 7.5 MiB of uploads in every small request,
  each of which every member would parse on its consensus goroutine.

## The cost of one proposal

A size limit of 7.5 MiB did not bound the time to check a proposal: a key costs 5 µs for 34 bytes, a resource 0.8 µs for 9,
and a Cedar operator 3 µs for 2. The leader and then every voter stalled for a second, which looks like a dead leader, and
each new leader paid it again. `BenchmarkLargestProposal` gives the longest wait of other requests, with 4 members on 8 shared
cores at 200 requests/s, in two runs before and three after:

| Proposal | Before: wait, view changes | After: wait, view changes |
|---|---|---|
| Principals with a key each | 4.9 to 5.9 s, 1 | 0.21 to 0.27 s, 0 |
| Resources without attributes | 13.4 to 13.6 s, 1 to 3 | 0.08 to 0.14 s, 0 |
| Resources with 100 bytes of attributes | 0.38 to 0.39 s, 0 | 0.14 to 0.18 s, 0 |
| Typical policies | 0.9 to 1.9 s, 1 | 0.26 to 0.28 s, 0 |
| Policies of only additions | 8.0 to 27.3 s, 1 to 2 | 0.30 to 0.31 s, 0 |

The fix limits what costs time: changes, roles, keys and operators. Parsing stops at the limit, since parsing alone took 0.4 s.
Checking on another goroutine was rejected: a voter first sees the proposal in a block, so its vote would wait just as long.
Spreading the check over several blocks would need a new kind of entry, for an import that can simply be split.

The charge by size still allowed a burst of 20 s, all in one block. With 100 proposals of 28 KB of additions from one key
(`BenchmarkProposalBurst`), other requests waited 10.6 to 16.5 s, with 2 view changes in each of three runs. A block now checks
about 8 KiB, or one larger proposal, for each administrator and denies the rest: 0.5 to 0.8 s, and one view change in three runs
on a machine with a load average of 28. A denied proposal is still charged, so the burst ends sooner than if the
rest were deferred.

## Table limits

The first version let any engineer take leases on invented resource names without bound. The second had one limit of 32,768
rows a table, which one permitted principal could fill in 8 s, and so deny new rows to everyone for up to 30 days.

| Option | Verdict |
|---|---|
| A fixed share for each principal | Every freeze and quota row needs an owner, which changes all snapshots, and a share that is safe with 4,000 principals is too small for one automation account. |
| Evict the oldest row of the largest holder | Ends a lease or freeze that a certificate promises. |
| Keep the 32,768 rows shared, and add 32,768 at 128 a principal | Chosen. A state within the old limit has the same snapshot bytes. |

A reserved row is charged to its last writer and not to its creator. Otherwise one principal could renew the freezes and
quota counts that others create, and so exhaust their shares. A requester's own revocations had the same flaw at 2 million
rows, and use the same mechanism.

## Snapshot period

The first plan had the period as a member option. It decides which entries a block must hold, so two members with different
values would reject each other's blocks, and an auditor would need to know it. It is a governance setting in the log.

## Planted bugs

Eight one-line bugs were planted to check the tests. Seven failed a test. The survivor accepted a redemption at exactly
the approval's expiry time, which is also the instant at which the record of its first use is dropped, so it allowed a
second use. The test had stepped past the expiry and not onto it; it now checks both sides of that microsecond.

## Colliding keys

The window compared 12 bytes of a key, and an uncommitted block all 16. The argument for 12 was that blocking another principal's
request needs a second preimage. It missed that a principal can collide two of its own IDs in 2^48 hashes. The second request was then
valid above an uncommitted parent and a duplicate above a committed one, so a quorum could commit a block that no member can replay.

| Option | Result |
|---|---|
| Compare 12 bytes in blocks too | Rejected: a released log with such a pair would stay unreadable |
| Compare 16 bytes in the window | Not enough. The window looks in one bucket of ID times and a block did not, so a full collision, at 2^64, had the same effect. |
| Compare 16 bytes and the bucket in both | Chosen |

The result now depends on no assumption about collisions. Within one block the key alone still decides, as released. Snapshots do
not hold the window, and a refusal is not logged, so no format and no past decision changes. A full window grows from 21 to 24 MB at 2,000 requests/s, and from 169 to 199 MB at 20,000.
