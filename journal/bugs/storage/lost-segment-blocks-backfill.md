# One segment that no peer had blocked the backfill of all older ones

A model that read the log store suspected this, and a test with one flipped bit on every peer confirmed it.

**Cause.** A segment was authenticated only by the stored block after it, so a backfill could not pass a segment that it could not complete.

**Fix.** Once more than f peers have refused a gap's last segment, the member fetches the first frames of the last segment that a peer has, up to a QC of the latest membership.
Those authenticate the segment before them, and the ordinary backfill continues from there. The rest of that repair tries the lost gap last.

A QC of a retired membership proves nothing, since its keys may have leaked. There the frame is authentic if f + 1 current members serve it, since one of them is honest.

With fewer, the member follows the parent hashes down from the last membership change before the loss, which the council pins, and restores every segment before that change's own.

**Remainder.** The segments from that change up to the loss are not fetched if at most f members serve them, and no rule could accept them. Only a descendant authenticates
a header, and every trusted descendant lies beyond the lost block. So f faulty members with the retired keys can serve another chain from that change on, with valid QCs,
and the member receives answers of the same form as from f honest ones. A Merkle proof across the loss would fix the entries, but not their blocks' times, proposers and boundaries,
and a forged header would stay in the log for good.
If a segment or its first frame is missing, the one before it is not fetched, because nothing proves where it ends. In each case the peers keep and serve their copies.

**Tests.** `TestBackfillContinuesBelowALostSegment`, `TestBackfillContinuesBelowALostSegmentOfARetiredMembership`,
`TestBackfillContinuesBelowAMembershipChangeBeforeALostSegment` and `TestBackfillTrustsNoRetiredKeysBelowALostSegment`.
