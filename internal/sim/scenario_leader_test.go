package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// measureLongestWait submits a request every interval for duration, each to one
// of members without retries, and returns the longest time until one is certified.
func (s scenario) measureLongestWait(members []*node, interval, duration time.Duration) (longest time.Duration) {
	s.t.Helper()
	waitingCount := 0
	for end := s.now + duration; s.now < end && s.result.Violation == nil; s.runFor(interval) {
		request, submittedAt := s.createAction(choose(s.simulation, s.clients.engineers...)), s.now
		s.submit(request, choose(s.simulation, members...))
		waitingCount++
		s.repeat(10*time.Millisecond, func() bool {
			if longest = max(longest, s.now-submittedAt); s.isOrdered(request) {
				waitingCount--
			}
			return !s.isOrdered(request)
		})
	}
	s.require(s.runUntil(10*time.Second, func() bool { return waitingCount == 0 }), "every request to be certified")
	return longest
}

func (s scenario) requireLongestWait(members []*node, interval, duration, limit time.Duration) {
	s.t.Helper()
	longest := s.measureLongestWait(members, interval, duration)
	s.require(longest <= limit, fmt.Sprintf("a longest wait of %s, not %s", limit, longest))
}

func TestNoViewChangeWithIdleGapsAndBursts(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	for s.now < 10*time.Minute && s.result.Violation == nil {
		s.requireLongestWait(s.nodes, time.Millisecond, s.drawLogDuration(time.Millisecond, 100*time.Millisecond), 300*time.Millisecond)
		s.runFor(s.drawLogDuration(100*time.Millisecond, time.Minute))
	}
	s.require(getStatus(s.nodes[0]).View == 0, "no view change")
}

// A leader that delays its cuts by T or more is replaced. One that is a little faster may stay, within the bound for that.
func TestSlowLeaderIsReplacedOrWithinItsBound(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{150, 200, 220, 235, 250, 500, 2000} {
		s, delay := startScenario(t, 7, 0), convertToDuration(delayMs)
		s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
			if from.isByzantine && isMessageOfType[*wire.Cut](from, to, message) {
				return delay
			}
			return 0
		}})
		longest, limit := s.measureLongestWait(s.nodes[1:], 20*time.Millisecond, 2*time.Second), oneLeaderBound
		if getStatus(s.nodes[1]).Leader == 0 {
			s.require(delay < 250*time.Millisecond, "a new leader after a delay of "+delay.String())
			limit = unreplacedBound
		}
		s.require(longest <= limit, fmt.Sprintf("a longest wait of %s for a delay of %s, not %s", limit, delay, longest))
	}
}

// The leader drops inline requests, so each one needs a batch.
func TestLeaderThatOrdersOnlyBatches(t *testing.T) {
	t.Parallel()
	for name, censoredCount := range map[string]int{"of all members": 6, "of one member": 1} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 7, 0)
			censored := s.nodes[1 : 1+censoredCount]
			s.dropMessages(func(from, to *node, message wire.Message) bool {
				return to.isByzantine && slices.Contains(censored, from) && isMessageOfType[*wire.Forward](from, to, message)
			})
			s.requireLongestWait(censored, 5*time.Millisecond, 3*time.Second, 1500*time.Millisecond)
		})
	}
}

func TestBadLeadersAreReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rewrite      rewrite
		byzantineIDs []int
		timeout      time.Duration
	}{
		"ten mute leaders": {(*adversary).withholdCuts, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 5 * time.Second},
		"censoring leader": {(*adversary).censorRequests, []int{0}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 31, test.byzantineIDs...)
			s.adversary.rewrites = []rewrite{test.rewrite}
			s.requireCertificate(s.nodes[10:], test.timeout)
		})
	}
}

// The clients' reconnections congest every link just after the leader is lost.
func TestCongestedNetworkCausesNoFurtherViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	defer s.offerLoad(10*time.Millisecond, s.nodes[1:])()
	var congestedUntil time.Duration
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if congestedUntil == 0 && isMessageOfType[*wire.NewView](from, to, message) {
			congestedUntil = s.now + 2*time.Second
		}
		return max(congestedUntil-s.now, 0)
	}})
	cutPower(s.nodes[:1])
	s.runFor(time.Second)
	s.requireCertificate(s.nodes[1:], 2*time.Second)
	s.runFor(time.Second)
	s.require(getStatus(s.nodes[2]).View == 1, "one view change")
}

// A mute leader gives the members no votes from which to measure their delay again.
func TestTimeoutsShrinkUnderAMuteLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0, 1)
	setFsyncDelay := func(delay time.Duration) {
		for _, member := range s.nodes {
			member.fsyncDelay = delay
		}
	}
	for delay := 30 * time.Millisecond; delay <= 240*time.Millisecond; delay *= 2 {
		setFsyncDelay(delay)
		s.measureLongestWait(s.nodes, 100*time.Millisecond, 2*time.Second)
	}
	s.require(getStatus(s.nodes[2]).View == 0, "slow disks to cause no view change")
	setFsyncDelay(time.Millisecond)
	s.adversary.rewrites = []rewrite{(*adversary).withholdCuts}
	s.requireCertificate(s.nodes[2:], 2500*time.Millisecond)
}

// The blocks in flight when an outage starts are too old for a vote when it ends.
func TestExpiredProposalsAreAbandonedAtOnce(t *testing.T) {
	t.Parallel()
	for name, startOutage := range map[string]func(scenario) (end func()){
		"partition": func(s scenario) func() { return s.partition(s.nodes[4:]) },
		"power loss": func(s scenario) func() {
			s.partition(s.nodes[4:])
			s.runFor(50 * time.Millisecond)
			cutPower(s.nodes)
			s.network.rules = nil
			return func() { restorePower(s.nodes) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 7)
			defer s.offerLoad(5*time.Millisecond, s.nodes[:4])()
			s.runFor(100 * time.Millisecond)
			endOutage := startOutage(s)
			s.runFor(5 * time.Second)
			endOutage()
			s.requireVoting(s.nodes, time.Second)
			s.requireCertificate(s.nodes, 350*time.Millisecond)
		})
	}
}

// The former leader signs expired cuts for its own view and for that of its successor.
func TestFormerLeaderCannotSupplyCuts(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 0)
	s.adversary.rewrites = []rewrite{(*adversary).withholdCuts}
	s.requireCertificate(s.nodes[1:], 2*time.Second)
	s.runFor(100 * time.Millisecond)
	tip := s.checker.getTip()
	for view := range uint64(2) {
		s.send(s.nodes[0], s.adversary.signCut(s.nodes[0], makeChildCut(view, tip, 0)), s.nodes...)
	}
	s.runFor(time.Second)
	s.require(getStatus(s.nodes[2]).View == 1, "the successor to stay")
}

// The last blocks of a silent leader can commit long after its last heartbeat.
func TestLateCommitDoesNotHideSilentLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	s.runFor(200 * time.Millisecond)
	height := getStatus(s.nodes[1]).Height
	isVoted := false
	restoreVotes := s.dropMessages(func(_, _ *node, message wire.Message) bool {
		isCommitVote := carriesVote(message, certificate.KindCommit)
		isVoted = isVoted || isCommitVote
		return isCommitVote
	})
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes[0])
	for !isVoted {
		s.runFor(time.Millisecond)
	}
	s.partition(s.nodes[:1])
	s.runFor(400 * time.Millisecond)
	restoreVotes()
	s.runFor(150 * time.Millisecond)
	s.require(getStatus(s.nodes[1]).Height > height && getStatus(s.nodes[1]).View == 0, "a late commit in the leader's view")
	s.requireCertificate(s.nodes[1:], 300*time.Millisecond)
}
