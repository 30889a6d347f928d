# A saved proof no longer convicted once its member was replaced

**Found by** a model that followed the runbooks.

**Symptom.** After the replacement that the runbook asks for, `evidence verify` said `RETIRED KEY`, while `evidence list` said `CONVICTED`.

**Cause.** Only the index of its entry shows that the key was current, and the file has none.

**Fix.** `evidence list --out` saves the entry's certificate beside the file, and `evidence verify` reads it. A certificate of the current membership convicts. One of a retired membership gives `LOGGED`, and names the command that renews it.
Letting that convict too would let a leaked quorum of retired keys accuse any former member.

The first version exited 1 for valid evidence if it could not verify the certificate, as with one of a later membership. A model that tested it found that. It is now a warning, and the verdict stays `RETIRED KEY`.

**Test.** `TestScripts/evidence`.
