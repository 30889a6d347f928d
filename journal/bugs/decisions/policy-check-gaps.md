# `policy check` missed a principal in a condition, and its cases disagreed with the council

A model that tested the decisions found it. A `forbid` with a misspelled name in a list passed. A case approved a fleet above its quota, and denied a requester's own revocation.

**Cause.** The check read only the scope's principal, and a case ran only the policy.

**Fix.** It reads the names in conditions too. A case also applies the council's three rules that need no state: an own revocation, an own review, and a quota that counts the whole fleet.

**Tests.** `TestUnregisteredPrincipalInAConditionIsAProblem`, `TestCasesFollowTheCouncilsOwnRules`.
