# Faulty members can keep a suspension of all hosts from ending approvals

**Open.** The [design](../../time-step.md) listed it as a limit, and a model that compared the manual with the known issues gave it a test.

**Symptom.** After a suspension of all hosts, the council accepts the redemption of an approval that has expired by the wall clocks. The current commands and Go packages refuse it themselves.

**Cause.** Approvals age only once a quorum has logged the step. While one honest member is down or was not suspended, that needs a faulty member's statement.

**Why it stays.** With a threshold of f + 1, the faulty members and one wrong clock could end every approval, again and again.

**Test.** `TestApprovalEndsByTheWallClocksIfFaultyMembersHideATimeStep` is an expected failure.
