# An import refused a past shift of a principal who now has the role permanently

**Found by** the model that added the refusal, as its cost. It is open.

**Symptom.** After a promotion, the month's rota could not be imported again without deleting that person's past rows.

**Cause.** An export of leavers with a column `role` looks like a rota of ended shifts, and would end no access, so every shift of a permanent holder was refused.

**A failed fix.** I let such a row pass if the rota also had a later shift of that role, for a principal without the permanent role. A model that tested it imported a leaver beside a mover, which has the same rows, and the leaver kept access. So it is undone.

The warning that a shift would lack a holder also missed those whom the same import suspends with `--suspend-missing`. It now sees those suspensions.

**Tests.** `import_leavers.txtar`, `TestLeaverBesideAMoverIsRefused`, and the expected failure `TestRotaWithAPastShiftOfAPermanentHolderIsImported`.
