# One Ctrl-C sent the command of `exec` both SIGINT and SIGTERM

Found by a model that tested the commands. The second signal ended the command's handler for the first.

**Cause.** The terminal signals the whole process group, and `exec` turned its own SIGINT into SIGTERM. A second signal or SIGHUP ended `exec` alone, and left its file copies behind.

**Fix.** `runForwardingSignals` passes SIGHUP, SIGINT, SIGQUIT and SIGTERM on unchanged until the command exits, but not SIGINT or SIGQUIT while that is in the terminal's foreground.
Go does not tell who sent a signal, so there `kill -INT` of `exec` alone has no effect.

**Test.** `TestExecCommandGetsEachSignalOnce` in `test/enforcement`.
