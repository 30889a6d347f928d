# Rules versions

## Problem

Several faults of the first release could be fixed only by deciding requests differently, and `audit replay --full` must
reproduce every old decision. Members of one council must also change over at the same block.

## The switch

A member's readiness is a logged statement, bound to the membership's hash and to exactly the next version. So a member can
add one entry for each membership and version, and an obsolete one is rejected by a comparison, before any signature. The
member process resubmits it once a second through the path of a client's request; the replica knows nothing of it.

- A flag in heartbeats was rejected: the switch must be a function of the log.
- The version changes between blocks, never inside one. Otherwise admission, cost and the seal would each need to know where in
  a block they are.
- The administrators' change needs a quorum of ready members. Without one it would halt the council. The condition also keeps
  replay exact: the first release denied the change's bytes as malformed, and so does this one in any log without readiness.
- At first a proposal was also checked against the new rules when it was made. With a build that knew a version 3, one
  administrator's unreviewed proposal then stopped the member that did not. Only the final decision checks that now.
- A state that the first release can reach keeps snapshot version 1, because old logs hold those digests.

## Stale proposals

| Option | Verdict |
|---|---|
| One counter of governance changes | Unrelated proposals deny each other. |
| A digest of the replaced values in the proposal | A reader needs a replay to learn what was replaced. |
| The replaced values in the proposal | Chosen for display: the certificate proves the difference offline. It doubles a policy proposal's size. |
| The index of the last change of each name, kept for the 7 days of a review | Chosen for safety. |

The first plan was the values alone. It misses two cases: a proposal of the first release's command has none, and a
suspension that is lifted and imposed again has the same value, so an old `resume` would lift the new one.

Version 1 recorded no changes, so a proposal that is pending at the switch cannot be checked. It is denied if it overwrites a
value or lifts a suspension. One that creates a name goes on, although it could bring back a resource that was deleted meanwhile.

## Approvals of a retired membership

The state holds no approvals, so it trusted a retired QC for 5 minutes, and then refused genuine approvals too.

| Option | Verdict |
|---|---|
| Keep a hash of each unexpired approval | 1.8 million rows at 2,000 requests a second and 15 minutes, and replay would parse every approval. |
| Each voter looks in its own log | A vote would wait for a disk or an archive, and a member that is still backfilling could not vote. |
| The client fetches a fresh certificate | The Go client does. A JSON client cannot be made to. |
| The admitting member adds a current proof, logged before the request | Chosen. Voters verify it like any certificate, and the request's entry keeps its format. |

Evidence against a retired key is refused. The cost is that a member which equivocates just before its key is retired may go
unconvicted; any grace period would let a leaked key accuse an honest member for as long.

## Forbids on reviews

Applying every matching forbid, as for redemptions, would change old policies: `forbid (principal, action, resource) when
{ resource.frozen }` would stop denials too. So a forbid applies only if it names the action or its group. Proposals are exempt,
or a policy could block its own replacement.

## A log in the future

After a start with all clocks 400 days ahead, and their repair, blocks were 1 µs apart, so nothing expired.

| Option | Verdict |
|---|---|
| Refuse a start far ahead of the log | It looks the same as a start after a long outage. |
| Refuse requests until the clocks catch up | A halt of 400 days. |
| Each member counts on from the tip at its start | Members start at different times, and then disagree by more than 3 s. |
| Move the clock forward to each certified block | By reasoning, a leader that dates each block 3 s ahead makes time run away. |
| Add the log's lead, rounded up to a minute after 6 s of tolerance | Built first. It made a lead of 10 s, which used to end by itself, a permanent minute. |
| The same in steps of 20 s, on a clock that runs 1% slow | Chosen. It needs no state, no valid block can raise the lead, and the lead ends. |

Offline verification uses the local clock, so it now refuses an approval that is over a minute in the future.

## Fixtures

A stored council ages: its reviews expire within 7 days. Shifting the members' clocks would test a mode that nobody runs. So the
test builds the first release from an archive of its sources, and has it write a council each time. A stored council covers the
start, the switch and the replay at any age.

The third release's council also logs decisions that version 4 makes differently, and keeps a misspelled annotation in force. The files
`bug-*.md` give the reason for each change of version 4.

## The snapshot of version 5

Each earlier version added its tables at five points of the code: the format, the writer, the reader, the pruning and the estimate of the hashing time. Version 5 has named sections instead, which are declared once and
omitted while they are empty. A new table therefore changes the digest of no state that lacks it. The reader refuses a section that is unknown, out of order or empty, so a state still has one encoding.
