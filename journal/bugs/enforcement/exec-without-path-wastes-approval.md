# Without `PATH`, `exec` used an approval for a missing interpreter

**Found by** a model that tested the fixes (`governance/exec_without_path_wastes_approval`).

**Symptom.** `exec` redeemed the approval for `#!/usr/bin/env missing-interpreter`, and `env` exited 127.

**Cause.** The [fix for startable commands](exec-refuses-startable-command.md) skipped the check of the command of `env` if `PATH` was unset.

**Fix.** The check searches the default path: that of glibc if `env` is linked with it, and otherwise that of macOS or musl. Only glibc was tested.

**Costs.** With a C library that was built with another default path, an interpreter outside these directories needs `PATH`.

**Tests.** `TestMissingCommandOfEnvIsRefusedWithoutPath`.
