# `Search` omitted entries that its reader could fetch

**Found by** a model that tested the console, as a lead.

**Symptom.** The console told a manager that no readable entry matched an approval that they could revoke and open by its index. `Search` also omitted
a device's fleet approvals, and the decision of a request that the reader could have reviewed.

**Cause.** A scan used only the cheaper of the access rules of `Get` and `Prove`.

**Fix.** All three use `mayAccessInSlot`. If that check cannot read the log, the search is refused, and omits nothing.

**Cost.** For a reader who is no auditor, a scan evaluates the policy for each unexpired approval and each fleet of others, and reads the pending entry of their decisions.
A page still ends after 250 ms, plus at most 500 ms for one fleet. Submissions are not affected.

**Test.** `TestSearchReturnsEveryEntryThatProveReturns`.
