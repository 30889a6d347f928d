# `notify` ignored a date in `Retry-After`

**Found by** a model that tested the commands.

**Symptom.** It retried before the time that the receiver had named.

**Cause.** Only seconds were parsed.

**Fix.** Both forms of RFC 9110 are.

**Test.** `TestRetryAfterMayBeADate`.
