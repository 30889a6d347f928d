# A forged continuation made a mirror delete verified entries

**Found by** a model that tested the audit commands.

**Symptom.** One member served headers of retired keys. The update failed, and `active` was gone with all that earlier runs had verified.

**Cause.** The clean-up removed whole files.

**Fix.** `TruncateCopy` cuts the copy at the manifest's tail. The two sources beside the broken link are ranked last, and the update tries again, up
to f times.

**Test.** `TestForgedContinuationDeletesNothingThatWasVerified`. `TestMirrorDiscardsHeadersForgedWithRetiredKeys` now requires the first update to
succeed with a warning.
