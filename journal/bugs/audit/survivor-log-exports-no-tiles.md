# A survivor's log could not be exported as tiles

- **Found by** a model that tested durability: `test/cases/durability/survivor_log_exports_no_tiles`.
- **Symptom.** `audit export --format tiles --source data/log`, a step of the runbook "Successor council", always exited 1. So did the export from a mirror of that source.
- **Cause.** A source took its checkpoint only from `mirror.json`. A member stores it in `data/checkpoint`.
- **Fix.** The source reads that file before the tail, and uses it if it verifies and the log covers it. Otherwise the error names the file, and proofs and mirrors work without it.
- **Tests.** `TestMemberLogExportsTilesUpToItsCheckpoint` and `TestUnusableMemberCheckpointFailsOnlyTheTileExport`.
- **Cost.** One small read when the source is opened.
