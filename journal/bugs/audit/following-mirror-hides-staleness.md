# In a log that was ahead, a following mirror hid that it was stale

- **Found by** a model that tested the audit commands: `test/cases/tools/following_mirror_hides_staleness`.
- **Symptom.** A mirror followed a source that had stopped growing. A search of it omitted an approval of 45 s ago, with no warning.
- **Cause.** A source whose last block is ahead of the clock is dated by its directory, in which every pass replaced `mirror.json`.
- **Fix.** An unchanged manifest is not written again, and a mirror is at least as old as that file.
- **Rejected.** Storing the time in the manifest, which earlier programs would take for damage. Calling the age of every such source unknown, which would fail the monitor of a current mirror.
- **Test.** `TestUpdateWithoutNewBlocksLeavesAMirrorStaleInALogThatIsAhead`.
- **Cost.** One read of the manifest for each save. File times stay a lower bound: in such a log, a new copy of a stale source gets the warning only after 30 s.
- **Status.** The manifest now [stores the time](../../source-age.md), in place of the file times.
