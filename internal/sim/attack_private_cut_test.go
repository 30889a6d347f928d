package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The member with the private cut exchanges no vote with an honest one, as if the leader were its relay. No heartbeat shows the two cuts either.
func TestQCForAnotherBlockRevealsTheLeadersTwoCuts(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0)
	leader, victim, others := s.nodes[0], s.nodes[1], s.nodes[2:]
	s.runFor(2 * time.Second) // no member complains so soon after its start
	s.takeOverLeader(200 * time.Millisecond)
	shownCount := 0
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Cut:
			if from == victim {
				shownCount++
			}
		case *wire.Votes, *wire.Gossip:
			return from == victim || to == victim
		case *wire.QC:
			return to == victim && from != leader
		case *wire.Heartbeat:
			return message.NextCutHash != certificate.Hash{} && message.TargetView == 0
		}
		return false
	})
	cut := wire.Cut{ViewID: victim.process.getViewID(), Height: s.checker.getTip().Height + 1, Time: s.getTrueTime()}
	s.send(leader, s.adversary.signCut(leader, cut), others...)
	cut.Time++
	s.send(leader, s.adversary.signCut(leader, cut), victim)

	index := -1
	s.require(s.runUntil(time.Second, func() bool {
		index = slices.IndexFunc(s.adversary.votes, func(vote certificate.Statement) bool {
			return vote.Kind == certificate.KindPrepare && vote.Height == cut.Height && s.checker.canAssembleQC(vote)
		})
		return index >= 0
	}), "a prepare QC for the others' block")
	s.require(shownCount == 0, "no cut from the victim before the QC")
	s.send(leader, &wire.QC{QC: *s.adversary.collectVotes(s.adversary.votes[index])}, victim)
	s.require(s.runUntil(200*time.Millisecond, func() bool { return getStatus(others[0]).View > 0 }), "a new view")
	s.require(shownCount > 0, "the victim's cut at the signers")
}
