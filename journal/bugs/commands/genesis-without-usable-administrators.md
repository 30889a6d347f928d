# A genesis in which no administrator could sign was accepted

**Found by** a model that tested the release's runbooks.

**Symptom.** `council assemble` exited 0 if every administrator lacked a key or had expired. Such a council can never change.

**Cause.** The command looked only for a row with the role. The state skips its lockout check for a registry without a usable administrator, which test councils need.

**Fix.** The command sets `GenesisSpec.RequiresAdministrators`, so the lockout check always runs. Opening a genesis and assembling a successor are unchanged, so an existing council of that kind still works.

**Tests.** `ceremony.txtar`.
