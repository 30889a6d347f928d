package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// startWithDelay returns a council of four with the given one-way delay between any two members.
func startWithDelay(t *testing.T, delay time.Duration, byzantineIDs ...int) scenario {
	t.Parallel()
	s := startScenario(t, 4, byzantineIDs...)
	for site := range s.network.siteDelays {
		for other := range s.network.siteDelays[site] {
			s.network.siteDelays[site][other] = delay
		}
	}
	for _, member := range s.nodes {
		member.fsyncDelay = 200 * time.Microsecond
	}
	s.runFor(3 * time.Second)
	return s
}

const localDelay = 100 * time.Microsecond

// stallCommits drops commit votes, and the complaints that follow.
func (s scenario) stallCommits() {
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		heartbeat, isHeartbeat := message.(*wire.Heartbeat)
		return carriesVote(message, certificate.KindCommit) || isHeartbeat && heartbeat.TargetView != 0
	})
}

func TestLeaderLimitsTheCutsInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.stallCommits()
	height, cuts := getStatus(s.nodes[0]).Height, recordMessages[*wire.Cut](s, s.nodes[0])
	defer s.offerLoad(8*time.Millisecond, s.nodes[:1])()
	s.runFor(800 * time.Millisecond)
	cutCount := (*cuts)[len(*cuts)-1].message.Height - height
	s.require(cutCount == 8, fmt.Sprintf("8 cuts in flight, not %d", cutCount))
}

func TestSequentialClientWaitsForNoBatch(t *testing.T) {
	s := startWithDelay(t, localDelay)
	start := s.now
	for range 50 {
		request := s.createAction(s.clients.engineers[0])
		s.submit(request, s.nodes[0])
		for !s.isOrdered(request) && s.now < start+time.Second {
			s.runFor(time.Millisecond)
		}
	}
	s.require(s.now-start < 500*time.Millisecond, fmt.Sprintf("50 requests within 500ms, not %s", s.now-start))
}

// measureBlockInterval returns the mean time between blocks under load, which must all be in view.
func (s scenario) measureBlockInterval(view uint64) time.Duration {
	defer s.offerLoad(4*time.Millisecond, s.nodes[:1])()
	s.runFor(2 * time.Second)
	height := s.checker.getTip().Height
	s.runFor(2 * time.Second)
	s.require(getStatus(s.nodes[0]).View == view, "no view change")
	return 2 * time.Second / time.Duration(s.checker.getTip().Height-height)
}

// With a shorter interval the pipeline would fill, and a request would wait for a whole commit.
func TestBlockIntervalStretchesOnASlowNetwork(t *testing.T) {
	for name, isRestarted := range map[string]bool{"measured as one site": false, "measured as a WAN": true} {
		t.Run(name, func(t *testing.T) {
			s := startWithDelay(t, 100*time.Millisecond)
			var view uint64
			if isRestarted { // which forgets the shortest round trips
				cutPower(s.nodes)
				restorePower(s.nodes)
				s.requireUnfenced(s.nodes, 2*time.Second)
				view = getStatus(s.nodes[0]).View
			}
			interval := s.measureBlockInterval(view)
			s.require(interval > 60*time.Millisecond, fmt.Sprintf("at least a fifth of the commit latency of 300ms, not %s", interval))
		})
	}
}

func TestBlockIntervalStaysFarBelowTheLeadersDeadline(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.addRule(rule{getDelay: func(_, _ *node, message wire.Message) time.Duration {
		if carriesVote(message, certificate.KindCommit) {
			return 120 * time.Millisecond
		}
		return 0
	}})
	interval := s.measureBlockInterval(0)
	s.require(interval < 70*time.Millisecond, fmt.Sprintf("a quarter of T, not %s", interval))
}

// A seal would give a leader that is about to be replaced the time of another view.
func TestNewLeaderGetsNoVoteForARejoin(t *testing.T) {
	s := startWithDelay(t, localDelay, 1)
	s.adversary.rewrites = []rewrite{(*adversary).withholdCuts}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from.id == 0 && isMessageOfType[*wire.Cut](from, to, message)
	})
	s.require(s.runUntil(2*time.Second, func() bool { return getStatus(s.nodes[2]).View == 1 }), "view 1")
	s.runFor(20 * time.Millisecond)
	rejoin := s.adversary.sign(s.nodes[1], certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})
	seal := s.forgeInlineCut(s.nodes[1], s.nodes[2], 1, s.checker.getTip(), nil, state.NewRejoinInput(rejoin))
	s.send(s.nodes[1], seal.cut, excludeNodes(s.nodes, s.nodes[1])...)
	s.requireCertificate(s.nodes[2:], time.Second)
	s.require(seal.block.Sealed && getStatus(s.nodes[2]).Epoch == 1, "no seal")
}

// Members vote for a rejoin from 2T of a leader's tenure, and its timer starts at 4T.
func TestNewLeaderProposesARejoinAfterThreeDeadlines(t *testing.T) {
	const lateTimeout = 250 * time.Millisecond
	s := startScenario(t, 7, 6)
	leader, isProposed := s.nodes[1], false
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		votes, isVotes := message.(*wire.Votes)
		isProposed = isProposed || isVotes && s.checker.blocks[votes.Votes[0].Hash].Sealed
		return false
	})
	cutPower(s.nodes[:1])
	s.require(s.runUntil(2*time.Second, func() bool { return getStatus(leader).View == 1 }), "view 1")
	rejoin := s.adversary.sign(s.nodes[6], certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})
	s.adversary.sendInputs(s.nodes[6], routeBatch, []*state.Input{state.NewRejoinInput(rejoin)}, s.nodes...)
	s.runFor(3*lateTimeout - lateTimeout/5)
	s.require(!isProposed, "no proposal of the rejoin before 3T")
	s.runFor(lateTimeout)
	s.require(isProposed && getStatus(s.nodes[2]).Epoch == 2, "a seal before 4T")
}

// Each of these blocks would lag behind a deferred commit QC, for the leader's deadline or for the cost in flight.
func TestCommitQCIsNotDeferredWhereItIsNeededSoon(t *testing.T) {
	for name, test := range map[string]struct {
		largeCount          int
		isTimed, isDeferred bool
	}{"small blocks": {isDeferred: true}, "large blocks": {largeCount: 5}, "a timed input": {isTimed: true}} {
		t.Run(name, func(t *testing.T) {
			s := startWithDelay(t, localDelay, 0)
			s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
			s.runFor(50 * time.Millisecond)
			member, parent, layer := s.nodes[3], s.checker.getTip(), (*state.Layer)(nil)
			s.dropMessages(func(_, to *node, message wire.Message) bool {
				return to == member && isMessageOfType[*wire.QC](nil, nil, message)
			})
			s.stallCommits()
			if test.isTimed {
				member.process.replica.Submit(member.process.readClocks(), s.createInputs(1, 0))
				s.runFor(200 * time.Millisecond)
			}
			var statements []certificate.Statement
			for _, count := range slices.Concat([]int{0}, slices.Repeat([]int{wire.MaxInlineSize}, test.largeCount), []int{20, 0}) {
				forged := s.forgeInlineCut(s.nodes[0], s.nodes[1], 0, parent, layer, s.createInputs(count, 0)...)
				parent, layer = forged.block, forged.layer
				s.send(s.nodes[0], forged.cut, s.nodes[1:]...)
				statements = append(statements, forged.vote)
			}
			s.runFor(5 * time.Millisecond)
			s.require(member.process.route.HasRelay, "a relay")
			votes := recordMessages[*wire.Votes](s, member)
			statements = []certificate.Statement{statements[0], statements[len(statements)-2]}
			for _, statement := range statements {
				deliver(s.nodes[0], member, &wire.QC{QC: *s.adversary.collectVotes(statement)})
				s.runFor(2 * time.Millisecond)
			}
			last := (*votes)[len(*votes)-1].message
			s.require(last.Votes[len(last.Votes)-1].Height == statements[1].Height && last.DefersCommit == test.isDeferred, fmt.Sprintf("DefersCommit=%t", test.isDeferred))
		})
	}
}
