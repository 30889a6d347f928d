# One silent member kept a refused submission unanswered

A model found it with one of 16 members that drops submissions and answers load queries. A request with an expired ID waited for its whole deadline in 4 of 8 long-lived clients, and one with a revoked key in 1 of 8.

**Cause.** A refusal needs f + 1 members or a quorum, and exactly that many attempts ran. Only a read replaced an overdue attempt, and copies go only to the pool, which had been asked.

**Fix.** 600 ms after its first refusal, such a submission goes to f more members than it needs, as a read does. For a refusal that needs a quorum, f + 1 members must have given it first.
So false refusals take a valid call to at most a quorum, which one false refusal as expired could already do.

**Tests.** `TestSilentMemberCannotKeepASubmissionFromItsRefusal` and `TestOneFalseRefusalSendsASubmissionToNoMoreThanAQuorum`.
The first fix counted from the call's start, and failed `TestBadRequestIsRefusedOnceEnoughMembersAgree`: members delay the refusal of an unknown principal for 2 s, so the first answer sent the call to more members.
