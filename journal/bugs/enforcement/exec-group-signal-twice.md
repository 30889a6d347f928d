# A signal to the process group reaches the command of `exec` twice

**Found by** a model that tested the fixes of enforcement.

**Symptom.** The second signal ended the command's cleanup. For SIGHUP this is a regression.

**Cause.** The command shares the group of `exec`, which also forwards the signal.

**Fix.** A receiver cannot tell whether a signal was sent to its group. So `groupMonitor` keeps an idle `/bin/sh` beside the command, whose traps
report each signal, and `exec` forwards only those that the shell did not get.

**Rejected.** A separate group for the command changes job control, survives a SIGKILL to the group, and still gets systemd's signal twice.
A first draft let the signal end the shell, and so missed the second of two simultaneous signals.

**Cost.** One more process, and forwarding takes 100 ms. Without `/bin/sh`, every signal is forwarded as before.

**Open.** A signal that arrives while the command starts is forwarded at once, because it may have reached the group before the command joined it. If `exec` is not scheduled until the command has installed its handlers, the command gets it twice.
No process can observe whether a signal preceded a fork, so an exact fix needs a gate between the fork and the command:

| Gate | Why not |
|---|---|
| `/bin/sh -c 'read; exec "$@"'` | The shell changes the environment, and hides the error of a failed start. |
| A second `bulwark` process, at about 8 ms | The Go runtime handles signals on other threads, so one that arrives during its `execve` is lost. That is worse than a repeat. |
| A stop at `execve` under `ptrace` | It disables set-user-ID commands such as `sudo`. |

`TestGroupSignalDuringTheStartReachesTheCommandOnce` is the expected failure.

**Test.** `TestExecDoesNotRepeatProcessGroupSignal` and `TestExecDoesNotRepeatSimultaneousProcessGroupSignals` in `test/enforcement`.
