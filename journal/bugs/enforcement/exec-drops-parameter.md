# `exec` ran its command without an approved parameter that contained NUL

Found by a model that tested the connectors. The command fell back on a default that the policy would have denied.

**Cause.** A variable that an environment cannot hold was left out in silence.

**Fix.** `checkExportable` refuses the approval before the redemption. It also refuses a variable over Linux's 128 KiB, which JSON escapes can reach, and with which the command could not have started.

**Test.** `TestExecRefusesParameterThatNoVariableCanHold` in `test/enforcement`.
