# A large use of break-glass could not be acknowledged

A model that tested the release found it. Four forbids on reviews cost too much for 2,000 resources, so the use could only become overdue.

**Cause.** Break-glass leaves no room for those forbids, and the charge for such a fleet is already the highest.

**Fix.** From rules version 6, an administrator or an auditor can then acknowledge it, subject to the forbids for its first resource. Denying the use instead would fail in an emergency. The waived reviewers still cannot read or acknowledge such a use.

**Test.** `TestFleetWithCostlyForbidsIsAcknowledgedByAnAdministratorOrAnAuditor`.
