# Attempts to get an approval that the rules forbid

A model that wrote none of the code read the rules of version 5, and then tried to break them on councils of four member processes on loopback.
A suspension of all hosts was a step of each process's wall clock. Nothing here ran with 31 members or with a Byzantine member.

## What succeeded, and is fixed

| Attempt | Result | Fix | Test |
|---|---|---|---|
| Ask with `--not-before` for a window after the end of a role grant | `exec` ran the action of an on-call role after the shift, when a new request got `no_permit`. | The policy is evaluated for the current roles and for those at the start, and both must allow it. | `TestLaterUseWindowNeedsTheRolesOfBothTimes` |
| The same, after the expiry of the principal or its key | It was approved. No device could redeem it, but an offline `verify` reads no expiry. | It is denied. | `TestSignerMustOutlastTheStartOfTheUseWindow` |
| Ask for a later window after a suspension of 60 s | `exec` ran 40 s after a window of 20 s, and after the policy's own time window had closed. Devices aged the approval by the log's time, as they do any approval from after the step. | An approval whose window starts after its decision ages by the wall clocks. | `TestLaterUseWindowEndsByTheWallClocksAfterASuspension` |
| Suspend the owner's key with a key that the help desk has just enrolled | The owner could neither read the enrollment nor suspend the new key, which is what the delay is for. | Until its delay has passed, a key suspends only itself or the whole principal. | `TestEnrolledKeySuspendsNoOtherKeyBeforeTheDelay` |
| `Submit` a harmful proposal with a key that starts a second later | Members refused the check, and the client took that as permission to submit. The submission waited for the key, and the proposal became pending. | A new proposal, and `Review` of a proposal, end at a refusal of the check. | `TestProposalIsNotSignedAfterARefusalOfItsCheck` |
| `revoke` an approval with `@attempts` while its action runs | It printed "the approval was revoked" and exited 0, as for an unused one, and the action then succeeded. | The decision has the number of attempts that it ended, and its description names the redemption. | `TestRevocationAfterARedemptionSaysThatItEndsOnlyAttempts` |

The roles had three possible fixes. Those at the start alone would give an approval to somebody whose grant has not begun, and may yet be withdrawn. The roles that both times share would
miss a forbid on a role that begins in between, such as one for a leave. Two evaluations cost twice as much, but only for a requester whose roles change before the window.

A lag that is longer than a later window now makes that approval unusable until the members restart. Denying the request instead would refuse Saturday's work for a fault that is repaired today.

The manual also understated a compromised portal. It chooses the time in what a passkey signs, so it can use a touch later, for a request or for 8 hours of reads. No limit on signatures depends on that time.

## What held

| Area | Attempts |
|---|---|
| A portal with every touch of six people | An action, a fleet and break-glass of which one permit lacks `@passkeys`; a proposal, its upload, review, denial and cancellation; a redemption and a revocation |
| The limit of a portal | A second signature on a request and on a fleet with mixed limits; replacing another portal's review; a review while the first reviewer is suspended, then a resumption and a restart of all members; reviews in a freeze; a lower limit after the review |
| Assertions | No touch, no user verification, no client data, a parent domain, another origin, port or type, a frame; one assertion for another resource, ID or start; a signature without its assertion |
| Two help-desk keys | Keys for each built-in role, also one that is granted later; a review by the proposer, and by a holder whose grant has not begun; a key class, a role, a period, a suspension, a setting, a hold and `confirm-keys`; a review with the new key |
| A built-in role for an enrolled key | Directly, by a rota, and by a race of the two proposals in either order |
| A portal's enrollment of a file key | With its own `--source`, and through `add-keys` and `rotate-key` |
| Time windows after a suspension | A request, a fleet, a dry run and the last review after the window; the requests, reads and approvals of a principal who expired in the suspension; each step of a rolling restart |
| The surplus approver | Approvals and fleets of the third release, upgraded through the fourth, with one disk wiped at the upgrade and another after it; a redemption right after the switch; a suspension, a resumption and a rotation |
| Restarted leases and freezes | 34 approvals that were renewed, released, broken or started again, alone and in fleets, before, across and after the upgrade. `get` and `audit report` agreed with the expectation, also after a snapshot start. |
| Audit filters | Nine filters over fleets, uses, reviews, cancellations, an ancestor's freeze and the genesis, compared by reading |
| Proposal checks | Two proposals that are harmless apart; an ancestor and its child in one; an attribute in another case; one member down; a new key; clocks that are 3 minutes and an hour off |
| `--id` | A retry of a revoked approval, on clocks from an hour behind to an hour ahead, always reported the revocation. |
| Forged citations | Another index, also beyond the log and beyond 32 bits; a longer validity; another kind of entry; a denial and a pending request rewritten as approvals; each as a citation and in a certificate |
| Single use | Four simultaneous redemptions of each of three kinds of approval, by this release and the fourth, and then every used, revoked and expired one again. The stages were the upgrade, the rotation of all keys, 2.5 million further entries, two snapshot starts with a third member down, the eviction of the approvals' segment, and an emptied archive with one holder down. A full replay then passed. |
| A further attempt, for one resource and in a fleet | After a success, a missing result, the last failure, a released `exec`, a revocation, an expiry or a suspension; under a second permit with reviewers; six redemptions at once after one failure |
| A forged result | By the requester, an administrator and another device; for another approval, resource or index; a failure after a success; an old failure for a later attempt, after a snapshot start and a kill of all members |
| An acknowledgment, of one resource and of a fleet | By the requester, who held every role and two keys; with a grant that had ended or not begun, with a newly enrolled key, and without a role; four at once after a snapshot start; a reviewer's role named `attempts`; 15 roles, read by the fourth release |

No approval was tried in a deleted segment: the shortest retention is three times the longest validity, so it has always expired.

## A second attempt, through the portal's HTTP routes

Another model that wrote none of the code used four member processes and two `bulwark portal` processes, with software passkeys and both keys of the help desk. It got no approval that the rules forbid.
`TestPortalAndHelpdeskGetNoForbiddenApproval` repeats the first five rows. The last three ran once, on such a council.

| Area | Attempts |
|---|---|
| Forms | Fields for another principal, key, ID, kind, validity or start; a parameter twice, in another case, with another type, or missing; a fleet and break-glass under a permit without `@passkeys` |
| Assertions | A draft in another person's session and at another portal; a request's assertion as a sign-in, and the reverse; another person's passkey; another portal's cookie; a draft that was signed before its key's revocation |
| The portal's limit | Drafts that each pass the portal's dry run, and exceed the limit together; one person at two portals; a review of one's own request from another portal |
| The help desk's scope | A passkey as its proposer or reviewer; a review by the proposer or by the key's owner; a change of the delay, the review start or the class beside an enrollment; another principal's key; one key for two principals |
| The delay of an enrolled key | A key that is added, revoked and added again; two keys with one 32-bit ID, of which one is revoked; a start two days ago; a suspension and a resumption; a later import of the principal |
| `--not-before` | A role that starts before the window and brings a forbid or reviewers, for one resource and for one of a fleet, by name and by attribute; an early redemption; break-glass |
| Acknowledgments | By the requester, by a device, with another digest, twice, as a review, and by someone whom a forbid on reviews excludes for one resource of a fleet |
| Attempts | Four redemptions at once at each stage; a failure under another resource's index, by another device, and twice; a revocation of the fleet after a failure; a kill of all members between two attempts |

Reading the code for these attempts gave two findings.

| Finding | Cause |
|---|---|
| A permit with `@max_delay("1m")` approved a start in 5 minutes. | The delay was counted from the time in the ID, which the requester may set 5 minutes ahead. |
| One principal could make members ignore any honest member as a forger. | It revoked its own approval with an invalid QC, just before the expiry. The origin read no QC for a recent approval, and the builders read it after the expiry. |

`TestLeaderCanNeitherAlterNorWithholdAProof` only executes a finished block. `TestApprovalIsUsedOnceBesideAlteredProofs` now has a Byzantine leader and a Byzantine origin send a redemption without its proof,
with an invalid QC, and with an unknown membership. No such copy was logged, and exactly one genuine redemption was accepted. It fails if members skip the QC, and if they skip the proof.

## A silent address

`trustroot.Reports` gives an address one grace period for a whole run of membership changes. A poll still needs f + 1 supporters, and it asks the silent addresses again and counts their answers,
which `TestAddressThatWasSilentCountsInTheNextPoll` now checks. The grace period only detects a rival that has f + 1 addresses and a quorum of retired keys. Such an attacker must
keep the honest members silent for 2 s, where a period for each change would make that 2 s a change. A device with 150 changes to follow would pay 5 minutes for that, so the lead is closed.

## The two known issues that are wrong answers

Neither has a new fix. A released program corrects its clock only after `EXPIRED`, so a future ID needs that reason, and only a logged row for each such ID could make it [final](final-refusals.md).
`SubmitSigned` has no signer with which to ask for the [check of a proposal](proposal-checks.md). Sending the signed bytes for it would let a faulty member order them.
