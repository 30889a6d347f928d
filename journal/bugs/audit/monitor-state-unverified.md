# A flipped bit in the monitor's state accused an honest council

**Found by** a model that tested the audit commands.

**Symptom.** The monitor reported a fork, with a proof that `audit verify` refused.

**Cause.** It trusted the stored size, root and time. Cursors had the same weakness.

**Fix.** The monitor verifies the stored note and compares the fields with it. Every state file now has a checksum; one without it is still read.

**Test.** `TestChangedStateFileAccusesNobody`.
