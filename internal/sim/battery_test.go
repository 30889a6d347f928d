package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// makeBatteryStrategy has the machines of a cluster run: 2 cores for each of 31 members, and 4 for the clients of each site.
func makeBatteryStrategy(durationMs int, edits ...func(*Strategy)) *Strategy {
	strategy := &Strategy{
		MemberCount: 31, RequestRate: 2000, IsLoadSkewed: true, LinkMegabits: 1000, DurationMs: durationMs,
		Stress: &Stress{CPUPercent: fastHostPercent, MemberCores: 2, ClientCores: 4, TimeoutMs: 10_000},
	}
	for _, edit := range edits {
		edit(strategy)
	}
	return strategy
}

func setPeakRates(rates ...int) func(*Strategy) {
	return func(s *Strategy) { s.Stress.PeakRates, s.Stress.TimeoutMs = rates, 5000 }
}

func setClientCores(count int) func(*Strategy) {
	return func(s *Strategy) { s.Stress.ClientCores = count }
}

func addAttack(placement string, tactics ...Tactic) func(*Strategy) {
	return func(s *Strategy) { s.Byzantine, s.Tactics = placement, append(s.Tactics, tactics...) }
}

// setIncidentLoad has hosts on which an honest request waits about as long beside floods as on the machines of a cluster run.
func setIncidentLoad(s *Strategy) {
	s.RequestRate, s.DeviceRate, s.Stress.CPUPercent, s.Stress.MemberCores, s.Stress.ClientCores = incidentRequestRate, incidentDeviceRate, 400, 4, 0
}

func withholdCalls(s *Strategy) { s.ByzantineAPI = apiWithhold }
func refuseCalls(s *Strategy)   { s.ByzantineAPI = apiRefuse }
func serveClients(s *Strategy)  { s.ByzantineAPI = apiServe }
func addColluders(s *Strategy)  { s.Tactics = append(s.Tactics, makeFlood(3000, 0, 3)...) }

var (
	muteLeaders = addAttack("first", Tactic{Action: "withhold", Messages: []string{"Cut"}, When: whenByzantineLeader})
	// The censored principal is the busiest.
	censoringLeader  = addAttack("even", Tactic{Action: actionCensor, Count: 1, StartMs: 1000})
	censoringLeaders = addAttack("first", Tactic{Action: actionCensor, Count: 1})
	slowLeader       = addAttack("even", Tactic{Action: "delay", Messages: []string{"Cut"}, DelayMs: 100, From: "leader"})
	slowRelays       = addAttack("odd", Tactic{Action: "delay", Messages: []string{"PrepareQC", "CommitQC", "Votes"}, DelayMs: 60})
	memberFlood      = addAttack("odd", Tactic{Action: "flood", Variant: variantForged, IntervalMs: 10, Count: 200})
)

// frozenSiteScenario pauses the leader's site for good.
const frozenSiteScenario = "leader-site-frozen"

// batteryStrategies follow the scenarios of the same names on real machines. journal/attacks-on-the-request-path.md has results.
var batteryStrategies = map[string]*Strategy{
	"steady":                     makeBatteryStrategy(2000),
	"steps":                      makeBatteryStrategy(4500, setPeakRates(15_000, 18_000, 22_000)),
	"overload":                   makeBatteryStrategy(4000, setPeakRates(30_000)),
	"overload-2-cores":           makeBatteryStrategy(4000, setPeakRates(30_000), setClientCores(2)),
	frozenSiteScenario:           makeBatteryStrategy(2500),
	frozenSiteScenario + "-peak": makeBatteryStrategy(2500, setPeakRates(8000)),
	"censor":                     makeBatteryStrategy(4000, censoringLeader, serveClients),
	"censor-colluders":           makeBatteryStrategy(4000, censoringLeader, serveClients, addColluders),
	"ten-censors":                makeBatteryStrategy(6000, censoringLeaders, serveClients),
	"ten-mute":                   makeBatteryStrategy(6000, muteLeaders, serveClients),
	"withhold-slow":              makeBatteryStrategy(4000, slowLeader, withholdCalls),
	"withhold-slow-colluders":    makeBatteryStrategy(4000, slowLeader, withholdCalls, addColluders),
	// With its redemptions, an incident exceeds the load for which waits are bounded.
	"withhold-colluders-6000": makeBatteryStrategy(4000, setPeakRates(6000), addAttack("odd", complaints), withholdCalls, addColluders),
	"incident-withhold":       makeBatteryStrategy(4000, setIncidentLoad, slowLeader, withholdCalls, addColluders),
	"incident-refuse":         makeBatteryStrategy(4000, setIncidentLoad, slowLeader, refuseCalls, addColluders),
	"relays-slow":             makeBatteryStrategy(4000, slowRelays, serveClients),
	"relays-flood":            makeBatteryStrategy(4000, memberFlood, serveClients),
	"relays":                  makeBatteryStrategy(4000, slowRelays, memberFlood, serveClients),
	"relays-colluders":        makeBatteryStrategy(4000, slowRelays, memberFlood, serveClients, addColluders),
}

// BenchmarkBattery runs each scenario with gateways and with light clients. It reports
// simulated figures, and prints the counters of each half second and the stages of the slowest calls.
func BenchmarkBattery(b *testing.B) {
	for _, name := range listKeys(batteryStrategies) {
		for _, clients := range []string{"gateways", "light"} {
			b.Run(name+"/"+clients, func(b *testing.B) {
				strategy := batteryStrategies[name].clone()
				strategy.Seed, strategy.MemberCount, strategy.LightClients = *stressSeed, cmp.Or(*stressMemberCount, strategy.MemberCount), clients == "light"
				r := newLivenessRun(strategy, Trace{})
				if *isStressTraced {
					r.config.Trace = os.Stdout
				}
				r.startCouncil()
				r.startAttack()
				if strings.HasPrefix(name, frozenSiteScenario) {
					r.scheduleAfter(time.Second, r.freezeLeadersSite)
				}
				printCounters(r)
				reportCalls(b, r)
			})
		}
	}
}

func (r *livenessRun) freezeLeadersSite() {
	for _, member := range r.nodes {
		if member.site == r.getLeader().site {
			member.process.pauseFor(time.Hour)
		} else {
			r.reference = member
		}
	}
}

func reportCalls(b *testing.B, r *livenessRun) {
	calls := filter(r.load.calls, func(sent *call) bool { return sent.sentAt >= r.startedAt && sent.sentAt < r.stress.loadEndsAt })
	slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(r.measureWait(a), r.measureWait(b)) })
	for _, percentile := range []int{50, 90, 99, 100} {
		sent := calls[(len(calls)-1)*percentile/100]
		fmt.Printf("p%d, sent by %s at %s: %s\n", percentile, sent.input.Principal(), roundDuration(sent.sentAt-r.startedAt), sent.describeStages())
		b.ReportMetric(float64(min(r.measureWait(sent), r.stress.getCallTimeout()).Milliseconds()), fmt.Sprintf("p%d-ms", percentile))
	}
	answeredCount := len(filter(r.load.calls, func(sent *call) bool { return sent.answeredAt >= r.startedAt && sent.answeredAt < r.stress.loadEndsAt }))
	b.ReportMetric(float64(answeredCount)/convertToDuration(r.strategy.DurationMs).Seconds(), "certificates/s")
	b.ReportMetric(100*float64(len(filter(calls, func(sent *call) bool { return sent.answeredAt == 0 })))/float64(len(calls)), "%failed")
	b.ReportMetric(float64(r.load.submissionCount)/float64(len(r.load.calls)), "submissions/call")
	b.ReportMetric(float64(r.status.View), "view-changes")
	b.ReportMetric(0, "ns/op")
}

// printCounters runs until every call of the load has ended. The counters are for one interval, and a host's backlog is the wait for a core.
func printCounters(r *livenessRun) {
	const interval = 500 * time.Millisecond
	isOpen := func(sent *call) bool {
		return sent.sentAt < r.stress.loadEndsAt && sent.answeredAt == 0 && r.now < sent.sentAt+r.stress.getCallTimeout()
	}
	for r.result.Violation == nil && (r.now < r.stress.loadEndsAt || slices.ContainsFunc(r.load.calls, isOpen)) {
		before, startedAt := r.load, r.now
		r.runFor(interval)
		var committedCount, answeredCount int
		for _, sent := range r.load.calls {
			if sent.committedAt > startedAt {
				committedCount++
			}
			if sent.answeredAt > startedAt {
				answeredCount++
			}
		}
		var followerBacklog time.Duration
		for _, member := range r.honest {
			if member != r.getLeader() {
				followerBacklog = max(followerBacklog, measureBacklog(member.host))
			}
		}
		fmt.Printf("%4.1fs view=%d calls=%d submissions=%d refusals=%d blocks=%d committed=%d answered=%d ticks=%d queries=%d client_qcs=%d leader_pool=%d backlog: leader=%s follower=%s clients=%s\n",
			(r.now - r.startedAt).Seconds(), r.status.View, len(r.load.calls)-len(before.calls), r.load.submissionCount-before.submissionCount,
			r.load.refusalCount-before.refusalCount, r.load.committedHeight-before.committedHeight, committedCount, answeredCount,
			r.load.tickCount-before.tickCount, r.load.queryCount-before.queryCount, r.load.verifiedQCCount-before.verifiedQCCount,
			r.getLeader().process.replica.Status().UnorderedCount, measureBacklog(r.getLeader().host), followerBacklog, measureBacklog(r.stress.clientHosts[0]))
	}
}

func measureBacklog(h *host) time.Duration {
	if h == nil {
		return 0
	}
	return roundDuration(max(slices.Min(h.coresBusyUntil)-h.sim.now, 0))
}
