# What a successor council inherits, and how it loads it

## The problems

A successor started from its predecessor's registry alone. On real members it approved `breaker.close` under another engineer's lease, a firmware push under a freeze, and a fourth spillway gate in an hour.
The runbook told operators to request leases and freezes again, which left a gap and could not restore a quota.

The registry also had to fit in the genesis block, so [a registry above 79 MiB](bugs/membership/successor-genesis-too-large.md) had no successor. The real limit was lower: the first large run of this work showed that
`member init` refused a `genesis-entries.json` above 64 MiB, which is a genesis of 48 MiB in base64. That file may now have 128 MiB, since `council assemble` still writes such a genesis.

## Which tables to inherit

The question for each table was whether its loss can permit something that the predecessor would have denied.

| State | Inherited | Reason |
|---|---|---|
| Policy, settings, resources, principals, keys and their statuses | Yes | As before |
| Leases, freezes, quota uses | Yes | Each one denies requests that the policy permits. |
| The principals charged for reserved rows | Yes | Otherwise one principal's rows would fill the shared pool of the successor, and that principal would get a second reservation. |
| Every signing key that a member has had | Yes | `council successor` refused such a key, but a later `put-members` admitted it, and so did the successor of a successor. |
| Convictions, rejoins, readiness, log verifications, retired memberships | No | They concern members and keys that the successor cannot have. New keys on a convicted machine are the operators' decision, as for any founder. |
| Pending requests, uploads, change records, key activations, the deduplication window | No | They serve requests that were signed for the old council ID, which the successor refuses. |
| Fleet approvals, uses, unnamed approvers, key deactivations, switch records | No | They serve old approvals, and the successor redeems none of those. |
| Pending revocations | No | A row lasts only while its proposal is pending, so this equals the proposal's expiry. A key that the row has already suspended stays suspended. Since the proposal may concern a stolen key, `council successor` names every pending proposal. |
| Governance charges | No | They protect the old members' processors for under two minutes. |

`TestEveryFieldOfTheStateIsInheritedOrExplained` fails for a new field of the state until somebody has answered that question. A new value in the registry, such as a principal's expiry, is inherited once
snapshots hold it, because both use `visitChanges`. A new table needs a kind of row and an item in `inheritedTables`.

A row keeps its remaining duration, which starts at the time of the block that loads it. An absolute expiry fails when the old log was ahead of the clocks, which is one reason to start a successor. A start at the genesis time fails when `--time` is
in the past or the members start days later. So the outage does not count, and a lease can outlast its certificate. That errs towards denial, and the holder can release it.

A first version kept the old member keys in the same list as the council's own. Whoever had a leaked one could then have logged evidence against it, and `evidence list` would have failed for good on a key of no membership.
They now precede a zero key in that list. A section of its own would need rules version 5, and a successor starts at its predecessor's version, under which its policy is known to compile.

## How to load it

| Option | Result |
|---|---|
| New kinds of change in the genesis | It fixes the leases and leaves the limit. Every parser of proposals would also have to refuse those kinds exactly as the released ones do. |
| A genesis of several blocks | Frames are addressed by height, and the council ID fixes the genesis at height 0. |
| A digest in the genesis, and a file that each member restores as a snapshot | The log alone would not replay. |
| One digest of the whole, and parts as inputs of the request pool | An altered part shows only at the end. Parts would need forwarding, timers and an order among 31 senders. |
| A hash chain from the genesis, with the next part required in each block | Chosen |

Each part holds the digest of the next, and the genesis holds the first link. A voter checks a part before it parses it, and needs no file. A block without the whole next part is invalid, so the existing rules replace a leader
that alters or withholds one, and the pool and the pacemaker did not change. A Byzantine leader can still propose as slowly as an idle one, which is about a second for each part.

The policy and the settings stay in the genesis. Their size is bounded, the first epoch's leaders follow from the leader order, and a policy is too slow to compile on the consensus goroutine.
A part was first to be one entry, but one resource's attributes can fill an entry, so a part spans the entries of one block. It ends at 256 KiB or 2,048 items.

While parts remain, no key is usable, because its revocation may be in the next part. Members answer `not_ready`, which is not final, so a client's request waits. No snapshot is taken, which leaves all snapshot formats as they were; a restart replays the parts from the log.
The rules version does not change, and `council successor` refuses such a state as its source. The mechanism needs no rules version, because no earlier log has its entries. `--at genesis` reads on to the last part, since no decision used an earlier state.

## The large run

The fourth release ran a council of 4 members, whose registry grew to 645,000 resources and 86 MiB, with one lease. Its own `council successor` exited 1. This is one run, with all processes on 4 cores of a shared machine.

| Step | Time | Peak memory of each process |
|---|---|---|
| `council successor` | 4.0 s | 1,129 MiB |
| `member init` | 0.3 s | 196 MiB |
| From the start of 3 members to the first decision, a denial for the lease; no view change | 5.1 s | 423 MiB |
| The fourth member starts, until it is ready | 2.3 s | |
| A member restarts after a kill, until it is ready | 1.6 s | |
| After the switch to rules version 5 and the first snapshot | | 797 MiB |
| `audit replay --full` from the members | 4.2 s | 634 MiB |
| `audit replay --full` from a mirror alone | 2.3 s | 836 MiB |

The genesis entries took 422 bytes. The released `request` and `verify` worked against the successor. A successor of 31 members in 5 sites, on the same 4 cores, loaded 14 MiB and decided a request in 7.2 s.
Loading was not measured over a WAN, where each of the more than 400 parts takes one commit.
The remaining bounds are those of any state: the memory of a member, and 4 GiB for the registry in a snapshot.

## Tests

`internal/state/inheritance_test.go` covers the tables under every rules version, and invalid blocks. `test/membership/inheritance_test.go` has real members: a leader that signs an altered or an empty block, a restart during the load,
damaged files and a late member. `TestSuccessorOfAnEarlierReleaseOpensWithoutLoading` opens a genesis that the fourth release wrote.
