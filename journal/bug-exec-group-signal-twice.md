# A signal to the process group reaches the command of `exec` twice

**Found by** a model that tested the fixes of enforcement.

**Symptom.** The second signal ended the command's cleanup. For SIGHUP this is a regression.

**Cause.** The command shares the group of `exec`, which also forwards the signal.

**Fix.** Open. [experiments](../experiments/README.md#unfinished-fixes) has an unverified draft.

**Test.** `test/cases/enforcement/exec_group_signal_twice.py`. It has no Go test.
