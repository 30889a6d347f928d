# One approval could serve several calls of `sudo`

**Found by** a model that tested the connectors.

**Symptom.** With a `timestamp_timeout` in a later sudoers file, a second `sudo` asked for no approval.

**Cause.** The recipe set a global default, which any later one replaces.

**Fix.** It also sets `Defaults!ALL`. sudo applies the defaults of commands after all others, so only a later default for a command replaces it.

**Test.** `TestSudoAdmitsOnlyWithUnusedApprovalForTheHost`, whose host now has such a file.
