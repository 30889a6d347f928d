package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// loadedHostPercent gives a follower at 2,000 requests a second about the CPU time that it needs with their redemptions.
const loadedHostPercent = 400

// slowHostScenarios slow down the hosts of a run. journal/slow-origins.md has results.
var slowHostScenarios = map[string]func(*livenessRun){
	"steady":      func(*livenessRun) {},
	"capped":      func(r *livenessRun) { r.capFollowers(3, 1000) },
	"overwhelmed": func(r *livenessRun) { r.capFollowers(3, 3000) },
	"paused":      func(r *livenessRun) { r.pauseFollowers(5, 0.5, 20*time.Millisecond) },
	"slow-council": func(r *livenessRun) {
		for _, member := range r.nodes {
			r.pauseRepeatedly(member, 0.4, 10*time.Millisecond)
		}
	},
	"noisy": func(r *livenessRun) {
		r.pauseFollowers(5, 0.5, 20*time.Millisecond)
		for _, member := range r.nodes {
			r.pauseRepeatedly(member, 0.15, 5*time.Millisecond)
		}
	},
}

// listSlowFollowers returns the last count members, which are at different sites and neither leaders nor relays.
func (r *livenessRun) listSlowFollowers(count int) (followers []*node) {
	for _, member := range slices.Backward(r.nodes) {
		if len(followers) < count && !slices.ContainsFunc(followers, func(other *node) bool { return other.site == member.site }) {
			followers = append(followers, member)
		}
	}
	return followers
}

// capFollowers leaves count followers one core, whose CPU times are scaled by cpuPercent.
func (r *livenessRun) capFollowers(count, cpuPercent int) {
	for _, member := range r.listSlowFollowers(count) {
		member.host = r.newHost(1, cpuPercent)
	}
}

func (r *livenessRun) pauseFollowers(count int, pausedFraction float64, meanPause time.Duration) {
	for _, member := range r.listSlowFollowers(count) {
		r.pauseRepeatedly(member, pausedFraction, meanPause)
	}
}

// pauseRepeatedly withholds pausedFraction of the time from member, as the other tenants of a host do.
func (r *livenessRun) pauseRepeatedly(member *node, pausedFraction float64, meanPause time.Duration) {
	pause := time.Duration(r.random.ExpFloat64() * float64(meanPause))
	if !member.process.isPaused {
		member.process.pauseFor(pause)
	}
	gap := time.Duration(r.random.ExpFloat64() * float64(meanPause) * (1 - pausedFraction) / pausedFraction)
	r.scheduleAfter(pause+gap, func() { r.pauseRepeatedly(member, pausedFraction, meanPause) })
}

// runSlowHosts runs the load of light clients for duration after slowDown, and until its calls have ended.
func runSlowHosts(memberCount int, seed uint64, duration time.Duration, slowDown func(*livenessRun)) *livenessRun {
	r := newLivenessRun(&Strategy{
		Seed: seed, MemberCount: memberCount, RequestRate: 2000, IsLoadSkewed: true, LightClients: true, LinkMegabits: 1000, DurationMs: int(duration.Milliseconds()),
		Stress: &Stress{CPUPercent: loadedHostPercent, MemberCores: 4, TimeoutMs: 10_000},
	}, Trace{})
	if *isStressTraced {
		r.config.Trace = os.Stdout
	}
	r.startCouncil()
	r.startAttack()
	slowDown(r)
	r.runFor(duration + 500*time.Millisecond)
	return r
}

// listCallsByWait returns the calls of the load from startOffset on, the shortest wait first.
func (r *livenessRun) listCallsByWait(startOffset time.Duration) []*call {
	calls := filter(r.load.calls, func(sent *call) bool {
		return sent.sentAt >= r.startedAt+startOffset && sent.sentAt < r.stress.loadEndsAt
	})
	slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(r.measureWait(a), r.measureWait(b)) })
	return calls
}

// measureWorstSiteWait returns the highest percentile of any site's waits. calls is in their order.
func (r *livenessRun) measureWorstSiteWait(calls []*call, percentile int) (worst time.Duration) {
	for site := range r.network.siteCount {
		local := filter(calls, func(sent *call) bool { return sent.client.site == site })
		worst = max(worst, r.measureWait(local[(len(local)-1)*percentile/100]))
	}
	return worst
}

func isRemoteCall(sent *call) bool {
	return sent.firstMember != nil && sent.firstMember.site != sent.client.site
}

// BenchmarkSlowHosts reports simulated figures, for the whole load and for its second half.
func BenchmarkSlowHosts(b *testing.B) {
	const duration = 10 * time.Second
	for _, name := range listKeys(slowHostScenarios) {
		b.Run(name, func(b *testing.B) {
			r := runSlowHosts(cmp.Or(*stressMemberCount, 31), *stressSeed, duration, slowHostScenarios[name])
			calls := r.listCallsByWait(0)
			for permille := 985; permille < 1000; permille++ {
				sent := calls[len(calls)*permille/1000]
				fmt.Printf("at %s from site %d to %s at site %d: %s\n", roundDuration(sent.sentAt-r.startedAt), sent.client.site, sent.firstMember, sent.firstMember.site, sent.describeStages())
			}
			var maxLag uint64
			for _, member := range r.nodes {
				maxLag = max(maxLag, r.load.committedHeight-member.process.store.Tip().Header.Height)
			}
			b.ReportMetric(float64(r.measureWorstSiteWait(calls, 50).Milliseconds()), "p50-ms")
			b.ReportMetric(float64(r.measureWorstSiteWait(calls, 99).Milliseconds()), "p99-ms")
			b.ReportMetric(float64(r.measureWorstSiteWait(r.listCallsByWait(duration/2), 99).Milliseconds()), "late-p99-ms")
			b.ReportMetric(float64(r.measureWait(calls[len(calls)-1]).Milliseconds()), "p100-ms")
			b.ReportMetric(100*float64(len(filter(calls, isRemoteCall)))/float64(len(calls)), "%remote")
			b.ReportMetric(float64(r.load.submissionCount)/float64(len(r.load.calls)), "submissions/call")
			b.ReportMetric(float64(r.load.queryCount)/float64(len(r.load.calls)), "queries/call")
			b.ReportMetric(float64(maxLag), "blocks-behind")
			b.ReportMetric(float64(r.result.Coverage[CounterBulkSync]), "catch-ups")
			b.ReportMetric(float64(r.status.View), "view-changes")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// A client makes five calls in this run, so it cannot learn from its own.
func TestCallsAvoidMembersThatAreSlowerThanMost(t *testing.T) {
	const slowCount = 3
	t.Parallel()
	r := runSlowHosts(31, *stressSeed, 2500*time.Millisecond, func(r *livenessRun) { r.pauseFollowers(slowCount, 0.5, 30*time.Millisecond) })
	slow := r.listSlowFollowers(slowCount)
	for _, member := range r.nodes {
		require.Equal(t, member.String()+" reports a lag", r.getPort(member.process).lag.GetLag() > 0, slices.Contains(slow, member))
	}
	calls := r.listCallsByWait(1500 * time.Millisecond)
	if count := len(filter(calls, func(sent *call) bool { return slices.Contains(slow, sent.firstMember) })); count > len(calls)/500 {
		t.Errorf("%d of %d calls went first to a slow member, expected at most 0.2%%", count, len(calls))
	}
}

// Its peers serve every block in time, so no fetch ever times out.
func TestMemberThatItsPeersOutrunCatchesUpInBulk(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	slow := s.nodes[3]
	slow.entryDelay = 200 * time.Millisecond
	s.dropMessages(func(_, to *node, message wire.Message) bool {
		_, isCut := message.(*wire.Cut)
		return to == slow && isCut
	})
	// An administrator's review takes a fetched block to the verifier.
	s.repeat(10*time.Millisecond, func() bool {
		review := &certificate.Request{Kind: certificate.RequestReview, Target: s.createAction(s.clients.engineers[0]).AsTarget()}
		s.submit(s.signRequest(review, s.clients.reviewer), s.nodes[0])
		return true
	})
	isBehind := func() bool { return s.checker.getTip().Height > getStatus(slow).Height+consensus.HistoryWindow*5/4 }
	s.runUntil(time.Minute, func() bool { return isBehind() || s.result.Coverage[CounterBulkSync] > 0 })
	s.require(s.checker.getTip().Height > consensus.HistoryWindow, "fetching to continue within HistoryWindow")
	s.require(s.result.Coverage[CounterBulkSync] == 1, "bulk catch-up beyond HistoryWindow")
}
