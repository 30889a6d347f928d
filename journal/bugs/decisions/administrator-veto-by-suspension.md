# One administrator vetoed a proposal by suspending its proposer

A model that tested the decisions found it. The administrator whom a proposal would revoke suspended its proposer and reviewed it. It was denied for good as `principal_inactive`.

**Cause.** Any review denied the request of an inactive principal.

**Fix.** Under version 4 the proposal stays pending while its proposer or key is suspended, unless enough administrators deny it. A revocation still denies it. Denying it once its approvals are enough, as first suggested, would keep the veto: the same administrator could approve.

**Tests.** `TestSuspendingTheProposerIsNoVeto`, `TestProposalOfAnInactiveProposerCanStillBeDenied`.
