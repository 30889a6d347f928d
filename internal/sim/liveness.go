package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wal"
)

const (
	// warmUpDuration lets the members finish their start-up before the load and the attack begin.
	warmUpDuration = 2500 * time.Millisecond
	// A run outlasts its strategy's duration by at most maxExtension, while a request
	// has waited for settledWait or a leader may prove to be never replaced.
	maxExtension = 25 * time.Second
	settledWait  = 300 * time.Millisecond
	// maxStoredSize ends a run before the members' simulated disks exhaust the memory.
	maxStoredSize = 768 << 20
	// restartTimeout is how long a restarted member may take to connect and catch up.
	restartTimeout = 500 * time.Millisecond
	// fenceStallDuration is T, less the delay by which two members can differ in their last commit.
	fenceStallDuration = 200 * time.Millisecond
	// leaderPollInterval is shorter than any view that fails.
	leaderPollInterval = 4 * time.Millisecond
)

// nationalRoundTrips are those of examples/national-wan.json, in milliseconds.
var nationalRoundTrips = [maxSiteCount][maxSiteCount]time.Duration{
	{0, 8, 14, 22, 32}, {8, 0, 12, 18, 36}, {14, 12, 0, 16, 26}, {22, 18, 16, 0, 40}, {32, 36, 26, 40, 0},
}

// countSites gives a small council fewer sites, so that it has relays.
func countSites(memberCount int) int { return min(memberCount/2, maxSiteCount) }

// useNationalDelays installs the national WAN. Fewer than five sites are the first and the most distant ones.
func (n *network) useNationalDelays() {
	sites := slices.Delete([]int{0, 1, 2, 3, 4}, 1, 1+maxSiteCount-n.siteCount)
	for a, first := range sites {
		for b, second := range sites {
			n.siteDelays[a][b] = max(nationalRoundTrips[first][second]*time.Millisecond/2, 250*time.Microsecond)
		}
	}
}

// livenessRun is a council on a healthy network, under honest load and one strategy's attack.
type livenessRun struct {
	*simulation
	strategy          *Strategy
	honest, byzantine []*node
	startedAt         time.Duration

	// reference is an honest member that is never restarted. status is its last one.
	reference     *node
	status        replica.Status
	viewStartedAt time.Duration
	// tenures holds the leaders so far.
	tenures []tenure
	// From outageFrom to outageUntil fewer than a quorum of honest members are connected.
	outageFrom, outageUntil time.Duration
	restarted               *node
	// fencedView is the last view in which restarted had a fence, and fencedUntil the last time.
	fencedView  certificate.Rank
	fencedUntil time.Duration
	// committedAt is when the height in status last changed.
	committedAt time.Duration
	// viewAfterOutage is the highest view of an honest member at outageUntil.
	viewAfterOutage certificate.Rank

	load     honestLoad
	stress   *stressRun
	attacker attacker
	outcome  Outcome
}

type tenure struct {
	leader    *node
	startedAt time.Duration
}

// Trace selects what a liveness run prints. The zero value prints nothing.
type Trace struct {
	Output      io.Writer
	HasMessages bool
}

func newLivenessRun(strategy *Strategy, trace Trace) *livenessRun {
	return &livenessRun{
		simulation: allocateSimulation(Config{Seed: strategy.Seed, MemberCount: strategy.MemberCount, Trace: trace.Output, TraceMessages: trace.HasMessages}),
		strategy:   strategy, outcome: Outcome{Scores: make(map[Class]Score)},
	}
}

// RunStrategy simulates strategy, which must be valid. A run that ctx ends has the scores so far.
func RunStrategy(ctx context.Context, strategy *Strategy, trace Trace) *Outcome {
	r := newLivenessRun(strategy, trace)
	r.recoverPanic(func() {
		r.startCouncil()
		r.startAttack()
		for r.result.Violation == nil && ctx.Err() == nil && !r.isFinished() {
			r.runFor(100 * time.Millisecond)
			r.traceProgress()
		}
		r.addFinalScores()
	})
	if violation := r.result.Violation; violation != nil {
		r.outcome.addScore(ClassSafety, Score{Ratio: haltRatio, Detail: violation.Error()})
	}
	r.outcome.SimulatedSeconds, r.outcome.Digest = (r.now - r.startedAt).Seconds(), r.result.Digest
	r.outcome.RequestCount, r.outcome.LeaderCount = len(r.load.calls), len(r.tenures)
	r.outcome.work = int(r.eventCount) + r.verifiedCount/4 + r.checker.proposedSize*len(r.nodes)/64
	return new(r.outcome) // a pointer into r would keep the whole simulation alive
}

// addFinalScores adds the scores that are known only at the end of a run.
func (r *livenessRun) addFinalScores() {
	if r.stress != nil {
		r.outcome.addScore(ClassStability, r.stress.scoreRecovery())
		r.outcome.addScore(ClassUrgent, r.stress.scoreUrgentCalls())
		return
	}
	r.scoreWaitingCalls()
	r.scoreLastTenure()
}

func (r *livenessRun) startCouncil() {
	s, strategy := r.simulation, r.strategy
	s.layout, s.walOptions = segment.Layout{FrameBits: 8, SegmentBits: 20}, wal.Options{FileSize: 1 << 20}
	s.network.siteCount, s.network.links = countSites(strategy.MemberCount), &links{megabits: strategy.LinkMegabits}
	s.network.useNationalDelays()
	s.isLivenessRun, s.config.hasResponder = true, strategy.Stress != nil && strategy.Stress.UrgentRate > 0
	for site := 0; strategy.HasLeaderOrder && site < s.network.siteCount; site++ {
		s.config.LeaderOrder = append(s.config.LeaderOrder, formatSite(site))
	}
	s.createCouncil(honestPrincipalCount, colluderCount, 10*time.Minute)
	s.checker.initialize(s)
	if strategy.Stress != nil {
		s.createHosts(strategy.Stress.CPUPercent)
	}
	s.trustsSignatures = !slices.ContainsFunc(strategy.Tactics, func(t Tactic) bool { return actions[t.Action].altersSignatures })
	if getIndex, found := placements[strategy.Byzantine]; found {
		for i := range s.memberships[0].FaultLimit() {
			r.byzantine = append(r.byzantine, s.nodes[getIndex(i, s.memberships[0].FaultLimit(), len(s.nodes))])
		}
	}
	s.makeByzantineNodes(r.byzantine, false)
	r.honest = filter(s.nodes, (*node).isHonest)
	r.reference = r.honest[0]
	s.startAll()
	s.runFor(warmUpDuration)
}

func (r *livenessRun) startAttack() {
	r.startedAt = r.now
	r.pollLeader()
	r.startLoad()
	r.startTactics()
	if restart := r.strategy.Restart; restart != nil {
		r.scheduleAfter(convertToDuration(restart.StartMs), func() { r.restartMember(restart) })
	}
}

func (r *livenessRun) restartMember(restart *Restart) {
	members := r.selectMembers(restart.Member, r.honest)
	if len(members) == 0 {
		return
	}
	if members[0] == r.reference {
		r.reference = r.honest[1]
	}
	r.restarted = members[0]
	members[0].crash(memdisk.LoseUnsynced)
	r.scheduleAfter(convertToDuration(restart.DowntimeMs), members[0].start)
	r.outageFrom = r.now
	r.extendOutage(convertToDuration(restart.DowntimeMs))
	// A member that needs bulk catch-up is back only after that.
	r.observeBulkSync = func(member *node) {
		if member == r.restarted {
			r.observeBulkSync = nil
			r.extendOutage(maxBulkSyncDuration)
		}
	}
}

// extendOutage ends the outage restartTimeout after duration.
func (r *livenessRun) extendOutage(duration time.Duration) {
	r.outageUntil = max(r.outageUntil, r.now+duration+restartTimeout)
	r.scheduleAt(r.outageUntil, func() {
		for _, member := range r.honest {
			if view := getView(member.process.replica.Status()); view.Compare(r.viewAfterOutage) > 0 {
				r.viewAfterOutage = view
			}
		}
	})
}

func (r *livenessRun) getLeader() *node { return r.tenures[len(r.tenures)-1].leader }

func getView(status replica.Status) certificate.Rank {
	return certificate.Rank{Epoch: status.Epoch, View: status.View}
}

// isLeaderCorrect reports that the leader of view is honest and has not crashed during
// its tenure, and that no honest member has left that view during an outage.
func (r *livenessRun) isLeaderCorrect(view certificate.Rank) bool {
	last := r.tenures[len(r.tenures)-1]
	return last.leader.isHonest() && r.now > r.outageUntil && (last.leader != r.restarted || last.startedAt > r.outageUntil) &&
		view.Compare(r.viewAfterOutage) >= 0
}

// isBlockedByFence reports that the honest members are no quorum in view without the restarted one, and that
// its fence has outlasted the last commit there by fenceStallDuration or a waiting call by twice that, so the Byzantine members hold back their votes.
func (r *livenessRun) isBlockedByFence(view certificate.Rank) bool {
	oldest := r.load.findOldestWaiting()
	isDelayed := oldest != nil && r.fencedUntil-oldest.sentAt >= 2*fenceStallDuration
	isFenced := view == r.fencedView && (r.fencedUntil-r.committedAt >= fenceStallDuration || isDelayed)
	return isFenced && len(r.honest)-1 < r.getMembership().QuorumSize()
}

func (r *livenessRun) recordFence() {
	if r.restarted == nil || r.restarted.process == nil {
		return
	}
	if status := r.restarted.process.replica.Status(); status.Fence != 0 && getView(status) == getView(r.status) {
		r.fencedView, r.fencedUntil = getView(status), r.now
	}
}

// isHandover reports that the last leader, which was not at the best site, has left after a tenure too long for a failed view.
func (r *livenessRun) isHandover() bool {
	last := r.tenures[len(r.tenures)-1]
	return r.strategy.HasLeaderOrder && last.leader.site > 0 && r.now-last.startedAt > oneLeaderBound
}

// pollLeader follows the reference member's view for the rest of the run.
func (r *livenessRun) pollLeader() {
	r.scheduleAfter(leaderPollInterval, r.pollLeader)
	if r.reference.process == nil {
		return
	}
	r.recordFence()
	previous := r.status
	r.status = r.reference.process.replica.Status()
	if r.status.Epoch == previous.Epoch && r.status.View == previous.View {
		if r.status.Height != previous.Height {
			r.committedAt = r.now
		}
		return
	}
	r.viewStartedAt = r.now
	if r.status.Epoch == previous.Epoch && r.status.View > previous.View && r.isLeaderCorrect(getView(previous)) && !r.isHandover() && !r.isBlockedByFence(getView(previous)) {
		r.outcome.addScore(r.classifyCorrectLeader(), Score{Ratio: replacementRatio, Detail: fmt.Sprintf(
			"the correct leader %s of view %d was replaced at %s", r.getLeader(), previous.View, roundDuration(r.now-r.startedAt))})
	}
	if leader := r.findNode(r.status.Leader); len(r.tenures) == 0 || leader != r.getLeader() {
		r.tenures = append(r.tenures, tenure{leader, r.now})
	}
}

// traceProgress prints each member's committed height, and the size of its pool after a slash.
func (r *livenessRun) traceProgress() {
	if r.config.Trace == nil {
		return
	}
	line := fmt.Sprintf("%d calls wait; heights", len(r.load.waiting))
	for _, member := range r.nodes {
		if member.process != nil {
			status := member.process.replica.Status()
			line += fmt.Sprintf(" %s=%d/%d", member, status.Height, status.UnorderedCount)
		}
	}
	r.tracef("%s", line)
}

// isFinished reports that running longer would add nothing to the scores.
func (r *livenessRun) isFinished() bool {
	overrun := r.now - r.startedAt - convertToDuration(r.strategy.DurationMs)
	if r.outcome.GetWorstRatio() >= haltRatio || overrun >= maxExtension {
		return true
	}
	r.outcome.IsTruncated = r.checker.proposedSize*len(r.nodes) > maxStoredSize
	if r.outcome.IsTruncated {
		return true
	}
	if r.stress != nil {
		return r.outcome.GetWorstRatio() > 1 || r.now >= r.stress.getEndTime()
	}
	if oldest := r.load.findOldestWaiting(); oldest != nil && r.now-oldest.sentAt > settledWait {
		_, score := r.scoreWait(oldest)
		return score.Ratio >= haltRatio
	}
	if overrun < 0 {
		return false
	}
	score, isProven := r.measureLastTenure()
	return score.Ratio <= 1 || isProven
}
