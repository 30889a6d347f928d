# Faulty members could fail a read one after another

**Found by** a model that checked a device's confirmations against the [timeout of submissions](../../copy-timeout.md), by reading.

**Cause.** An overdue attempt gets two replacements, but a failed one gets one, with a new timer. Ten members that each fail a confirmation after 199 ms would delay it by 2 s.

**Fix.** After 600 ms, a read that needs agreement goes to f more members than it needs. Any other read does after 1.8 s, by which time silent members would have caused the same.

**Test.** `TestConfirmationReachesEnoughMembersByItsTimeout`.
