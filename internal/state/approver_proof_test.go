package state

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// listApproverProofs returns the proofs that a member with the whole log would submit next.
func (h *harness) listApproverProofs() (proofs []*Input) {
	readReviews := func(key certificate.RequestKey, pendingIndex, decisionIndex uint64) (reviews []*certificate.Certificate, _ error) {
		for index := pendingIndex + 1; index < decisionIndex; index++ {
			if entry := require.Value(certificate.ParseEntry(h.chain.Entries[index])); entry.Request != nil && entry.Request.Target.Key() == key {
				reviews = append(reviews, h.chain.Prove(index))
			}
		}
		return reviews, nil
	}
	for index := range h.leader.Directory().rules4Index {
		proofs = append(proofs, require.Value(h.leader.Directory().SelectApproverProofs(h.chain.Prove(index), readReviews))...)
	}
	return proofs
}

// commitApproverProofs logs every missing proof, and returns their number.
func (h *harness) commitApproverProofs() (proofCount int) {
	h.t.Helper()
	for proofs := h.listApproverProofs(); len(proofs) > 0; proofs = h.listApproverProofs() {
		for i, proof := range proofs {
			proofs[i] = require.Value(ParseInput(proof.Bytes()))
			require.Value(h.leader.Check(proofs[i], h.now()))
		}
		if results := h.commit(blockInterval, proofs...); len(results) < len(proofs) {
			h.t.Fatalf("%d of %d approver proofs were logged", len(results), len(proofs))
		}
		proofCount += len(proofs)
	}
	return proofCount
}

func (h *harness) newApproverProof(index uint64) *Input {
	return require.Value(newApproverProofInput(h.chain.Prove(index), require.Value(certificate.ParseEntry(h.chain.Entries[index]))))
}

func (h *harness) newApproverScan(id certificate.MemberID, startIndex uint64) *Input {
	statement, _ := h.leader.Directory().FindDueApproverScan(id, startIndex)
	return NewStatementInput(h.chain.Sign(id, statement))
}

// switchAndProve ends with every approver proof and the scans of f + 1 members logged, and a voter that has restored them from a snapshot.
func (h *harness) switchAndProve() (proofCount int) {
	h.switchToLatestRules()
	proofCount = h.commitApproverProofs()
	h.commit(blockInterval, h.newApproverScan(0, 0), h.newApproverScan(1, 0))
	h.switchToLatestRules()
	return proofCount
}

// Without the proof, the state is the same as if the fleet had needed no review, because there had been no freeze.
func TestFleetFromRules2NeedsTheReviewerOfAFreezeThatEndedBeforeTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2, requireReviewWhen("resource.frozen"))
	h.submit("boss", newAction("freeze.start", "pump"), permitted)
	approval := h.approvePumpFleet()
	h.submit("boss", newAction("freeze.end", "pump"), permitted)
	h.switchToLatestRules()
	h.suspend("bob")
	h.requireRefusal(h.sign("device", newFleetUse(certificate.RequestRedeem, approval, "pump/1")), ErrUnprovenApproval)
	require.Equal(t, "the number of proofs", h.switchAndProve(), 1)
	require.Equal(t, "the inactive reviewers", fmt.Sprint(h.redeemChecked(approval, "pump/1", requesterInactive).Decision.Reviewers), "[bob]")
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"), changeKeys(certificate.ChangeSuspend, "cy"))
	h.redeemChecked(approval, "pump/1", permitted)
}

// Without the proof, the state is the same as if bob had reviewed the fleet under Rules2 and the stricter policy.
func TestUnreviewedFleetFromRules3OutlivesAStricterPolicyBeforeTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, requireReviewAbove(50))
	approval := h.submit("ann", newFleet("push", "pump/1"), permitted)
	h.applyChanges(requireReviewAbove(10))
	require.Equal(t, "the number of proofs", h.switchAndProve(), 1)
	h.suspend("bob")
	h.redeemChecked(approval, "pump/1", permitted)
}

func TestApprovalFromRules3NeedsItsSurplusApprover(t *testing.T) {
	for name, request := range reviewedRequests {
		for rules := certificate.Rules2; rules < certificate.Rules4; rules++ {
			t.Run(fmt.Sprint(name, " under rules ", rules), func(t *testing.T) {
				h, pending := newSurplusHarness(t, rules, request, 1)
				h.review("bob", pending, true, 0)
				approval, resource := h.review("boss", pending, true, reviewed), listUnits(1)[0]
				require.Equal(t, "the reviewers", fmt.Sprint(approval.Decision.Reviewers), "[boss eng-00]")
				require.Equal(t, "the number of proofs", h.switchAndProve(), 2)
				h.suspend("bob")
				h.suspend("boss")
				require.Equal(t, "the inactive reviewers", fmt.Sprint(h.redeemChecked(approval, resource, requesterInactive).Decision.Reviewers), "[bob boss]")
				h.applyChanges(changeKeys(certificate.ChangeResume, "bob"), changeKeys(certificate.ChangeResume, "boss"), changeKeys(certificate.ChangeSuspend, "cy"))
				h.redeemChecked(approval, resource, permitted)
				h.commit(approval.ExpiresAt().Sub(h.now()))
				require.Equal(t, "the row count after the expiry", h.leader.Directory().provenApprovals.countRows(), 0)
			})
		}
	}
}

// A faulty member admits the redemption before the proofs, and reports a scan that it has not made.
func TestRedemptionWithoutApproverProofsNeedsTheSurplusApprover(t *testing.T) {
	for name, request := range reviewedRequests {
		t.Run(name, func(t *testing.T) {
			h, pending := newSurplusHarness(t, certificate.Rules3, request, 1)
			h.review("bob", pending, true, 0)
			approval := h.review("boss", pending, true, reviewed)
			h.switchToLatestRules()
			h.suspend("bob")
			redemption := h.sign("device", *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, h.chain.Prove(approval.index), slices.Collect(request.AllResources())[0])))
			h.requireRefusal(redemption, ErrUnprovenApproval)
			require.Equal(t, "the entry count of the false statement", len(h.commit(blockInterval, h.newApproverScan(0, 0))), 1)
			h.requireRefusal(redemption, ErrUnprovenApproval)
			h.commit(blockInterval, h.newApproverScan(1, approval.index+1))
			h.requireRefusal(redemption, ErrUnprovenApproval)

			h.commitApproverProofs()
			h.commit(minApproverScanGap, h.newApproverScan(1, approval.index))
			h.switchToLatestRules() // it restores the voter from a snapshot
			require.Equal(t, "the inactive reviewers", fmt.Sprint(h.submitInput(redemption, requesterInactive).Decision.Reviewers), "[bob]")
		})
	}
}

func TestApproverScanDelaysOnlyRedemptionsOfReviewedApprovals(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3)
	approval, unreviewed := h.approveFirmware(pushFirmware), h.submit("ann", newAction("floodgate.open", gate), permitted)
	h.switchToLatestRules()
	h.submit("device", h.newUse(certificate.RequestRedeem, unreviewed), permitted)
	h.submit("ann", h.newUse(certificate.RequestRevoke, approval), permitted)
	h.submit("device", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonApprovalRevoked)
}

func TestFaultyMemberCannotLogUselessApproverScans(t *testing.T) {
	h, _ := newSurplusHarness(t, certificate.Rules3, pushFirmware, 1)
	h.switchToRules(certificate.Rules4)
	h.requireRefusal(h.newApproverScan(0, 0), ErrObsolete)
	h.switchToLatestRules()
	h.requireRefusal(h.newApproverScan(0, math.MaxUint64), ErrObsolete) // more entries than precede the switch
	first := h.newApproverScan(0, 2)
	require.Equal(t, "the entry count", len(h.commit(blockInterval, first)), 1)
	h.requireRefusal(h.newApproverScan(0, 1), ErrObsolete) // within minApproverScanGap
	h.commit(minApproverScanGap)
	h.requireRefusal(first, ErrObsolete)
	require.Equal(t, "the entry count", len(h.commit(blockInterval, h.newApproverScan(0, 0), h.newApproverScan(1, 0), h.newApproverScan(2, 0))), 2)
}

func TestApproverWhoWasInactiveAtTheDecisionIsNotProven(t *testing.T) {
	for _, keyNames := range [][]string{nil, {"bob"}} {
		h, pending := newSurplusHarness(t, certificate.Rules3, pushFirmware, 1)
		reviewIndex := h.submit("bob", newReview(pending, true), permitted).index
		h.suspend("bob", keyNames...)
		approval := h.review("boss", pending, true, reviewed)
		require.Equal(t, "the number of proofs", h.switchAndProve(), 0)
		require.Equal(t, "the entry count of the approval's proof", len(h.commit(blockInterval, h.newApproverProof(approval.index))), 1)
		h.requireRefusal(h.newApproverProof(reviewIndex), ErrObsolete)
		h.redeemChecked(approval, "", permitted)
	}
}

func TestFaultyMemberCannotLogUselessOrFalseApproverProofs(t *testing.T) {
	h, pending := newSurplusHarness(t, certificate.Rules2, newFleet("push", "pump/1"), 1)
	namedReview := h.chain.Tip.LogSize - 1
	surplusReview := h.submit("bob", newReview(pending, true), permitted).index
	deniedReview := h.submit("device", newReview(pending, true), certificate.ReasonNotReviewer)
	approval := h.review("boss", pending, true, reviewed)
	h.switchToRules(certificate.Rules4)
	h.requireRefusal(h.newApproverProof(approval.index), ErrObsolete) // under Rules4

	h.switchToLatestRules()
	h.requireRefusal(h.newApproverProof(surplusReview), ErrObsolete) // before the approval's proof
	if _, err := newApproverProofInput(h.chain.Prove(deniedReview.index), deniedReview.Entry); !errors.Is(err, ErrBadCertificate) {
		t.Errorf("the proof of a denied review gave %v, expected ErrBadCertificate", err)
	}
	withoutReviewers, forged := *approval.Entry, h.chain.Prove(approval.index)
	withoutReviewers.Decision.Reviewers = nil
	forged.Entry = withoutReviewers.Encode()
	h.requireRefusal(require.Value(newApproverProofInput(forged, &withoutReviewers)), ErrBadCertificate)
	unsigned := h.chain.Prove(approval.index)
	unsigned.QC.Signatures = slices.Repeat([]certificate.Signature{{1}}, len(unsigned.QC.Signatures))
	h.requireRefusal(require.Value(newApproverProofInput(unsigned, approval.Entry)), ErrBadCertificate)
	retired := h.newApproverProof(approval.index)
	h.applyChanges(h.newMembershipChange())
	h.commit(blockInterval)
	h.requireRefusal(retired, ErrStaleCertificate)

	require.Equal(t, "the number of proofs", h.commitApproverProofs(), 2)
	for _, index := range []uint64{approval.index, namedReview, surplusReview} {
		h.requireRefusal(h.newApproverProof(index), ErrObsolete)
	}
	later := h.submit("ann", pushFirmware, reviewRequired)
	h.review("bob", later, true, 0)
	h.requireRefusal(h.newApproverProof(h.review("boss", later, true, reviewed).index), ErrObsolete)
	h.commit(certificate.MaxValidity)
	h.requireRefusal(h.newApproverProof(approval.index), ErrObsolete)
}

// A proof that stands alone must not pass for the certificate of the next entry's redemption.
func TestApproverProofCanPrecedeARedemption(t *testing.T) {
	h, pending := newSurplusHarness(t, certificate.Rules3, pushFirmware, 1)
	approval := h.review("boss", pending, true, reviewed)
	require.Equal(t, "the number of proofs", h.switchAndProve(), 0)
	results := h.commit(blockInterval, h.newApproverProof(approval.index), h.sign("device", h.newUse(certificate.RequestRedeem, approval)))
	require.Equal(t, "the entry count", len(results), 2)
	h.requireReason(results[1], permitted)
}

func TestApproverProofOmitsTheRequestOfAFleet(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules2, setPolicy(`permit (principal, action, resource);`))
	approval := h.submit("ann", newFleet("push", listNumbered(1000, func(i int) string { return fmt.Sprintf("pump/%.24x", sha256.Sum256([]byte{byte(i), byte(i >> 8)})) })...), permitted)
	h.switchToLatestRules()
	if entrySize, proofSize := len(h.chain.Entries[approval.index]), len(h.newApproverProof(approval.index).Bytes()); entrySize < 40<<10 || proofSize > 2<<10 {
		t.Errorf("an entry of %d bytes has a proof of %d, expected over 40 KiB and at most 2 KiB", entrySize, proofSize)
	}
	require.Equal(t, "the number of proofs", h.commitApproverProofs(), 1)
}
