# `exec` still uses an approval for some commands that cannot start

**Found by** a model that tested the fixes of enforcement.

**Symptom.** Foreign executables and some `#!/usr/bin/env` lines passed the check.

**Cause.** It looks at neither the file's format nor the whole argument of `env`.

**Fix.** Open. [experiments](../experiments/README.md#unfinished-fixes) has an unverified draft.

**Test.** `test/cases/enforcement/exec_unstartable_forms.py`. It has no Go test.
