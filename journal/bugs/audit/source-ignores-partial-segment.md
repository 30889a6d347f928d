# `--source` ignored a member's partial segment

- **Found by** a model that tested the storage: `test/cases/auditing/source_ignores_partial_segment`.
- **Symptom.** A member caught up past a segment that the archive had lost. It served its 600,000 entries of that segment, but `--source data/log` exited 1 for them.
- **Cause.** A `Copy` opened only `active` and the segments, not `partial-HEIGHT`.
- **Fix and cost.** Those of [the failed repair](failed-repair-hides-intact-frames.md). The same search reads a member's `damaged*` files, and an `active` that has lost its first frame and the previous segment.
- **Test.** `TestSourceReadsThePreservedFilesOfAMember`.
