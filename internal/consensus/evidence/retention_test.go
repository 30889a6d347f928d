package evidence

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// convictedKeys is a log that convicts its keys.
type convictedKeys map[certificate.PublicKey]bool

func (c convictedKeys) IsConvicted(key certificate.PublicKey) bool                     { return c[key] }
func (c convictedKeys) HasLogged(evidence *certificate.Evidence) bool                  { return c[evidence.Key] }
func (convictedKeys) FindRollbackEvidence(certificate.PublicKey) *certificate.Evidence { return nil }

func (n *network) rotateKeys(t *testing.T) {
	n.membership = chaintest.New(t, 31).NewMembership(1, 31)
	for _, detector := range n.detectors {
		detector.SetMembership(n.membership, convictedKeys{})
	}
}

func TestProofOutlastsARotationUntilItIsLogged(t *testing.T) {
	n := newNetwork(t)
	n.send(0, 30, makeDecoy(1))
	n.send(0, 30, alterHash(makeDecoy(1)))
	detector := n.detectors[0]
	proof := detector.Proof(30)
	n.rotateKeys(t)
	n.requireAccused(t)
	if proofs := detector.ListProofs(); !slices.Equal(proofs, []*certificate.Evidence{proof}) {
		t.Fatalf("%d proofs after the rotation, expected the one against the retired key", len(proofs))
	}
	detector.SetMembership(n.membership, convictedKeys{proof.Key: true})
	if proofs := detector.ListProofs(); len(proofs) != 0 {
		t.Errorf("%d proofs after the entry, expected none", len(proofs))
	}
}

func TestUnsettledStatementIsComparedLongAfterRetention(t *testing.T) {
	for name := range listConflictingPairs(newNetwork(t)) {
		for recipient := range 2 {
			t.Run(fmt.Sprintf("%s/to %d", name, recipient), func(t *testing.T) {
				n := newNetwork(t)
				pair := listConflictingPairs(n)[name]
				n.send(0, 30, pair[1])
				n.runFor(2 * retention)
				n.send(recipient, 30, pair[0])
				n.runFor(time.Second)
				n.requireAccused(t, 30)
			})
		}
	}
}

// checkPairAroundDecoys sends two conflicting votes of member 30, and between them more decoys of decoySigner than are archived.
func checkPairAroundDecoys(t *testing.T, decoySigner certificate.MemberID, isFirstInQC bool) error {
	n := newNetwork(t)
	vote := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1}
	n.send(0, 30, vote)
	if isFirstInQC {
		n.observeInQC(vote)
	}
	for sequence := range maxArchivedCount + 10 {
		n.detectors[0].ObserveVerified(n.now, n.sign(decoySigner, makeDecoy(1+sequence)))
		n.runFor(passInterval)
	}
	n.runFor(retention + 2*settleTimeout) // member 1 got each decoy by gossip, settleTimeout later
	if slotCount := len(n.detectors[0].store.slots); slotCount > maxArchivedCount+1 {
		t.Errorf("%d slots are retained, expected at most %d", slotCount, maxArchivedCount+1)
	}
	n.send(0, 30, alterHash(vote))
	if n.runFor(2 * settleTimeout); len(n.listAccused()) == 0 {
		return errors.New("the conflicting votes left no proof")
	}
	return nil
}

func TestDecoysDoNotEvictTheStatementOfAnotherSource(t *testing.T) {
	require.NoError(t, checkPairAroundDecoys(t, 29, false))
}

func TestVotesMinutesApartAreFoundDespiteOwnDecoys(t *testing.T) {
	require.NoError(t, checkPairAroundDecoys(t, 30, true))
}

// observeInQC shows member 0 a QC with the vote of member 30.
func (n *network) observeInQC(vote certificate.Statement) {
	n.detectors[0].ObserveQC(n.now, &certificate.QC{Statement: vote, Signers: []certificate.MemberID{30}, Signatures: []certificate.Signature{n.sign(30, vote).Signature}})
}

func TestVoteInAnUnsettledQCIsComparedAfterARestart(t *testing.T) {
	n := newNetwork(t)
	settled, _ := n.commit(5)
	vote := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 6}
	n.observeInQC(settled)
	n.observeInQC(vote)
	n.send(0, 29, vote)
	n.runFor(2 * settleTimeout)
	n.observeInQC(vote)
	n.runFor(time.Second)
	stored := n.detectors[0].TakeNewPinned()
	if !slices.Equal(stored, []certificate.SignedStatement{*n.sign(30, vote)}) {
		t.Fatalf("%d statements are pinned, expected only the unsettled vote in a QC", len(stored))
	}

	n = newNetwork(t)
	n.detectors[0].RestorePinned(n.now, stored)
	n.runFor(2 * retention)
	n.send(1, 30, alterHash(vote))
	n.runFor(2 * settleTimeout)
	n.requireAccused(t, 30)
}

func TestPinnedStatementOfARetiredKeyDoesNotHideAConflict(t *testing.T) {
	n := newNetwork(t)
	vote := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 6, Hash: certificate.Hash{1: 1}}
	n.observeInQC(vote)
	n.runFor(retention + time.Second)
	stored := n.detectors[0].TakeNewPinned()
	n.rotateKeys(t)
	n.detectors[0].RestorePinned(n.now, stored)
	vote.Hash = certificate.Hash{}
	n.send(0, 30, vote)
	n.send(0, 30, alterHash(vote))
	n.requireAccused(t, 30)
}

func TestPinnedStatementsAreBounded(t *testing.T) {
	n := newNetwork(t)
	stored := make([]certificate.SignedStatement, MaxPinnedCount+10)
	for index := range stored {
		stored[index] = certificate.SignedStatement{Statement: makeDecoy(index), Signer: 30}
	}
	n.detectors[0].RestorePinned(n.now, stored)
	require.Equal(t, "slot count", len(n.detectors[0].store.slots), MaxPinnedCount)
}

func TestStatementOfARetiredKeyDoesNotHideAConflict(t *testing.T) {
	for _, age := range []time.Duration{2 * settleTimeout, retention + time.Second} {
		n := newNetwork(t)
		other := makeDecoy(1)
		other.Hash[1]++
		n.send(0, 30, other)
		n.runFor(age)
		n.rotateKeys(t)
		n.send(0, 30, makeDecoy(1))
		n.send(0, 30, alterHash(makeDecoy(1)))
		n.requireAccused(t, 30)
	}
}
