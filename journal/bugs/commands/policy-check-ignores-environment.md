# `policy check` ignored `BULWARK_COUNCIL`

**Found by** a model that followed the runbooks.

**Symptom.** With both variables set, the command exited 0 for a policy that `--council` would have failed, although its help names the variable as that flag's default.

**Cause.** It stayed offline on purpose unless a flag was given.

**Fix.** It reads the registry if `BULWARK_COUNCIL` and `BULWARK_KEY` are set and there is no `--registry`. If that key may not read it, the command checks offline and says so, as before.

**Test.** `policy_registry.txtar`.
