# Members log their check of a proposal

**Problem.** The [check against the registry](proposal-checks.md) ran only at admission. A faulty member, or an honest one that had not yet committed the proposal, ordered the approval without it.
A forbid that could never match was then installed if both administrators signed with their own programs. An expected failure showed that in two blocks.

**Decision.** From rules version 6, an approval of such a proposal is invalid in a block until f + 1 members have logged that it passed their check. The member that admits the approval logs
the first statement and holds the approval. The others check when they see a statement, and log their own. The guesses of the check stay out of the rules, so a replay does not freeze them.

| Option | Verdict |
|---|---|
| The whole check as a rule | It takes 0.5 s for 125,000 resources and 18 s in the worst known case, in a block. That replaces the leader. |
| The rule in a small registry, and statements in a large one | Two mechanisms, and a cost estimate for every heuristic |
| Log only objections, which deny the proposal | It adds no entry to the usual case, but the faulty member orders the approval before them. |
| Count the approval, and decide with the last statement | `review` would return before the decision, and a change set in parts can be decided only with a precheck. |
| Deny an approval that lacks the statements | The faulty member could turn every honest approval into a denial. |
| Check every proposal when it becomes pending | Each accepted change outdates the checks of all others, so n proposals would cost n² checks and entries. |
| A new kind of statement | Released programs cannot parse it. A `recheck` with a membership hash was invalid before, and they parse it. |

At first a check counted until any other change set was accepted, and for at least 5 s, so that a script of unrelated changes could not keep an approval waiting until it expired.
That let [two proposals](bugs/decisions/two-proposals-disable-restriction.md) disable a restriction together, so a change of the policy, the principals or the resources now outdates it at once, and no other does.

The switch to version 6 now marks the policy, the principals and the resources as changed. So a proposal that was approved under version 5 is no longer decided by a recheck, and waits for one checked approval.

**Cost.** An approval of a change of the policy, principals or resources takes two more commits, a second check in series, and f + 1 log entries. Any other request pays one comparison of its kind.

**Changed tests.** The harnesses that order approvals without an API server now add the statements. The simulator's proposals have `ignore-problems`. `ceremony.txtar` expects a log of 8 entries instead of 6, and the fixture of snapshot version 6 has one more row.

**Tests.** `TestProposalThatDisablesARestrictionIsNotInstalledWithoutAnAdmission`, `TestChecksOfAProposalExpireOnlyAfterAnotherChange`, `TestProposalFromRules5WaitsForAnotherApproval` and `TestFaultyMemberCannotHaveAnUncheckedProposalApproved`.
