# A backlog of reviewed fleets delays the periodic recheck

This bug is partly fixed. A model that tested governance found it by reading, and a Go test confirms it.

**Symptom.** Each pending fleet with a review and at least 16 resources adds 5 s to a pass. A request whose obstacle has ended waits that long, and can expire. A repeated approval decides it at once.

**Cause.** Only an evaluation tells whether a request has enough reviews, and no input pays for it, so a step is limited to 64 units and one fleet.

**Attempts.** A pass now [has a fixed end](bug-new-requests-starve-recheck.md), which bounds the delay by the backlog at its start. A pass in every block
[was tried and removed](bug-reviewed-request-expires-after-freeze.md), since requesters could keep it running. Two more designs were rejected without an implementation:

- Skipping requests that lack their logged requirements would miss those whose requirements fall when a freeze ends.
- Replay evaluates no policy for a review, so the state cannot mark the requests that have enough reviews without a new field in the entry.

**Fix, in part.** The scopes give a lower bound of the requirements without an evaluation: a request needs the reviewers of every permit without conditions, and of at least one permit.
A pass skips a fleet whose approvers miss that bound for its first resource, so one step covers up to 128 fleets that wait for reviews. The example policy's fleets are of that kind.
Fleets also have their own periodic cursor, so their evaluations delay no action on a single resource.
At first the pass after a governance change still stopped both periodic cursors, as a model that tested the fix found (`rules/fleets_delay_recheck_after_change`).
The cursor over single actions now advances beside it (`TestPassAfterAChangeDoesNotDelayTheRecheckOfASingleAction`).

**Costs.** One search of the scopes for each visited fleet, also in replay, which counts towards the step's 64 units. The block of a periodic step has a second such limit of unpaid work.

**What stays open.** A fleet still delays other fleets if it meets the bound and a condition or another resource asks for more, or if it has its reviews and is blocked itself.
Only more unpaid work could shorten that pass.

**Tests.** `TestFleetsWithTooFewApproversDoNotDelayThePeriodicRecheck` and `TestReviewedFleetsDoNotDelayTheRecheckOfASingleAction`, which is the earlier expected failure.
`TestReviewedFleetsDoNotDelayThePeriodicRecheck` now shows the remainder.

**Changed tests.** In the two `TestNewRequestsDoNotProlong` tests, the fleets now need their second reviewer through a condition, and the periodic one waits for a fleet. They would otherwise pass without a pass's fixed end.
