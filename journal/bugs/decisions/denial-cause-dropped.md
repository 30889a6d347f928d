# The cause of a denial was dropped after 3 s

**Found by** a model that ran `TestImportOf4000EngineersIsAtomic` under CPU load.

**Symptom.** A denied import of 4,000 rows did not name the bad row.

**Cause.** The text comes from a dry run, which had 3 s whatever `--timeout` was, and whose failure was ignored. The name of a refused key's owner had the same limit.

**Fix.** Both calls get `--timeout`, and the report says if the cause could not be read. The import's test passes a timeout, like its other governance commands.

**Cost.** If the council stops answering just after a denial, the report comes after `--timeout` instead of 3 s.

**Test.** `TestCauseOfADenialIsAwaitedUntilTheTimeout`.
