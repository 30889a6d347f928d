# A mirror stopped growing if no source had its last sealed segment

**Found by** a model that tested the storage, by reading.

**Symptom.** If `active` was empty or its first frame damaged, every update failed before it copied a new entry.

**Cause.** Only that frame gave the header at which the active segment starts. Without it, the update continued from the last intact segment, and so needed the lost one.

**Fix.** The name of the last segment or the manifest's tail gives the height, and the source gives the header. An update that leaves a gap open now also keeps every `damaged-N`, which may have frames of that gap.

**Second fix.** If the segment's file was missing and the first frame of `active` damaged too, nothing gave the height. Any frame of `active` that no source had stopped the mirror as well.
An update that cannot reach the manifest's tail now continues from that tail. The rest of its segment goes to a new `damaged-N`, which `--source` and later repairs read. At the next segment,
`active` is preserved in another, and starts again. The update still exits 1 until a source fills the gap.

**Cost.** The frames in those files have no index, and the repair downloads them again. The mirror then refuses a source that ends before its new tail.

**Tests.** `TestMirrorWithoutAnActiveFrameGrowsPastItsLostLastSegment`, `TestOpenGapKeepsPreservedFrames`, `TestMirrorGrowsWithoutItsLastSegmentAndFirstActiveFrame` and `TestMirrorGrowsPastALostActiveFrame`.
