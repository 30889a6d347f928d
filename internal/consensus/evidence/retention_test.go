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
func checkPairAroundDecoys(t *testing.T, decoySigner certificate.MemberID) error {
	n := newNetwork(t)
	n.send(0, 30, makeDecoy(0))
	for sequence := range maxArchivedCount + 10 {
		n.send(0, decoySigner, makeDecoy(1+sequence))
		n.runFor(passInterval)
	}
	n.runFor(retention + time.Second)
	if slotCount := len(n.detectors[0].store.slots); slotCount > maxArchivedCount+1 {
		t.Errorf("%d slots are retained, expected at most %d", slotCount, maxArchivedCount+1)
	}
	n.send(0, 30, alterHash(makeDecoy(0)))
	if n.runFor(2 * settleTimeout); len(n.listAccused()) == 0 {
		return errors.New("the conflicting votes left no proof")
	}
	return nil
}

func TestDecoysDoNotEvictTheStatementOfAnotherSource(t *testing.T) {
	require.NoError(t, checkPairAroundDecoys(t, 29))
}

func TestVotesMinutesApartAreFoundDespiteOwnDecoys(t *testing.T) {
	require.ExpectFailure(t, "left no proof", checkPairAroundDecoys(t, 30))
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
