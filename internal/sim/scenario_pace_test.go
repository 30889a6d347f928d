package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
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

// measureInFlight returns the blocks and entries that the leader proposes for a burst of requests, when none commits.
func (s scenario) measureInFlight(requestCount int, interval time.Duration) (blockCount, entryCount uint64) {
	s.stallCommits()
	before, proposals := getStatus(s.nodes[0]), recordMessages[*wire.Proposal](s, s.nodes[0])
	for index := range requestCount {
		s.scheduleAfter(time.Duration(index)*interval, func() { s.submit(s.createAction(s.clients.engineers[index%engineerCount]), s.nodes[0]) })
	}
	s.runFor(800 * time.Millisecond)
	for _, proposal := range *proposals {
		blockCount, entryCount = max(blockCount, proposal.message.Block.Height-before.Height), max(entryCount, proposal.message.Block.LogSize-before.LogSize)
	}
	return blockCount, entryCount
}

func TestLeaderLimitsTheBlocksInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay)
	blockCount, _ := s.measureInFlight(100, 8*time.Millisecond)
	s.require(blockCount == 12, fmt.Sprintf("12 blocks in flight, not %d", blockCount))
}

// Members would delay their votes for more, and the timed inputs behind it would be late.
func TestLeaderOfFewPrincipalsHasHalfTheCostInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay)
	stop := s.offerLoad(time.Second/12_000, s.nodes[:1]) // the leader's own limit follows the recent commits
	s.runFor(600 * time.Millisecond)
	stop()
	_, entryCount := s.measureInFlight(3000, 0)
	const limit = consensus.MaxCostInFlight / 2
	s.require(entryCount >= limit-300 && entryCount < limit, fmt.Sprintf("room for timed inputs below %d entries, not %d", limit, entryCount))
	logSize, proposals := getStatus(s.nodes[0]).LogSize, recordMessages[*wire.Proposal](s, s.nodes[0])
	for range 8 {
		timed := &mempool.Forward{Mode: wire.ForwardTimed}
		for index := range 100 {
			timed.Inputs = append(timed.Inputs, makeInput(s.createAction(s.clients.engineers[index%engineerCount])))
		}
		s.send(s.nodes[1], timed, s.nodes[0])
		s.runFor(70 * time.Millisecond)
	}
	for _, proposal := range *proposals {
		entryCount = max(entryCount, proposal.message.Block.LogSize-logSize)
	}
	s.require(entryCount >= limit && entryCount < limit+300, fmt.Sprintf("at most one block beyond %d entries, not %d", limit, entryCount))
}

func TestLeaderOfSlowMembersHasLessInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.setCapacity(1000)
	for range 100 {
		s.submit(s.createAction(choose(s.simulation, s.clients.engineers...)), s.nodes[0])
	}
	s.runFor(2 * time.Second)
	_, entryCount := s.measureInFlight(1000, 0)
	s.require(entryCount > 0 && entryCount <= 126, fmt.Sprintf("what a quorum verifies in 125ms, not %d entries", entryCount))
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

// countPrepared has the Byzantine leader 0 propose a chain, and returns how many blocks have a prepare quorum after duration.
func (s scenario) countPrepared(blockCount, requestCount, paddingSize int, duration time.Duration) int {
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.runFor(50 * time.Millisecond)
	parent, layer := s.checker.getTip(), (*state.Layer)(nil)
	var votes []certificate.Statement
	for range blockCount {
		var proposal *wire.Proposal
		proposal, parent, layer = s.buildProposal(s.nodes[0], s.nodes[1], 0, parent, layer, s.createInputs(requestCount, paddingSize)...)
		s.send(s.nodes[0], proposal, s.nodes[1:]...)
		votes = append(votes, proposal.Vote.Statement)
	}
	s.runFor(duration)
	return len(filter(votes, s.checker.canAssembleQC))
}

// Each block has 900 KB, which members that the leader leaves out would have to fetch.
func TestMembersPaceALeaderThatServesOnePrincipal(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	count := s.countPrepared(6, 30, 30_000, 400*time.Millisecond)
	s.require(count == 3, fmt.Sprintf("votes for 3 blocks in 400ms, not %d", count))
}

func TestMembersAllowSuchALeaderHalfTheCostInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	s.requireCertificate(s.nodes, time.Second)
	s.runFor(50 * time.Millisecond)
	s.stallCommits()
	count := s.countPrepared(4, 800, 0, 600*time.Millisecond)
	s.require(count == 2, fmt.Sprintf("votes for 2 blocks, not %d", count))
}

// A seal would give a leader that is about to be replaced the time of another view.
func TestNewLeaderGetsNoVoteForARejoin(t *testing.T) {
	s := startWithDelay(t, localDelay, 1)
	s.adversary.rewrites = []rewrite{(*adversary).withholdProposals}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from.id == 0 && isMessageOfType[*wire.Proposal](from, to, message)
	})
	s.require(s.runUntil(2*time.Second, func() bool { return getStatus(s.nodes[2]).View == 1 }), "view 1")
	s.runFor(20 * time.Millisecond)
	rejoin := s.adversary.sign(s.nodes[1], certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})
	proposal, block, _ := s.buildProposal(s.nodes[1], s.nodes[2], 1, s.checker.getTip(), nil, state.NewRejoinInput(rejoin))
	s.send(s.nodes[1], proposal, excludeNodes(s.nodes, s.nodes[1])...)
	s.requireCertificate(s.nodes[2:], time.Second)
	s.require(block.Sealed && getStatus(s.nodes[2]).Epoch == 1, "no seal")
}

// Members vote for a rejoin from 2T of a leader's tenure, and its timer starts at 4T.
func TestNewLeaderProposesARejoinAfterThreeDeadlines(t *testing.T) {
	const lateTimeout = 250 * time.Millisecond
	s := startScenario(t, 7, 6)
	leader, isProposed := s.nodes[1], false
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		proposal, isProposal := message.(*wire.Proposal)
		isProposed = isProposed || isProposal && proposal.Block.Sealed
		return false
	})
	cutPower(s.nodes[:1])
	s.require(s.runUntil(2*time.Second, func() bool { return getStatus(leader).View == 1 }), "view 1")
	rejoin := s.adversary.sign(s.nodes[6], certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})
	s.send(s.nodes[6], &mempool.Forward{Inputs: []*state.Input{state.NewRejoinInput(rejoin)}}, leader)
	s.runFor(3*lateTimeout - lateTimeout/5)
	s.require(!isProposed, "no proposal of the rejoin before 3T")
	s.runFor(lateTimeout)
	s.require(isProposed && getStatus(s.nodes[2]).Epoch == 2, "a seal before 4T")
}

// Each of these blocks would lag behind a deferred commit QC, for the leader's deadline or for the cost in flight.
func TestCommitQCIsNotDeferredWhereItIsNeededSoon(t *testing.T) {
	for name, test := range map[string]struct {
		extraCount          int
		isTimed, isDeferred bool
	}{"small blocks": {isDeferred: true}, "a large block": {extraCount: 520}, "a timed input": {isTimed: true}} {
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
				deliver(s.nodes[0], member, &mempool.Forward{Mode: wire.ForwardTimedBroadcast, Inputs: s.createInputs(1, 0)})
			}
			var statements []certificate.Statement
			for _, inputs := range [][]*state.Input{nil, s.createInputs(20+test.extraCount, 0), nil} {
				var proposal *wire.Proposal
				proposal, parent, layer = s.buildProposal(s.nodes[0], s.nodes[1], 0, parent, layer, inputs...)
				s.send(s.nodes[0], proposal, s.nodes[1:]...)
				statements = append(statements, proposal.Vote.Statement)
			}
			s.runFor(5 * time.Millisecond)
			s.require(member.process.route.HasRelay, "a relay")
			votes := recordMessages[*wire.Votes](s, member)
			for _, statement := range statements[:2] {
				deliver(s.nodes[0], member, &wire.QC{QC: *s.adversary.collectVotes(statement)})
				s.runFor(2 * time.Millisecond)
			}
			last := (*votes)[len(*votes)-1].message
			s.require(last.Votes[len(last.Votes)-1].Height == statements[1].Height && last.DefersCommit == test.isDeferred, fmt.Sprintf("DefersCommit=%t", test.isDeferred))
		})
	}
}

func TestIdleLeaderStartsWithOneFullBlockInFlight(t *testing.T) {
	s := startWithDelay(t, localDelay)
	_, entryCount := s.measureInFlight(3000, 0)
	const maxTimedCount = engineerCount * 151 // timed inputs need no room, and each principal has a share of them
	s.require(entryCount >= state.MaxBlockCost && entryCount <= state.MaxBlockCost+maxTimedCount,
		fmt.Sprintf("one full block and the timed inputs in flight after an idle period, not %d entries", entryCount))
}

// Nobody times these inputs, so none may exceed the limit.
func TestIdleLeaderProposesOneFullBlockOfUntimedInputs(t *testing.T) {
	s := startWithDelay(t, localDelay)
	for _, sender := range s.clients.engineers {
		var inputs []*state.Input
		for range 1000 {
			inputs = append(inputs, makeInput(s.createAction(sender)))
		}
		for batch := range slices.Chunk(inputs, 200) {
			deliver(s.nodes[1], s.nodes[0], &mempool.Forward{Mode: wire.ForwardToLeader, Inputs: batch})
		}
	}
	_, entryCount := s.measureInFlight(0, 0)
	s.require(entryCount == state.MaxBlockCost, fmt.Sprintf("one full block in flight after an idle period, not %d entries", entryCount))
}
