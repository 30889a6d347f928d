# A mirror without its manifest was unreadable as a whole

- **Found by** a model that read the fixes for damaged sources.
- **Symptom.** With `mirror.json` missing or damaged, every command with `--source` exited 1, also for entries in intact files. So did a mirror whose first pass had stopped at a frame that its source lacked.
- **Cause.** The manifest holds the last frame, and a source did not open without one.
- **Fix.** The source opens up to its last certified frame, and serves a proof or a range that ends before that, with a warning. Whatever needs the end, the checkpoint or the membership changes still exits 1.
- **Rejected.** Only warning, as for a member's lost `tail`: deleting the manifest would then hide the last entries from a replay that exits 0.
  Letting a mirror skip a frame that its source lacks beyond the mirror's end: a mirror refuses a source that ends before it, so it could no longer take that frame from an older copy.
- **Tests.** `TestMirrorWithoutManifestFailsOnlyReadsOfItsEnd` and `TestMirrorStopsAtALostFrameAndTakesItFromAnOlderSource`.
- **Cost.** Further scans of `active` when such a mirror is opened.
