# A backlog of reviewed fleets delays the periodic recheck

This bug is open. A model that tested governance found it by reading, and a Go test confirms it.

**Symptom.** Each pending fleet with a review and at least 16 resources adds 5 s to a pass. A request whose obstacle has ended waits that long, and can expire. A repeated approval decides it at once.

**Cause.** Only an evaluation tells whether a request has enough reviews, and no input pays for it, so a step is limited to 64 units and one fleet.

**Attempts.** A pass now [has a fixed end](bug-new-requests-starve-recheck.md), which bounds the delay by the backlog at its start. A pass in every block
[was tried and removed](bug-reviewed-request-expires-after-freeze.md), since requesters could keep it running. Two more designs were rejected without an implementation:

- Skipping requests that lack their logged requirements would miss those whose requirements fall when a freeze ends.
- Replay evaluates no policy for a review, so the state cannot mark the requests that have enough reviews without a new field in the entry.

**Test.** `TestReviewedFleetsDoNotDelayThePeriodicRecheck` is an expected failure.
