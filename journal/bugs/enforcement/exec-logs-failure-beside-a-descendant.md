# `exec` logged `failed` while a process of its command still acted

**Found by** a model that read the code, and confirmed by a test.

**Symptom.** SIGTERM to `exec` ended the shell of `sh -c 'gatectl ...; ...'`, but not `gatectl`. The logged failure allowed a further attempt beside it.

**Cause.** `exec` passes a signal to its child alone, and took that child's end for the end of the action.

**Fix.** On Linux `exec` is a subreaper, and reaps the orphans of its command. If the command fails after a signal and an orphan still runs 2 s later, it logs no result, and prints the command with which to report one.

| Rejected option | Why |
|---|---|
| Leave every signal `unreported` | A command that crashes would lose its further attempts. |
| Look for an inherited pipe or environment variable | `sudo` and Python's `subprocess` drop one or both. |
| Apply the check to every failure | An exit code is the command's own claim, and `ssh` leaves a master process on purpose. |

**A race in the first fix.** It asked only whether the signal had cancelled the context. A script that trapped a signal to the group often exited before that, and a later tester saw the action run twice for 4 of 15 approvals.
`exec` now also asks its group monitor, which has the signal as soon as the command has, and counts a shell's exit codes 129 to 192 as a signal.

**Limit.** A command that traps a signal to itself alone, and exits with a lower code, makes its own claim of a failure. Other systems, and kernels without `/proc/PID/task/TID/children`, still log `failed`.

**Tests.** `TestFailureAfterASignalReportsTheOrphans`, `TestExecLogsNoFailureWhileADescendantOfASignaledCommandRuns` and `TestExecReapsTheOrphansOfItsCommand`.
