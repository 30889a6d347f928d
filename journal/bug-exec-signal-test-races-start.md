# A test of `exec`'s signals failed at random

**Found by** a full CI run, in which the command of `TestExecCommandGetsEachSignalOnce` got one Ctrl-C twice.

**Cause.** `exec` forwards every signal that it finds right after starting its command, since the command may not have existed when that arrived.
On a busy machine the command had already printed its first line, and the test had pressed Ctrl-C. A delay of 300 ms at that point reproduces the failure.

**Fix.** `exec` counts those signals once, and the test waits for one forwarded signal before it begins. Its checks are the same, and it passes with the delay.

**What remains.** A signal in the instant of the start can reach the command twice. `exec` cannot tell on which side of the fork it came, and losing it would be worse.
