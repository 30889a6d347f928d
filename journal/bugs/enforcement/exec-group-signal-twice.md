# A signal to the process group reaches the command of `exec` twice

**Found by** a model that tested the fixes of enforcement.

**Symptom.** The second signal ended the command's cleanup. For SIGHUP this is a regression.

**Cause.** The command shares the group of `exec`, which also forwards the signal.

**Fix.** A receiver cannot tell whether a signal was sent to its group. So `groupMonitor` keeps an idle `/bin/sh` beside the command, whose traps
report each signal, and `exec` forwards only those that the shell did not get.

**Rejected.** A separate group for the command changes job control, survives a SIGKILL to the group, and still gets systemd's signal twice.
A first draft let the signal end the shell, and so missed the second of two simultaneous signals.

**Cost.** One more process, and forwarding takes 100 ms. Without `/bin/sh`, every signal is forwarded as before.

**Test.** `TestExecDoesNotRepeatProcessGroupSignal` and `TestExecDoesNotRepeatSimultaneousProcessGroupSignals` in `test/enforcement`.
