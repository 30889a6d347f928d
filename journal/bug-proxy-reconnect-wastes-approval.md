# `proxy` can use an approval and then fail to reconnect

**Found by** a model that tested the fixes of enforcement.

**Symptom.** After a redemption of over 1 s, a service that accepts one connection at a time refused the second. This is a regression.

**Cause.** The proxy closes its first connection and dials only once.

**Fix.** Open. [experiments](../experiments/README.md#unfinished-fixes) has an unverified draft.

**Test.** `test/cases/enforcement/proxy_reconnect_wastes_approval.py`. It has no Go test.
