package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Byzantine members near the others lower the quorum delay with their heartbeats, and withhold their votes.
func TestWithheldVotesDoNotReplaceCorrectLeaders(t *testing.T) {
	t.Parallel()
	for _, isComplaining := range []bool{false, true} {
		t.Run(fmt.Sprintf("complaining_%t", isComplaining), func(t *testing.T) {
			s := startScenario(t, 31, 20, 25, 30, 16, 21, 26, 17, 22, 27, 28)
			s.useNationalWAN()
			honest := filter(s.nodes, (*node).isHonest)
			s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
				if original, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
					forged := *original
					forged.ProcessingDelay, forged.TargetView = 0, 0
					if isComplaining {
						forged.TargetView = forged.View + 1
					}
					if forged.Echo > 0 { // The receiver then measures a round trip near zero.
						forged.Echo += 2 * s.network.siteDelays[from.site][targets[0].site]
					}
					s.send(from, &forged, targets...)
				}
				return true
			}}
			longest := s.measureLongestWait(honest, 20*time.Millisecond, 30*time.Second)
			if status := getStatus(honest[0]); status.View > 0 {
				t.Errorf("view %d after 30s with a correct first leader; quorum delay %s, longest wait %s", status.View, status.QuorumDelay, longest)
			}
		})
	}
}

// The deciding commit votes arrive at around the moment at which the commit timeout expires.
func TestTimeoutAtTheDecidingVoteKeepsTheBlock(t *testing.T) {
	t.Parallel()
	hasEndedInView := map[uint64]bool{}
	for delay := 1050 * time.Millisecond; delay <= 1250*time.Millisecond; delay += 4 * time.Millisecond {
		s := startScenario(t, 4)
		releaseAt := s.now + delay
		s.addRule(rule{getDelay: func(_, _ *node, message wire.Message) time.Duration {
			if carriesVote(message, certificate.KindCommit) {
				return max(releaseAt-s.now, 0)
			}
			return 0
		}})
		s.requireCertificate(s.nodes, delay+650*time.Millisecond)
		s.runFor(500 * time.Millisecond)
		s.requireCertificate(s.nodes, 300*time.Millisecond)
		hasEndedInView[getStatus(s.nodes[0]).View] = true
	}
	if !hasEndedInView[0] || !hasEndedInView[1] {
		t.Errorf("the runs ended in the views %v, expected votes both before and after the timeout", hasEndedInView)
	}
}

// A member that is not voting signs and resends no vote while cuts arrive.
func TestSyncingMemberSendsNoVote(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	defer s.offerLoad(5*time.Millisecond, s.nodes[:6])()
	lagging, cutCount := s.nodes[6], 0
	cutPower(s.nodes[6:])
	s.runFor(5 * time.Second)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if lagging.process == nil || lagging.process.replica == nil || lagging.process.isVoting() {
			return false
		}
		if to == lagging && isMessageOfType[*wire.Cut](from, to, message) {
			cutCount++
		}
		if from == lagging && isMessageOfType[*wire.Votes](from, to, message) {
			t.Errorf("%s sent a vote in the state %s", lagging, getStatus(lagging).State)
		}
		return false
	})
	lagging.start()
	s.requireVoting(s.nodes, 5*time.Second)
	s.require(cutCount > 0 && s.result.Coverage[CounterBulkSync] > 0, "live cuts during a bulk catch-up")
	s.require(getStatus(lagging).Height+32 >= s.checker.getTip().Height, "the member to vote only near the tip")
}
