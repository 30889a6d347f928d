# `audit prove` exited 4 once the survivors of a halted council had restarted

**Found by** a model that tested the audit (`auditing/prove_fails_on_restarted_survivors`). [An earlier fix](../storage/halted-council-no-checkpoint.md) had covered only the checkpoint.

**Cause.** The command fetched the entry with the API's `Prove`, which a member that does not vote refuses.

**Fix.** If that call times out, it reads the entry from the auditors' routes, as with `--source`. A key without the role `auditor` still gets exit 4, with that reason;
its holder can use `audit check` on a certificate.

**Cost.** The fallback starts after `--timeout`. With no member reachable, the command waits for that twice.

**Test.** `TestAuditProveReadsFromRestartedSurvivor`.
