# A proposal took effect with an outdated check

A model that tested the next release found it. A policy was approved during its proposer's suspension, a principal then got a misspelled role, and the resumption installed the policy.

**Cause.** Members check a proposal when they admit an approval, and a recheck has no admission.

**Fix.** From rules version 6, such a proposal waits for another approval. My first rule applied after any change of the registry, and kept a lower threshold from completing two unrelated proposals. It now needs a change of another part.
Faulty members could still skip the check at admission, until the members [logged it](../../logged-proposal-checks.md).

**Test.** `TestProposalWaitsForAnotherApprovalOnceItsCheckIsOutdated`.
