# Over a slow link, an audit called a rotated membership unconfirmed

A model that tested the trust in memberships saw it, with answers delayed by 300 ms beside a faulty member. Without that member, `test/cases/trust/slow_link_leaves_audit_unconfirmed` needs 600 ms: 4 of 4 audits warned, and none at 400 ms.

**Cause.** The 3 s after which an audit goes on without a confirmation covered all the memberships that it had to follow. Each needs new connections, and can wait 2 s for a rival's supporters.

**Fix.** Each transition that the client follows restarts the 3 s. That takes f + 1 members, so faulty ones cannot prolong the wait.

**Test.** `TestAuditConfirmsRotatedMembershipOverSlowLinks`.

**Cost.** The warning about a halted council comes later by the time that its transitions took. A link on which one membership takes over 3 s, as with a delay of 700 ms in that test, still gets the warning.
