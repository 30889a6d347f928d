# A test of `exec`'s signals failed at random

**Found by** a full CI run, in which the command of `TestExecCommandGetsEachSignalOnce` got one Ctrl-C twice.

**Cause.** `exec` forwards every signal that it finds right after starting its command, since the command may not have existed when that arrived.
On a busy machine the command had already printed its first line, and the test had pressed Ctrl-C. A delay of 300 ms at that point reproduces the failure.

**Fix.** `exec` counts those signals once, and the test waits for one forwarded signal before it begins. Its checks are the same, and it passes with the delay.

**What remained.** Until [the gate](../enforcement/exec-group-signal-twice.md), a signal in the instant of the start could reach the command twice. `exec` cannot tell on which side of the fork it came, and losing it would be worse.
`TestGroupSignalDuringTheStartReachesTheCommandOnce` holds that instant open.

**Attempts.** A fix needs a child that joins the process group, and waits before it executes the command. Go has no hook between the fork and the exec.
A wrapper shell was tried: dash drops variables such as `A-B`, dash and bash rewrite `IFS` and add `PWD`, and a waiting bash discards SIGQUIT.
Two other ways were rejected without being built. A stop by ptrace disables setuid commands such as `sudo`. A second copy of `bulwark` would need
a mode that runs any command unchecked, and raw system calls on Linux, since Go's signal handlers could lose a signal during the exec.

A later review considered withholding the signal if the command already has a handler for it. That would pass the test, but lose a signal that came just before the fork while `exec` was stalled.
No observer can order the two events either: a witness gives only an upper bound on the time at which a signal was sent, and a lower one is needed.
