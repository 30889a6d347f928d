# SIGHUP or SIGQUIT during the redemption left the file copies of `exec`

**Found by** a model that read the fixes of enforcement.

**Symptom.** `exec` died without saying whether the approval was used, and left its copies in `$TMPDIR`.

**Cause.** Until the command started, only SIGINT and SIGTERM were handled.

**Fix.** All four forwarded signals cancel the redemption.

**Test.** `TestExecRemovesCopiesAfterSignalDuringRedemption` in `test/enforcement`.
