package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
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

func useLightClients(s *Strategy) { s.LightClients = true }
func serveClients(s *Strategy)    { s.ByzantineAPI = apiServe }
func addColluders(s *Strategy)    { s.Tactics = append(s.Tactics, makeFlood(3000, 0, 3)...) }

var (
	muteLeaders = addAttack("first", Tactic{Action: "withhold", Messages: []string{"Cut"}, When: whenByzantineLeader})
	slowLeader  = addAttack("even", Tactic{Action: "delay", Messages: []string{"Cut"}, DelayMs: 100, From: "leader"})
	slowRelays  = addAttack("odd", Tactic{Action: "delay", Messages: []string{"PrepareQC", "CommitQC", "Bundle"}, DelayMs: 60})
	memberFlood = addAttack("odd", Tactic{Action: "flood", Variant: variantForged, IntervalMs: 10, Count: 200})
)

// batteryStrategies follow the scenarios of the same names on real machines. journal/real-client-in-simulator.md has the results.
var batteryStrategies = map[string]*Strategy{
	"steps":                       makeBatteryStrategy(4500, setPeakRates(15_000, 18_000, 22_000)),
	"overload-light":              makeBatteryStrategy(4000, setPeakRates(30_000), useLightClients),
	"overload-light-free-clients": makeBatteryStrategy(4000, setPeakRates(30_000), useLightClients, setClientCores(0)),
	"overload-2-cores":            makeBatteryStrategy(4000, setPeakRates(30_000), setClientCores(2)),
	"overload-light-2-cores":      makeBatteryStrategy(4000, setPeakRates(30_000), useLightClients, setClientCores(2)),
	"ten-mute":                    makeBatteryStrategy(6000, muteLeaders, serveClients),
	"ten-mute-light":              makeBatteryStrategy(6000, muteLeaders, serveClients, useLightClients),
	"ten-mute-light-1-core":       makeBatteryStrategy(6000, muteLeaders, serveClients, useLightClients, setClientCores(1)),
	"withhold-slow":               makeBatteryStrategy(4000, slowLeader, useLightClients),
	"withhold-slow-colluders":     makeBatteryStrategy(4000, slowLeader, useLightClients, addColluders),
	"relays-slow":                 makeBatteryStrategy(4000, slowRelays, serveClients),
	"relays-flood":                makeBatteryStrategy(4000, memberFlood, serveClients),
	"relays":                      makeBatteryStrategy(4000, slowRelays, memberFlood, serveClients),
	"relays-colluders":            makeBatteryStrategy(4000, slowRelays, memberFlood, serveClients, addColluders),
}

// BenchmarkBattery reports simulated figures, and prints the counters of each half second and the stages of the slowest calls.
func BenchmarkBattery(b *testing.B) {
	for _, name := range listKeys(batteryStrategies) {
		b.Run(name, func(b *testing.B) {
			strategy := batteryStrategies[name].clone()
			strategy.Seed, strategy.MemberCount = *stressSeed, cmp.Or(*stressMemberCount, strategy.MemberCount)
			r := newLivenessRun(strategy, Trace{})
			if *isStressTraced {
				r.config.Trace = os.Stdout
			}
			r.startCouncil()
			r.startAttack()
			printCounters(r)
			calls := filter(r.load.calls, func(sent *call) bool { return sent.sentAt >= r.startedAt && sent.sentAt < r.stress.loadEndsAt })
			slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(r.measureWait(a), r.measureWait(b)) })
			for _, percentile := range []int{50, 90, 99, 100} {
				sent := calls[(len(calls)-1)*percentile/100]
				fmt.Printf("p%d, sent by %s at %s: %s\n", percentile, sent.input.Principal(), roundDuration(sent.sentAt-r.startedAt), sent.describeStages())
			}
			answeredCount := len(filter(r.load.calls, func(sent *call) bool { return sent.answeredAt >= r.startedAt && sent.answeredAt < r.stress.loadEndsAt }))
			b.ReportMetric(float64(answeredCount)/convertToDuration(strategy.DurationMs).Seconds(), "certificates/s")
			b.ReportMetric(100*float64(len(filter(calls, func(sent *call) bool { return sent.answeredAt == 0 })))/float64(len(calls)), "%failed")
			b.ReportMetric(float64(r.load.submissionCount)/float64(len(r.load.calls)), "submissions/call")
			b.ReportMetric(float64(r.status.View), "view-changes")
			b.ReportMetric(0, "ns/op")
		})
	}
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
		fmt.Printf("%4.1fs view=%d calls=%d submissions=%d refusals=%d blocks=%d committed=%d answered=%d pings=%d queries=%d client_qcs=%d leader_pool=%d backlog: leader=%s follower=%s clients=%s\n",
			(r.now - r.startedAt).Seconds(), r.status.View, len(r.load.calls)-len(before.calls), r.load.submissionCount-before.submissionCount,
			r.load.refusalCount-before.refusalCount, r.load.committedHeight-before.committedHeight, committedCount, answeredCount,
			r.load.pingCount-before.pingCount, r.load.queryCount-before.queryCount, r.load.verifiedQCCount-before.verifiedQCCount,
			r.getLeader().process.replica.Status().UnorderedCount, measureBacklog(r.getLeader().host), followerBacklog, measureBacklog(r.stress.clientHosts[0]))
	}
}

func measureBacklog(h *host) time.Duration {
	if h == nil {
		return 0
	}
	return roundDuration(max(slices.Min(h.coresBusyUntil)-h.sim.now, 0))
}
