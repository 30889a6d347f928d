# An audit gave up on transient S3 errors with status 400

**Found by** a model that tested the commands.

**Symptom.** `audit replay --archive` exited 1 after `RequestTimeout` or `ThrottlingException`, long before `--timeout`.

**Cause.** `IsRefusal` looked only at the HTTP status.

**Fix.** It also looks at the error's code.

**Test.** `TestTransientCodeIsNoRefusal`.
