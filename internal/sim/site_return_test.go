package sim

import (
	"testing"
	"time"
)

// cutOffSite separates a site with its clients from the others for duration.
func (r *livenessRun) cutOffSite(site int, duration time.Duration) {
	r.load.cutOff = siteCutOff{site, r.now + duration}
	r.reference = filter(r.nodes, func(member *node) bool { return member.site != site })[0]
	r.scheduleAfter(duration, r.partition(filter(r.nodes, func(member *node) bool { return member.site == site })))
}

// BenchmarkSiteReturn reports what the return of the leader's site with its clients costs the other sites. journal/failover-of-light-clients.md has results.
func BenchmarkSiteReturn(b *testing.B) {
	const cutOffDuration, observedDuration = 16 * time.Second, 5 * time.Second
	r := newLivenessRun(&Strategy{
		Seed: *stressSeed, MemberCount: 31, RequestRate: 3800, IsLoadSkewed: true, LightClients: true, LinkMegabits: 1000,
		DurationMs: int((time.Second + cutOffDuration + observedDuration).Milliseconds()), Stress: &Stress{CPUPercent: 200, MemberCores: 4, TimeoutMs: 30_000},
	}, Trace{})
	r.startCouncil()
	r.startAttack()
	site := r.getLeader().site
	r.scheduleAfter(time.Second, func() { r.cutOffSite(site, cutOffDuration) })
	printCounters(r)
	calls := filter(r.listCallsByWait(cutOffDuration), func(sent *call) bool { return sent.client.site != site })
	b.ReportMetric(float64(r.measureWait(calls[len(calls)*99/100]).Milliseconds()), "p99-ms")
	b.ReportMetric(float64(r.measureWait(calls[len(calls)-1]).Milliseconds()), "p100-ms")
	b.ReportMetric(float64(r.status.View), "view-changes")
	b.ReportMetric(0, "ns/op")
}
