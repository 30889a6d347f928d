# A faulty member had a proposal installed without its check

**Found by** a model that collected the manual's caveats.

**Symptom.** A forbid on a misspelled role was installed without a waiver, if proposer and reviewer signed with their own programs.

**Cause.** Only the member that admitted a request made the check.

**Fix.** An approval needs the [logged checks](../../logged-proposal-checks.md) of f + 1 members.

**Test.** `TestFaultyMemberCannotHaveAnUncheckedProposalApproved`, and the tests of `state` that the design entry lists.
