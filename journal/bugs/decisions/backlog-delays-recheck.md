# A backlog of reviewed fleets delays the periodic recheck

A model that tested governance found it by reading, and a Go test confirms it.

**Symptom.** Each pending fleet with a review and at least 16 resources adds 5 s to a pass. A request whose obstacle has ended waits that long, and can expire. A repeated approval decides it at once.

**Cause.** Only an evaluation tells whether a request has enough reviews, and no input pays for it, so a step is limited to 64 units and one fleet.

**Attempts.** A pass now [has a fixed end](new-requests-starve-recheck.md), which bounds the delay by the backlog at its start. A pass in every block
[was tried and removed](reviewed-request-expires-after-freeze.md), since requesters could keep it running. Two more designs were rejected without an implementation:

- Skipping requests that lack their logged requirements would miss those whose requirements fall when a freeze ends.
- Replay evaluates no policy for a review, so the state cannot mark the requests that have enough reviews without a new field in the entry.

**Fix, in part.** The scopes give a lower bound of the requirements without an evaluation: a request needs the reviewers of every permit without conditions, and of at least one permit.
A pass skips a fleet whose approvers miss that bound for its first resource, so one step covers up to 128 fleets that wait for reviews. The example policy's fleets are of that kind.
Fleets also have their own periodic cursor, so their evaluations delay no action on a single resource.
At first the pass after a governance change still stopped both periodic cursors, as a model that tested the fix found (`rules/fleets_delay_recheck_after_change`).
The cursor over single actions now advances beside it (`TestPassAfterAChangeDoesNotDelayTheRecheckOfASingleAction`).

**Costs.** One search of the scopes for each visited fleet, also in replay, which counts towards the step's 64 units. The block of a periodic step has a second such limit of unpaid work.

**What stayed open in rules version 4.** A fleet still delayed other fleets if it meets the bound and a condition or another resource asks for more, or if it has its reviews and is blocked itself.
Only more unpaid work could shorten that pass.

**Fix in version 5.** Each member evaluates pending requests outside consensus, in random order, and logs a signed `recheck` statement for one that is decidable. The block is charged 512 units, and examines
the request after its inputs, so a denial in the same block still comes first. The plan gave this duty to the leader. Any member can have it instead, so neither a faulty leader nor one that only orders batches can omit it.

- A statement that is valid only if it decides the request was rejected. Every member would evaluate the fleet to admit it, and a leader could be timed on one that a change of time had made invalid.
  A limit of one for each member in 4 s bounds ten faulty members to 1,280 units a second instead.
- A statement names the time of its member's previous one, so another member cannot replay it to use up that limit.
- A member waits one more search before it asks, so the log gets no statement while the periodic pass keeps up. The delay is then about 10 s, and a backlog of decidable requests drains at one for each member every 5 s.

**Tests.** `TestFleetsWithTooFewApproversDoNotDelayThePeriodicRecheck` and `TestReviewedFleetsDoNotDelayTheRecheckOfASingleAction`, which is the earlier expected failure.
`TestReviewedFleetsDoNotDelayThePeriodicRecheck` and `TestFaultyMemberGainsNothingByRecheckStatements` cover the statement, and `TestMemberAsksForTheRecheckOfAFleetBehindABacklog` real members.

**Changed tests.** In `TestNewRequestsDoNotProlongAPeriodicPass` and `TestNewRequestsDoNotProlongThePassAfterAChange`, the fleets now need their second reviewer through a condition, and the periodic one waits for a fleet. They would otherwise pass without a pass's fixed end.
