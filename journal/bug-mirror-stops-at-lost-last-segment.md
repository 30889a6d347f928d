# A mirror stopped growing if no source had its last sealed segment

**Found by** a model that tested the storage, by reading.

**Symptom.** If `active` was empty or its first frame damaged, every update failed before it copied a new entry.

**Cause.** Only that frame gave the header at which the active segment starts. Without it, the update continued from the last intact segment, and so needed the lost one.

**Fix.** The name of the last segment or the manifest's tail gives the height, and the source gives the header. An update that leaves a gap open now also keeps every `damaged-N`, which may have frames of that gap.

**Remainder.** If the segment's file is missing and the first frame of `active` is damaged too, nothing gives the height. The update then fails as before, and keeps the intact frames.
`TestMirrorGrowsWithoutItsLastSegmentAndFirstActiveFrame` is an expected failure.

**Tests.** `TestMirrorWithoutAnActiveFrameGrowsPastItsLostLastSegment` and `TestOpenGapKeepsPreservedFrames`.
