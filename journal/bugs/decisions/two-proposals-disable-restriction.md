# Two proposals disabled a restriction together

**Found by** the model that wrote the [logged checks](../../logged-proposal-checks.md), as their price, and with four honest members by a model that tested the commands.

**Symptom.** One proposal registered the role `Trainee`, and another added a forbid on `trainee`. Each passed its check alone, and both were installed if their approvals came within 5 s.
In one block, that needed no faulty member.

**Cause.** A check counted for 5 s whatever was accepted meanwhile, so that a series of other changes could not starve an approval.

**Fix.** A change of the policy, a principal or a resource outdates every check at once, and the members repeat theirs without waiting for their retry interval.

My first version kept the 5 s for other change sets. A model that tested the commands showed that a legal hold every 2 s then starved any check of over 5 s. Such change sets now outdate no check, and no cached result.
One of them could make a change set valid that the rules denied at its check, so the check of a pending proposal is skipped only if that is stale, which is final.

**Rejected.** Letting the oldest checked proposal hold back the others would end the starvation. But a faulty member can start the checks of each pending proposal, and so delay every approval by 5 s for each.

**Cost.** A block accepts one checked proposal, and n concurrent approvals take up to n² / 2 checks. Eight took under 1.5 s with four members, including their start.
A slow check waits for a pause in a series of other proposals.

**Tests.** `TestProposalsThatDisableARestrictionTogetherAreNotBothInstalled` and `TestConcurrentApprovalsOfProposalsAreAllAccepted`.
`TestChecksOfAProposalExpireOnlyAfterAnotherChange` now shows a check that outlasts a suspension, and `TestPrecheckIsIgnoredOnceTheRegistryHasChanged` needs a waiver to get two approvals into one block.
