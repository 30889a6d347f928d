# During a freeze, a removed role reviewed and the required one could not

**Found by** a model that tested governance (`governance/freeze_restores_removed_role`).

**Symptom.** A policy replaced the reviewing role of a pending request, and a freeze followed. The removed role's denial was final, and the new role could not withdraw its approval.
With or without a freeze, `pending` listed the request for the removed role.

**Cause.** A denied evaluation had no requirements, which counted as a policy that asks for no reviewer. The listing had its own copy of the rule.

**Fix.** A denied evaluation keeps the requirements of its satisfied permits, for every resource of a fleet. The scopes alone would have admitted the roles of permits whose conditions are false.
The decision and the listing share `isEligibleReviewer`. A role in the pending entry can still read that entry, as it can after the decision.

**Costs.** A listing evaluates the policy for each request that the caller may have to review. A denied fleet that may need reviewers is evaluated to its end, which its charge covers.

**Test.** `TestFreezeDoesNotChangeTheEligibleRoles`.
