# Proving the approvers of approvals from before rules version 4

**Problem.** The state lacked two facts that the log holds: the reviewers of a fleet from version 2, and every surplus approver before version 4.
Version 4 [guessed the former](bugs/decisions/unreviewed-fleet-blocked-after-upgrade.md) and [ignored the latter](bugs/decisions/unlisted-reviewer-suspension-ignored.md). Three expected failures showed two wrong acceptances and one wrong denial.
A voter cannot read its own log for them, because one that started from a snapshot may lack those entries.

**Decision.** In version 5 a member submits the certificate of such an entry as an input of its own, and the state keeps the approvers until the approval expires.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the fleet's proof travels | Attached to its first redemption, as planned; an input of its own | Its own. One mechanism then serves fleets and reviews, and 2,000 simultaneous redemptions do not each carry a copy. |
| What a review's proof needs | Nothing, as planned; the approval's proof first | The approval's. Otherwise a faulty member could add a row and an entry for every review of 37 days, since the state does not know which led to a live approval. Both certificates in one entry can exceed its 65,535 bytes. |
| The fleet's certificate | Whole; without the request | Without. A request of 56 KiB, its decision and a QC can exceed an entry too, and the state has the request. The proof takes about 700 bytes with 4 members. |
| The kind of entry | A new one; `proof` with a magic | `proof`, whose payload released readers and the TypeScript verifier already treat as opaque |
| Who finds the reviews | A scan after the switch, as planned; also the admitting member | At first both, and now the scan alone; see below. |

**The end of the search.** No certificate proves that an approval has no further approver. At first the member that admitted a redemption searched for them, so a *faulty* member could
admit one without the proofs until an honest member's scan had reached that approval. The state lacked knowledge, and approved.

| Option | Verdict |
|---|---|
| Deny if any possible approver is inactive, as version 4 does for fleets | Rejected: a council of 4,000 always has one, so every such approval would be lost. |
| f + 1 statements for each approval, made on demand | Rejected: it takes 11 entries and a row with 11 signers for each approval, and the client must reach 11 members. |
| f + 1 statements that the whole scan has ended | Rejected: an approval that is a minute old would wait for 30 days of log. |
| f + 1 statements of the scan's progress | Chosen. The scan goes from the newest entry back, so the approvals that are most likely to be redeemed wait the least. |

The search at admission is gone, and so is the separate rule for fleets without known reviewers. The scan stays within a quarter of a core, and resumes after a restart from the position that f + 1 members have logged.
If fewer than f + 1 members can read some segment, the reviewed approvals before it wait until it is repaired. That is a delay, and a new request avoids it.

A proven approver counts whatever roles or forbids applied at the decision, as for a request with over 16 approvers. One who was already inactive then is left out if the state still shows that:
for 30 days for a key, and 7 for a suspended principal. Otherwise the redemption is denied, and must be requested again.

**What failed.** The first version verified a proof with `Certificate.Verify`, which is the promoted method of its header, and checks only the QC. It accepted a fleet's entry with the reviewers removed.
`TestFaultyMemberCannotLogUselessOrFalseApproverProofs` caught that before it was merged.

**Costs.** A redemption of a newer approval pays one comparison. An older reviewed one waits for the scan, once. That wait was not measured on a log of 30 days.

**Tests.** The three former expected failures are in `internal/state/approver_proof_test.go`. So is `TestRedemptionWithoutApproverProofsNeedsTheSurplusApprover`, in which a faulty member also reports a false scan.
`TestMembersProveTheApproversOfAReleasedCouncil` has the second release write all three cases, upgrades real members, waits for the scan, and redeems with the released program.

**Changed tests.** Those of the guess in `key_status_upgrade_test.go` now stop at version 4, whose decisions a replay must still reproduce.
The case `rules/old_approval_ignores_surplus_approver` waited only for version 4, which lasts about a second in an upgrade, and so still failed. It now waits for version 5.
The test of the search at admission went with that search.
