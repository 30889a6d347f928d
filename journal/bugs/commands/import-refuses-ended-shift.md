# An import refused a past shift of a principal who now has the role permanently

**Found by** the model that added the refusal, as its cost.

**Symptom.** After a promotion, the month's rota could not be imported again without deleting that person's past rows.

**Cause.** An export of leavers with a column `role` looks like a rota of ended shifts, and would end no access, so every shift of a permanent holder was refused.

**Fix.** Such a row passes if the rota also has a shift of that role that has not ended. That shift passes only for a principal without the permanent role, which no export of the staff has.

The warning that a shift would lack a holder also missed those whom the same import suspends with `--suspend-missing`. It now sees those suspensions.

**Tests.** `TestRowWithoutItsApparentEffectIsRefused` and `import_leavers.txtar`.
