# A key in ssh-agent lost results after a signal or in a burst

**Found by** a model that tested the release's connectors.

**Symptom.** After SIGTERM, `exec` and `proxy` could not sign, so results stayed `unreported`. Of 400 results that ended together, 65 to 271 were dropped.

**Cause.** The key's lifetime was the command's context, which the first signal ends. Each signature opened its own connection, the agent's listen queue holds 128, and the result queue retried only timeouts.

**Fix.** The key of those two commands outlasts the first signal. In `exec` a signal still ends the signature in progress. A signer has at most 32 connections, and waits while the listen queue is full, as other processes can make it. The queue retries a failed signature.

A model that tested this fix found that a first signal during the report of `exec` still ended it, in 18 of 270 signals at random times. Only a second signal does now.

**Tests.** `test/enforcement/agent_linux_test.go`, `TestBurstOfSignaturesWaitsForTheAgentsListenQueue`, `TestResultIsRetriedAfterATemporaryFailure`.
