# The result queue gave up after failures that end

**Found by** a model that tested the result directory.

**Symptom.** A result that was denied while its device was suspended or expired lost its file. With `--timeout` over 5 minutes, a result whose ID expired in an outage was not tried again.

**Cause.** The queue listed the one error to retry, and took every denial as final.

**Fix.** It lists what is final instead: `no_open_attempt`, `not_redeemer`, the deadline and a closed client. One try lasts at most a minute. Each result has a goroutine that holds one of 256 slots only during a try, so a waiting one blocks no other. After a denial, a try first reads the key's owner, which an inactive key cannot, so a day's suspension logs one denial and not 2,880. A backoff to 10 minutes was tried first, and would have used up much of the approval's window after the resumption.

**Tests.** `TestResultIsRetriedAfterATemporaryFailure`.
