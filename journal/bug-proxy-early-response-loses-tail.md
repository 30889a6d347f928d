# `proxy` reports success while the end of an upload is unsent

**Found by** a model that tested the fixes of enforcement.

**Symptom.** After an early 202, a service that sent a stray byte or closed read only a part of the body.

**Cause.** The proxy counts the body as delivered once it is in the socket's send buffer.

**Fix.** Open. [experiments](../experiments/README.md#unfinished-fixes) has an unverified draft.

**Test.** `test/cases/enforcement/proxy_early_response_loses_tail.py`. It has no Go test.
