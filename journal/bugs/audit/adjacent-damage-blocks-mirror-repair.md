# A mirror was not repaired if its source lacked the frame after the damaged one

A model that tested [the repair from intact frames](mirror-never-reuses-kept-frames.md) found it (`test/cases/storage/adjacent_damage_blocks_mirror_repair`). With frame 9 damaged in the mirror and frame 10 in its only source, every `audit mirror` exited 4.

**Cause.** A chunk ends at a QC, and came from one copy. The QC of a frame's last blocks is often in the next frame.

**Fix.** The repair chooses the copy for each frame. If such a chunk does not verify, the source alone replaces its first frame.

**Test.** `TestRepairJoinsAFrameOfTheSourceToASalvagedQC`, for each pair of adjacent frames in a segment.
