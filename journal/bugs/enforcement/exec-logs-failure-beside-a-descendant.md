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

**Limit.** Other systems, and kernels without `/proc/PID/task/TID/children`, still log `failed`.

**Tests.** `TestExecLogsNoFailureWhileADescendantOfASignaledCommandRuns` and `TestExecReapsTheOrphansOfItsCommand`.
