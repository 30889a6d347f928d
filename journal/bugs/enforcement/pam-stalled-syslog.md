# A stalled syslog blocked a login whose approval was used

**Found by** a model that tested the fixes of enforcement.

**Symptom.** `bulwark-pam` did not exit.

**Cause.** It waited for `logger` without a timeout.

**Fix.** `logger` gets 2 s.

**Test.** `TestStalledLoggerDoesNotBlockScript`.
