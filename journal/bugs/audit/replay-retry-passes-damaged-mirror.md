# A replay that had failed on a damaged mirror passed when it was repeated

**Found by** a model that tested the audit (`auditing/replay_retry_passes_damaged_mirror`).

**Symptom.** With a changed segment index or snapshot, `audit replay --cursor` exited 1 once, and then 0.

**Cause.** Those files were checked after the scan, when the cursor had passed them. An interrupted run never checked them.

**Fix.** They are checked with the chunk that reaches them, before the cursor moves. Each is still read once in a run.

**Test.** `TestReplayCursorPassesNoDamagedFile`.
