# `proxy` answers 504 while a slow service still reads

**Found by** a model that tested the fixes of enforcement.

**Symptom.** A service that read under about 9 kB/s timed out. This is a regression.

**Cause.** The timeout does not count a shrinking send queue as progress.

**Fix.** Open. [experiments](../experiments/README.md#unfinished-fixes) has an unverified draft.

**Test.** `test/cases/enforcement/proxy_timeout_while_reading.py`. It has no Go test.
