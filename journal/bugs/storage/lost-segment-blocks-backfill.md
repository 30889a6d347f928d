# One segment that no peer had blocked the backfill of all older ones

A model that read the log store suspected this, and a test with one flipped bit on every peer confirmed it.

**Cause.** A segment was authenticated only by the stored block after it, so a backfill could not pass a segment that it could not complete.

**Fix.** Once more than f peers have refused a gap's last segment, the member fetches the first frames of the last segment that a peer has, up to a QC of the latest membership.
Those authenticate the segment before them, and the ordinary backfill continues from there. The rest of that repair tries the lost gap last.

A QC of a retired membership proves nothing, since its keys may have leaked. There the frame is authentic if f + 1 current members serve it, since one of them is honest.

With fewer, the member follows the parent hashes down from the last membership change before the loss, which the council pins, and restores every segment before that change's own.

**A wrong proof.** An earlier version of this entry argued that no rule could accept the segments from that change up to the loss, because only a descendant authenticates a header, and every trusted descendant lies
beyond the lost block. But the state has the root of each segment's search index, and that root covers the segment's last header. So a member now first asks a peer for the summary of the index of its last intact segment
in the gap, 4.5 KB, and compares its hash with the state. That needs one source, no QC and no later frame, so it also restores the segment just before a missing one.

**Remainder.** For a segment without a root, as in a council before rules version 5, the argument holds. There f faulty members with the retired keys can serve another chain with valid QCs,
in answers of the same form as from f honest ones. A Merkle proof across the loss would fix the entries, but not their blocks' times, proposers and boundaries,
and a forged header would stay in the log for good. The peers keep and serve their copies, and the gap keeps the retiring machines from being released.

**Tests.** `TestBackfillAcceptsOneSourceForSegmentsWithASearchRoot`, `TestBackfillContinuesBelowALostSegment`, `TestBackfillContinuesBelowALostSegmentOfARetiredMembership`,
`TestBackfillContinuesBelowAMembershipChangeBeforeALostSegment` and `TestBackfillTrustsNoRetiredKeysBelowALostSegment`.
