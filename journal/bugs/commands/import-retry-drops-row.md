# The retry of a large import dropped a row

**Found by** a model that tested the fixes.

**Symptom.** An import ended during its uploads, and a resource whose row had equalled the state then changed. The retry with `--id` said that the row equalled the current state, and the proposal was accepted without it.

**Cause.** Since the [fix of the conflict with uploads](import-retry-conflicts-with-uploads.md), a retry chose its rows only in the state of the first upload. The council cannot find a row stale that the proposal omits.

**Fix.** The retry exits 1 and asks for a new ID unless the uploaded changes include every change that has an effect now. The retry of a logged proposal still gets its logged answer.

**Costs.** Such an import uploads its parts again.

**Tests.** `TestScripts/import_retry_uploads`.
