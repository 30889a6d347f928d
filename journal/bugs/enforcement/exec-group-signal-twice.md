# A signal to the process group reaches the command of `exec` twice

**Found by** a model that tested the fixes of enforcement.

**Symptom.** The second signal ended the command's cleanup. For SIGHUP this is a regression.

**Cause.** The command shares the group of `exec`, which also forwards the signal.

**Fix.** A receiver cannot tell whether a signal was sent to its group. So `groupMonitor` keeps an idle `/bin/sh` beside the command, whose traps
report each signal, and `exec` forwards only those that the shell did not get.

**Rejected.** A separate group for the command changes job control, survives a SIGKILL to the group, and still gets systemd's signal twice.
A first draft let the signal end the shell, and so missed the second of two simultaneous signals.

**Cost.** One more process, and forwarding takes 100 ms. Without `/bin/sh`, every signal is forwarded as before.

**The instant of the start.** A signal that arrived while the command started was forwarded at once, because it might have reached the group before the command joined it. If `exec` was not scheduled until the command had installed its handlers, the command got it twice.
No process can observe whether a signal preceded a fork, so an exact fix needs a gate between the fork and the command:

| Gate | Verdict |
|---|---|
| `/bin/sh -c 'read; exec "$@"'` | The shell changes the environment, and hides the error of a failed start. |
| A second `bulwark` process, at about 8 ms | Chosen on Linux. It was first rejected because a handler of the Go runtime could take a signal during the `execve`, so it restores the default actions with `rt_sigaction`. |
| A stop at `execve` under `ptrace` | It disables set-user-ID commands such as `sudo`. |

Once the gate is ready, `exec` asks the monitor. Any signal until then prevents the command, and the gate gets every later one by itself. Only `argv[0]` selects that mode, so no argument of `bulwark`, as in a rule of `sudo`, reaches it.
`TestGroupSignalDuringTheStartReachesTheCommandOnce`, `TestGroupSignalJustBeforeTheStartPreventsIt` and `TestGatePassesOnTheCommandsEnvironmentDescriptorsAndErrors` test it.

**Open.** Other systems have no such raw call without cgo, and a gate needs `/proc/self/exe`. Without one the command starts directly, and `TestGroupSignalDuringAStartWithoutAGateReachesTheCommandOnce` is the expected failure.

**Test.** `TestExecDoesNotRepeatProcessGroupSignal` and `TestExecDoesNotRepeatSimultaneousProcessGroupSignals` in `test/enforcement`.
