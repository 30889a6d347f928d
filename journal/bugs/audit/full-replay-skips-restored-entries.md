# A full replay silently skipped the entries that had returned from the archive

**Found by** a model that tested the operators' tools.

**Symptom.** After a raised retention brought segments back from the archive, `replay --full` exited 0 and omitted 1.24 million retained entries. For a range of those it said that they were deleted.

**Cause.** Members fetched the snapshots of held segments only from peers, and refused one that needed a segment before their start. The audit then took a later base without a word.

**Fix.** Members also fetch the archive's snapshots, verify them against the log, and keep those that their held segments support. If no source has an earlier state, the replay names the range that it omits, and the error for such a range names the state.

**Cost.** One listing of the archive in 10 minutes while a member lacks held segments, and the download of at most one snapshot that it cannot use.

**Tests.** `TestMemberFetchesTheSnapshotsOfHeldSegmentsFromTheArchive` and `TestFullReplayNamesTheHeldEntriesThatHaveNoState`.
