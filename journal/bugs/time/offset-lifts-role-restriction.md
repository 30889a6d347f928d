# A time lag or lead lifted a restriction on a granted role

A model that tested the next release found it. A principal with the role `on-leave` got an approval, although the true time was inside the grant.

**Cause.** A role applied only if one grant contained every candidate for the true time. That is safe only for a role that permits.

**Fix.** From rules version 6 the policy is evaluated for the roles at each candidate, and all must allow the request.

**Test.** `TestTimeLagOrLeadLiftsNoRestrictionOfAGrantedRole`, for an action, a fleet, a later window, a review, a redeemer, a requester, reviewers and a quota.
