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

**Cost.** One search of the scopes for each visited fleet, also in replay. It counts towards the step's 64 units.

**What stays open.** A fleet still takes a step if it meets the bound and a condition or another resource asks for more, or if it has its reviews and is blocked itself.
A separate cursor for fleets would protect single requests but no fleet, and has not been tried.

**Tests.** `TestFleetsWithTooFewApproversDoNotDelayThePeriodicRecheck`. `TestReviewedFleetsDoNotDelayThePeriodicRecheck` is an expected failure.
Its fleets, which the two `TestNewRequestsDoNotProlong` tests share, now need their second reviewer through a condition, so that each still takes a step.
