# `exec` reported a killed command as one that never ran

Found by a model that tested the connectors. A command that acted and then got SIGKILL gave exit code 1.

**Cause.** Death by a signal and a failure to start shared one branch.

**Fix.** The exit code is 128 plus the signal's number.

**Test.** `TestExecReportsSignalInExitCode` in `test/enforcement`.
