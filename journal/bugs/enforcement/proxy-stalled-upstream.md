# The proxy waited forever for a silent service

Found by a model that tested the commands. The client had no status after 90 s.

**Cause.** Only a disconnect of the client bounded a call.

**Fix.** The proxy answers 504 after a minute in which the service neither read nor answered. It keeps the call open for up to 5 more minutes, as after a disconnect, and logs how it ended.
A service that is slower on purpose worked before, so the limit is a flag, `--upstream-timeout`.

**Test.** `TestStalledServiceGivesTimeoutAndMayStillFinish` in `enforce`.
