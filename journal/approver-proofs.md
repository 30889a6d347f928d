# Proving the approvers of approvals from before rules version 4

**Problem.** The state lacked two facts that the log holds: the reviewers of a fleet from version 2, and every surplus approver before version 4.
Version 4 [guessed the former](bug-unreviewed-fleet-blocked-after-upgrade.md) and [ignored the latter](bug-unlisted-reviewer-suspension-ignored.md). Three expected failures showed two wrong acceptances and one wrong denial.
A voter cannot read its own log for them, because one that started from a snapshot may lack those entries.

**Decision.** In version 5 a member submits the certificate of such an entry as an input of its own, and the state keeps the approvers until the approval expires.

| Question | Options | Chosen, and why |
|---|---|---|
| Where the fleet's proof travels | Attached to its first redemption, as planned; an input of its own | Its own. One mechanism then serves fleets and reviews, and 2,000 simultaneous redemptions do not each carry a copy. A redemption of a fleet without known reviewers is invalid until the proof is logged. |
| What a review's proof needs | Nothing, as planned; the approval's proof first | The approval's. Otherwise a faulty member could add a row and an entry for every review of 37 days, since the state does not know which led to a live approval. Both certificates in one entry can exceed its 65,535 bytes. |
| The fleet's certificate | Whole; without the request | Without. A request of 56 KiB, its decision and a QC can exceed an entry too, and the state has the request. The proof takes about 700 bytes with 4 members. |
| The kind of entry | A new one; `proof` with a magic | `proof`, whose payload released readers and the TypeScript verifier already treat as opaque |
| Who finds the reviews | A scan after the switch, as planned; also the admitting member | Both. The scan alone leaves the bug until it ends. The index of citations makes the search at admission cheap. |

**What remains.** No certificate proves that an approval has no further approver. A *faulty* member can therefore admit a redemption without the proofs, until one honest member's scan has reached that approval.
The scan goes from the newest entry back, over at most 30 days, within a quarter of a core, and starts again after a restart.

A proven approver counts whatever roles or forbids applied at the decision, as for a request with over 16 approvers. One who was already inactive then is left out if the state still shows that:
for 30 days for a key, and 7 for a suspended principal. Otherwise the redemption is denied, and must be requested again.

**What failed.** The first version verified a proof with `Certificate.Verify`, which is the promoted method of its header, and checks only the QC. It accepted a fleet's entry with the reviewers removed.
`TestFaultyMemberCannotLogUselessOrFalseApproverProofs` caught that before it was merged.

**Costs.** A redemption of a newer approval pays one comparison. An older one is delayed by up to two blocks and the client's retries if its proofs are missing, and is not admitted by a member that cannot read its entries.

**Tests.** The three former expected failures are in `internal/state/approver_proof_test.go`. `TestMemberProvesTheApproversBeforeItAdmitsARedemption` covers the admission without a scan.
`TestMembersProveTheApproversOfAReleasedCouncil` has the second release write all three cases, upgrades real members, waits for the scan, and redeems with the released program.

**Changed tests.** Those of the guess in `key_status_upgrade_test.go` now stop at version 4, whose decisions a replay must still reproduce.
The case `rules/old_approval_ignores_surplus_approver` waited only for version 4, which lasts about a second in an upgrade, and so still failed. It now waits for version 5.
