# `exec` refused commands that the system can start

**Found by** a model that tested the connectors (`enforcement/exec_refuses_startable_command`).

**Symptom.** `exec` refused `#!/usr/bin/env sh` while `PATH` was unset, and a binary whose section headers were cut off. Release 263f522 ran both.

**Cause.** Without `PATH`, `env` searches the default path of its C library, and `exec.LookPath` nothing. `elf.NewFile` parses the sections, which the kernel never reads.

**Fix.** The check accepts what `env` would search for without `PATH`. It parses an ELF file as if it had no sections, and still refuses one with a truncated loaded segment.

**Costs.** Without `PATH`, a missing interpreter uses up the approval.

**Tests.** `TestCommandOfEnvIsAcceptedWithoutPath` and `TestBinaryNeedsItsSegmentsButNoSectionHeaders`.
