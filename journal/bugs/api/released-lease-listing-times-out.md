# The `leases` of earlier releases timed out while leases changed often

**Found by** the model that fixed [the current client](lease-listing-never-agrees.md).

**Symptom.** Four members had delays of 0 to 170 ms to the client, beside about 35 acquisitions a second. The fifth release's `leases` exited 4 in four of five runs.

**Cause.** Those clients need equal pages from a quorum, and name no block, so each member answered from its own tip.

**Fix.** If 16 blocks of the last second have changed a lease or a freeze, a member waits for the next multiple of 500 ms of log time, and answers as of that time. That time follows the blocks that the member has voted for,
so the list is as current as before. Calls that straddle a multiple are repeated. All five runs then answered, four of them within 1 s.

**Wrong guess.** The threshold was first four blocks. A model that tested it beside a paused member had 5 of 48 lists fail at 4 to 10 acquisitions a second, against 3 of 140 without the fix.
Those clients ask the next member after 500 ms, which is always a later multiple.

**Open.** Beside a paused member, 2 of 40 lists still time out at 10 acquisitions a second, and 2 of 27 at 30. No test shows that reliably, since it needs the released client's own timers.

**Cost.** Such a page takes up to 500 ms longer, or 1 s if the blocks have just stopped.

**Test.** `TestListOfLeasesWithoutABlockTimeEndsWhileEveryBlockChangesThem`.
