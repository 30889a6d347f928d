package evidence

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// fillBacklogs fills the backlog of each Byzantine member at both honest ones, with decoys for a distant epoch.
func (n *network) fillBacklogs() {
	for recipient, detector := range n.detectors {
		for id := certificate.MemberID(firstByzantineID); id < 31; id++ {
			for sequence := 0; !detector.members[id].hasFullBacklog() && detector.isWatched(id, certificate.KindCommit); sequence++ {
				n.send(recipient, id, makeDecoy(int(n.now)+sequence))
			}
		}
	}
}

func TestPairIsFoundAfterItsSignersForgeries(t *testing.T) {
	n := newNetwork(t)
	for sequence := range maxBacklog {
		n.detectors[0].Observe(n.now, 30, &certificate.SignedStatement{Statement: makeDecoy(sequence), Signer: 30})
	}
	n.runFor(settleTimeout + time.Second)
	require.Equal(t, "whether decoys were verified", n.verifiedCount >= gossipBurst, true)
	vote, _ := n.commit(5)
	n.send(0, 30, vote)
	n.send(0, 30, alterHash(vote))
	n.requireAccused(t, 30)
}

// Each of ten members sends forgeries for the slot of a decoy, and one then sends a pair.
func TestPairIsFoundRightBehindItsSignersForgeries(t *testing.T) {
	for _, isBacklogFull := range []bool{false, true} {
		n := newNetwork(t)
		vote, _ := n.commit(5)
		for id := certificate.MemberID(firstByzantineID); id < 31; id++ {
			n.send(0, id, makeDecoy(0))
			for sequence := range maxDeferredCount - 1 {
				forged := certificate.SignedStatement{Statement: alterHash(makeDecoy(0)), Signer: id, Signature: certificate.Signature{byte(sequence), byte(sequence >> 8)}}
				n.detectors[0].Observe(n.now, id, &forged)
			}
		}
		if isBacklogFull {
			n.fillBacklogs()
		}
		n.send(0, 30, vote)
		n.send(0, 30, alterHash(vote))
		n.requireAccused(t)
		n.runFor(80 * time.Second)
		n.requireAccused(t, 30)
	}
}

func TestForgedCopyHidesNoRefusedStatement(t *testing.T) {
	for forgeryIndex := range 2 {
		n := newNetwork(t)
		n.fillBacklogs()
		for index := range 2 {
			signed := n.sign(30, makeDecoy(-1))
			if index == forgeryIndex {
				signed.Signature[0] ^= 1
			}
			n.detectors[0].Observe(n.now, 30, signed)
		}
		n.send(0, 30, alterHash(makeDecoy(-1)))
		n.requireAccused(t, 30)
	}
}

func TestPairAtOneMemberIsFoundDespiteFullBacklog(t *testing.T) {
	for name := range listConflictingPairs(newNetwork(t)) {
		if name == "hidden commit vote" { // its statements have different slots
			continue
		}
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			pair := listConflictingPairs(n)[name]
			n.fillBacklogs()
			n.send(0, 30, pair[0])
			for sequence := range maxRefusedCount - 1 {
				n.send(0, 30, makeDecoy(maxBacklog+sequence))
			}
			n.requireAccused(t)
			n.send(0, 30, pair[1])
			n.requireAccused(t, 30)
		})
	}
}

// Ten members vote for a false block in every round, which is twice the limit on gossip. One of them signs a single pair.
func TestSplitPairIsFoundAmongFalseVotesForEveryRound(t *testing.T) {
	for _, isOtherHalfTrue := range []bool{false, true} {
		const pairHeight = 100
		n := newNetwork(t)
		var otherHalf certificate.Statement
		for height := uint64(1); height <= pairHeight+uint64(settleTimeout/passInterval)+2; height++ {
			vote, _ := n.commit(height)
			n.fillBacklogs()
			for id := certificate.MemberID(firstByzantineID); id < 31; id++ {
				n.detectors[0].ObserveCurrentVote(n.now, id, n.sign(id, alterHash(vote)))
			}
			switch height {
			case pairHeight:
				if otherHalf = vote; !isOtherHalfTrue {
					otherHalf.Hash[1] ^= 1
				}
			case pairHeight + uint64(time.Second/passInterval):
				n.requireAccused(t)
				n.detectors[1].ObserveCurrentVote(n.now, 30, n.sign(30, otherHalf))
			}
			n.runFor(passInterval)
		}
		n.requireAccused(t, 30)
		require.Equal(t, "whether the backlog is bounded", len(n.detectors[0].members[29].queue) <= maxBacklog, true)
	}
}

func TestLateSplitPairIsFoundDespiteFullBacklog(t *testing.T) {
	n := newNetwork(t)
	vote, _ := n.commit(5)
	n.fillBacklogs()
	n.send(0, 30, alterHash(vote))
	n.send(1, 30, vote)
	n.runFor(settleTimeout + 2*passInterval)
	n.requireAccused(t, 30)
}

func TestForwardedVotesDoNotUseUpTheGossipOfTheirRelay(t *testing.T) {
	n := newNetwork(t)
	for sequence := range 2 * gossipBurst {
		n.detectors[1].Observe(n.now, 0, n.sign(29, makeDecoy(sequence)))
	}
	vote, _ := n.commit(5)
	n.send(0, 30, alterHash(vote))
	n.runFor(passInterval)
	n.send(1, 30, vote)
	n.requireAccused(t, 30)
}

func TestForgeriesBesideAFullBacklogCostBoundedVerification(t *testing.T) {
	floods := map[string]func(n *network, sequence int){
		"current votes": func(n *network, sequence int) {
			n.detectors[0].ObserveCurrentVote(n.now, 30, &certificate.SignedStatement{Statement: makeDecoy(-2 - sequence), Signer: 30})
		},
		"overflow against a refused vote": func(n *network, _ int) {
			n.send(0, 30, makeDecoy(-1))
			n.detectors[0].ObserveOverflow(n.now, 29, []certificate.SignedStatement{{Statement: alterHash(makeDecoy(-1)), Signer: 30}})
		},
		"a valid vote against a refused forgery": func(n *network, _ int) {
			n.detectors[0].Observe(n.now, 30, &certificate.SignedStatement{Statement: alterHash(makeDecoy(-1)), Signer: 30})
			n.detectors[0].ObserveOverflow(n.now, 29, []certificate.SignedStatement{*n.sign(30, makeDecoy(-1))})
		},
	}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.fillBacklogs()
			for sequence := range 10000 {
				flood(n, sequence)
			}
			if n.verifiedCount < forgeryBurst || n.verifiedCount > 2*forgeryBurst {
				t.Errorf("%d signatures verified, expected %d to %d", n.verifiedCount, forgeryBurst, 2*forgeryBurst)
			}
			n.requireAccused(t)
		})
	}
}

func TestPairIsFoundBehindAnyNumberOfDecoys(t *testing.T) {
	for name, sendPair := range map[string]func(n *network){
		"split, for a distant round": func(n *network) {
			n.fillBacklogs()
			n.send(0, 30, makeDecoy(-1))
			n.send(1, 30, alterHash(makeDecoy(-1)))
		},
		"behind forgeries": func(n *network) {
			n.send(0, 30, makeDecoy(0))
			for sequence := range forgeryBurst + maxDeferredCount {
				forged := certificate.SignedStatement{Statement: alterHash(makeDecoy(0)), Signer: 30, Signature: certificate.Signature{byte(sequence), byte(sequence >> 8)}}
				n.detectors[0].Observe(n.now, 30, &forged)
			}
			n.send(0, 30, alterHash(makeDecoy(0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			sendPair(n)
			var err error
			if n.runFor(retention); len(n.listAccused()) == 0 {
				err = errors.New("the conflicting votes left no proof")
			}
			require.ExpectFailure(t, "left no proof", err)
		})
	}
}
