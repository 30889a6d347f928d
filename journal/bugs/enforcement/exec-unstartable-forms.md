# `exec` still uses an approval for some commands that cannot start

**Found by** a model that tested the fixes of enforcement.

**Symptom.** Foreign executables and some `#!/usr/bin/env` lines passed the check.

**Cause.** It looks at neither the file's format nor the whole argument of `env`.

**Fix.** `parseEnvCommand` finds the name that `env` looks up. On Linux, a foreign format is refused unless `binfmt_misc` has, or may have, a handler for it.
A file that is open for writing is found by an `execve` with an invalid `argv`, which cannot succeed. The check also refused two scripts that can start:
one with CRLF after an interpreter's argument, and one whose `env` command has no `#!` line. Both now run.

**Rejected.** A draft had the kernel load the file in a traced process. A seccomp filter may kill the caller of `ptrace`, and the command runs if its tracer dies.

**Limits.** The check accepts what it cannot decide: a foreign format outside Linux or in a container that hides the host's handlers, an `env` line with other options or
quoting, and a file that is open for writing on a kernel that reads `argv` first.

**Test.** `TestForeignFormatIsRefusedOnlyWithoutHandler` in `internal/cli`. `TestExecLeavesApprovalUnusedForInvalidInterpreterArgument`,
`TestExecLeavesApprovalUnusedForCommandOpenForWriting` and `TestExecRunsUnusualScriptsThatCanStart` in `test/enforcement`.
