# `exec` let an ignored SIGINT end its command

**Found by** a model that tested the connectors.

**Symptom.** Ctrl-C ended the command of an `exec` that a script had started in the background.

**Cause.** `Run` installs a handler for SIGINT in every command, after which the inherited disposition is lost.

**Fix.** The disposition is read at start-up, and `exec` restores it. Other commands keep their handler, so that `kill -INT` still stops a member that a script has started.

**Test.** `TestExecCommandInheritsIgnoredInterrupt`.
