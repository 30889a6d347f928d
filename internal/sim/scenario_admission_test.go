package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// startSettledScenario returns a council of four that no longer expects a backlog from its start.
func startSettledScenario(t *testing.T, byzantineIDs ...int) scenario {
	t.Helper()
	s := startScenario(t, 4, byzantineIDs...)
	s.measureLongestWait(s.nodes, 50*time.Millisecond, 4*time.Second)
	return s
}

func (s scenario) setCapacity(entriesPerSecond time.Duration) {
	for _, member := range s.nodes {
		member.entryDelay = time.Second / entriesPerSecond
	}
}

// startFlood takes a principal out of the ordinary load, and sends its requests until stop is called.
func (s scenario) startFlood(meanInterval time.Duration) (stop func()) {
	flooder, isStopped := s.clients.engineers[0], false
	s.clients.engineers = s.clients.engineers[1:]
	s.repeat(meanInterval, func() bool {
		s.submit(s.createAction(flooder), choose(s.simulation, s.nodes...))
		return !isStopped
	})
	return func() { isStopped = true }
}

// measureRate returns the entries a second that are committed during run.
func (s scenario) measureRate(run func()) float64 {
	before, start := getStatus(s.nodes[0]).LogSize, s.now
	run()
	return float64(getStatus(s.nodes[0]).LogSize-before) / (s.now - start).Seconds()
}

func TestFloodingPrincipalIsLimitedAndDelaysNobody(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t)
	s.setCapacity(7000)
	defer s.startFlood(100 * time.Microsecond)()
	s.runFor(500 * time.Millisecond)
	// These requests are sent once, so shedding one would fail the test.
	rate := s.measureRate(func() { s.requireLongestWait(s.nodes, 20*time.Millisecond, time.Second, 100*time.Millisecond) })
	s.require(rate > 2500 && rate < 4200, fmt.Sprintf("up to 4,000 entries/s of the 10,000 offered, not %.0f", rate))
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
}

func TestOnePrincipalCanUseSpareCapacity(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t)
	defer s.startFlood(100 * time.Microsecond)()
	s.runFor(time.Second)
	rate := s.measureRate(func() { s.requireLongestWait(s.nodes, 20*time.Millisecond, 500*time.Millisecond, 100*time.Millisecond) })
	s.require(rate > 9000, fmt.Sprintf("all of the 10,000 entries/s offered, not %.0f", rate))
}

func TestOverloadCausesNoViewChange(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t)
	s.setCapacity(4000)
	stop := s.offerLoad(time.Second/12_000, s.nodes)
	s.runFor(2 * time.Second)
	rate := s.measureRate(func() { s.runFor(2 * time.Second) })
	stop()
	s.require(s.clients.shedCount > 0 && rate > 2000, fmt.Sprintf("refusals and over half of the capacity, not %.0f entries/s", rate))
	s.runFor(2 * time.Second)
	s.require(getStatus(s.nodes[0]).View == 0 && getStatus(s.nodes[1]).UnorderedCount == 0, "no view change and no backlog")
	s.require(s.clients.longestWait < 3*time.Second, "admitted requests to wait less than 3s, not "+s.clients.longestWait.String())
}

// During the stall every member accumulates timed requests, and forwards them again and again.
func TestBacklogOfAStallDrainsUnderOneLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	defer s.offerLoad(2*time.Millisecond, s.nodes[:4])()
	heal := s.partition(s.nodes[4:])
	s.runFor(10 * time.Second)
	heal()
	s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[3]).UnorderedCount < 50 }), "the backlog to drain within 1s")
	s.requireLongestWait(s.nodes, 10*time.Millisecond, 2*time.Second, 200*time.Millisecond)
	s.require(s.clients.shedCount == 0 && getStatus(s.nodes[0]).View <= 1, "no refusal, and at most one view change")
}

// startPaddedScenario returns a council whose leader drops what honest members forward,
// and fills its blocks with the requests of a colluding principal.
func startPaddedScenario(t *testing.T, capacity time.Duration) scenario {
	s := startSettledScenario(t, 0)
	s.setCapacity(capacity)
	leader, colluder, forwarder := s.nodes[0], s.clients.engineers[0], s.nodes[3]
	s.clients.engineers = s.clients.engineers[1:]
	s.repeat(20*time.Millisecond, func() bool {
		var padding []*state.Input
		for range 100 {
			padding = append(padding, makeInput(s.createAction(colluder)))
		}
		deliver(forwarder, leader, makeForwards(padding)[0])
		return getStatus(leader).View == 0
	})
	s.runFor(time.Second)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to == leader && isMessageOfType[*wire.Forward](from, to, message)
	})
	return s
}

// Each of the two honest principals sends 250 requests a second, and its share is 133.
func TestLeaderThatPadsItsBlocksServesEachShareOrIsReplaced(t *testing.T) {
	t.Parallel()
	s := startPaddedScenario(t, 3000)
	firstIndex := len(s.clients.requests)
	defer s.offerLoad(2*time.Millisecond, s.nodes[1:])()
	s.runFor(6 * time.Second)
	for _, engineer := range s.clients.engineers {
		count := len(filter(s.clients.requests[firstIndex:], func(request *certificate.Request) bool {
			return request.Principal == engineer.name && s.isOrdered(request)
		}))
		s.require(count >= 6*133*9/10, fmt.Sprintf("the share of %s for 6s, not %d requests", engineer.name, count))
	}
}

func TestLeaderThatPadsItsBlocksDelaysNobodyForLong(t *testing.T) {
	t.Parallel()
	// Each of the two honest principals stays within its share, which is smaller on slow members.
	for name, test := range map[string]struct{ capacity, loadInterval time.Duration }{
		"to the principal's limit": {100_000, 2 * time.Millisecond}, "to the council's capacity": {3000, 8 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startPaddedScenario(t, test.capacity)
			defer s.offerLoad(test.loadInterval, s.nodes[1:])()
			s.requireLongestWait(s.nodes[1:], 20*time.Millisecond, 6*time.Second, time.Second)
		})
	}
}

func TestFloodingPeerIsPassedOverAsLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	leader, flooder := getStatus(s.nodes[0]).Leader, getStatus(s.nodes[0]).Successors[0]
	for _, member := range s.nodes {
		member.process.replica.ReportFlood(member.process.readClocks(), flooder)
	}
	s.nodes[leader].crash(memdisk.LoseUnsynced)
	s.requireCertificate(s.nodes[leader+1:], 2*time.Second)
	s.require(getStatus(s.nodes[6]).View == 2, "the view after the flooder's")
}

// The requests that wait for a lost leader were not passed over by its last block, however late that commits.
func TestLateCommitOfALostLeaderShedsNothing(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t)
	isVoted := false
	restoreVotes := s.dropMessages(func(_, _ *node, message wire.Message) bool {
		isCommitVote := carriesVote(message, certificate.KindCommit)
		isVoted = isVoted || isCommitVote
		return isCommitVote
	})
	s.dropMessages(func(from, to *node, message wire.Message) bool { // no view change ends the wait
		heartbeat, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat && heartbeat.TargetView > 0 || isVoted && to.id == 0 && isInputOfOrigin(from, to, message)
	})
	defer s.offerLoad(time.Millisecond, s.nodes[1:2])()
	s.runFor(300 * time.Millisecond)
	height := getStatus(s.nodes[1]).Height
	restoreVotes()
	s.runFor(150 * time.Millisecond)
	s.require(getStatus(s.nodes[1]).Height > height && s.clients.shedCount == 0, "a late commit and no refusal")
}
