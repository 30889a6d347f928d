package evidence

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTrueVoteMeetsAnOverflowThatWasBroadcastBeforeIt(t *testing.T) {
	for _, delay := range []time.Duration{2 * settleTimeout, time.Minute} {
		n := newNetwork(t)
		vote, _ := n.commit(5)
		n.fillBacklogs()
		n.detectors[0].ObserveCurrentVote(n.now, 30, n.sign(30, alterHash(vote)))
		n.runFor(delay)
		n.fillBacklogs()
		n.requireAccused(t)
		n.send(1, 30, vote)
		n.requireAccused(t, 30)
	}
}

func TestOverflowOfAForgerIsNotRetained(t *testing.T) {
	const forgerID, frameLength = 29, 20
	n := newNetwork(t)
	detector := n.detectors[0]
	var vote certificate.Statement
	for height := range uint64(100) {
		vote, _ = n.commit(height)
		var forged []certificate.SignedStatement
		for signer := range certificate.MemberID(frameLength) {
			forged = append(forged, certificate.SignedStatement{Statement: alterHash(vote), Signer: signer + 1})
		}
		detector.ObserveOverflow(n.now, forgerID, forged)
	}
	require.Equal(t, "the number of verifications", n.verifiedCount, 1)
	require.Equal(t, "the number of retained statements", len(detector.store.groups), 1)

	detector.ObserveOverflow(n.now, 1, []certificate.SignedStatement{*n.sign(30, alterHash(vote))})
	n.send(0, 30, vote)
	n.requireAccused(t, 30)
}

func TestOverflowForNoBuiltBlockIsNotRetained(t *testing.T) {
	n := newNetwork(t)
	vote, _ := n.commit(5)
	vote.Kind = certificate.KindCheckpoint
	n.detectors[0].ObserveOverflow(n.now, 29, []certificate.SignedStatement{*n.sign(30, makeDecoy(0)), *n.sign(30, vote)})
	require.Equal(t, "the number of retained statements", len(n.detectors[0].store.groups), 0)
}
