# A role that the policy no longer named could deny a request

A model that tested the decisions found it. The policy moved reviews from engineers to a manager, and an engineer's denial still ended a pending request.

**Cause.** The pending entry's roles always counted. For a fleet only those counted, so no review could satisfy a policy that had added a role.

**Fix.** Under version 4 the roles of the policy in force count, and the entry's only if the policy asks for none. The review and its decision share one evaluation.

**Tests.** `TestOnlyTheRolesOfThePolicyInForceReview`.
