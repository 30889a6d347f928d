# A flood displaced the open attempts of other principals

The manual stated it. The results of those attempts were denied, so no further attempt was possible.

**Cause.** A full table dropped its oldest row.

**Fix.** From rules version 6 it drops nothing. Further attempts go to a second table, where a redeemer displaces only its own. An owner for every row was rejected, since each redemption would pay for it.
A row of the second table takes more work than a redemption is charged for it, which I did not measure.

**Test.** `TestFloodDisplacesOnlyItsOwnOpenAttempts`.
