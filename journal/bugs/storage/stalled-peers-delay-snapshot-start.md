# Peers that waited for a stalled archive delayed a snapshot start by minutes

**Found by** a model that tested the storage (`storage/stalled_archive_delays_skip`).

**Symptom.** A member whose next blocks were evicted everywhere voted after 51 to 97 s. In simulated time it took from 31 s to 11 minutes.

**Cause.** [The skip](short-catch-up-blocked-by-gap.md) follows a failed round, and a round failed only once one range had used all its attempts. Four ranges share the peers, and each failure doubles a peer's timeout.

**Fix.** If the target is in a later segment, a range fails once more than f peers have failed and it has had no block for 5 s. The test now takes 7 s of simulated time.
That holds only until the first failed round of a catch-up, so the timeouts still grow to fit a slow network.

**Cost.** On such a network a member may start from a snapshot where it would have downloaded every block.

**Rejected.** A peer could refuse at once while its archive counts as unreachable. But one refused object causes that state, and a stall causes it only after up to 50 s.

**Test.** `TestCatchUpSoonSkipsASegmentAtWhichAllPeersStall`.
