# The unchanged row of a revoked principal got a whole import denied

**Found by** a model that tested the commands.

**Symptom.** After one revocation, the same roster with another person's new department was denied.

**Cause.** Rows of revoked principals were always sent, for the council to refuse.

**Fix.** Such a row is left out if its roles, attributes and keys equal the state. A changed one is still denied.

**Test.** `TestUnchangedRowOfARevokedPrincipalIsRedundant`.

**Since then.** An import now [leaves out a changed row too](../../silent-restrictions.md#imports), unless it has a new key.
