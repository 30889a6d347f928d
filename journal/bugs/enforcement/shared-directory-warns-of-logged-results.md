# Proxies that shared a directory warned of results that were logged

**Found by** a model that restarted two proxies under load.

**Symptom.** They logged `cannot report a result` 24 times for results that were in the log.

**Cause.** A proxy that starts also reports the waiting results of a running one. The council denies the second copy with `no_open_attempt`, as it does a retry whose first try was logged.

**Fix.** That denial is logged at the level `INFO` if a copy can exist and the result's deadline has not passed. The denial does not tell a logged result from a forgotten redemption, so the message says "probably".

**Test.** `TestGuardsThatShareADirectoryWarnOfNoLoggedResult`.
