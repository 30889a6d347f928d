# One segment that no peer had blocked the backfill of all older ones

A model that read the log store suspected this, and a test with one flipped bit on every peer confirmed it.

**Cause.** A segment was authenticated only by the stored block after it, so a backfill could not pass a segment that it could not complete.

**Fix.** Once more than f peers have refused a gap's last segment, the member fetches the first frames of the last segment that a peer has, up to a QC of the latest membership.
Those authenticate the segment before them, and the ordinary backfill continues from there. The rest of that repair tries the lost gap last.

A QC of a retired membership proves nothing, since its keys may have leaked. There the frame is authentic if f + 1 current members serve it, since one of them is honest.

**Remainder.** Retired history below a loss that at most f members serve is not fetched, since they could have forged it.
If a segment or its first frame is missing, the one before it is not fetched, because nothing proves where it ends. In each case the peers keep and serve their copies.

**Tests.** `TestBackfillContinuesBelowALostSegment`, `TestBackfillContinuesBelowALostSegmentOfARetiredMembership` and `TestBackfillTrustsNoRetiredKeysBelowALostSegment`.
