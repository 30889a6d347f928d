# A mirror's repair did not use its own intact frames

A model that tested the storage fixes found it (`test/cases/storage/mirror_never_reuses_kept_frames`). With frame 3 damaged in the mirror and frame 10 in the only surviving member, every `audit mirror` exited 4.

**Cause.** The repair fetched a whole segment, or everything after the first damaged frame of `active`, from the source.

**Fix.** A pass that finds blocks unreadable is repeated with the intact frames of `damaged-N` and of the damaged segments, and asks the source only for the rest. They are verified like any other frames.
They are not used in the first pass, because a damaged file may be of another log, which must not block its replacement.

**Test.** `TestRepairUsesIntactFramesThatNoSourceHas`. `TestFailedRepairOfLastSegmentKeepsActiveFile` needs a repair that fails, so it now also damages the mirror's copy of the frame that its source lacks. Its assertions are unchanged.

**Cost.** While damage remains that no copy can repair, each update makes two passes.
