# An evicted segment whose object was refused counted as part of a whole log

**Found by** a model that tested the storage.

**Symptom.** The bucket answered 403 for all objects but the oldest. `status` counted four whole logs, and the runbook "Lost disk" deleted the last readable copy.

**Cause.** The check of the archive read only the oldest object, and a failed read or scrub of another left no record.

**Fix.** The check also reads the newest object, four more in turn, and each whose last request has failed. One refusal makes all evicted entries count as lacking.
An object that nobody reads can be refused unnoticed until its turn: 17,000 segments take a day.

**Test.** `TestOneRefusedObjectMakesTheArchiveUnreachable`.
