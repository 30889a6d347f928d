package scenario

import (
	"fmt"
	"slices"
	"time"
)

// newFaultScenario returns a scenario at 2,000 requests a second with the schedule of the same name.
func newFaultScenario(name, description string, seconds int, targets ...Target) Scenario {
	return Scenario{Name: name, Description: description, Phases: fmt.Sprintf("2000:%ds", seconds), Timeout: 30 * time.Second, Schedule: name, Targets: targets}
}

// newLoadScenario returns a scenario without faults.
func newLoadScenario(name, description, phases string, timeoutSeconds int, targets ...Target) Scenario {
	return Scenario{Name: name, Description: description, Phases: phases, Targets: targets}.withTimeout(timeoutSeconds)
}

func (s Scenario) withTimeout(seconds int) Scenario {
	s.Timeout = time.Duration(seconds) * time.Second
	return s
}

// addCommonTargets adds targets to each of scenarios.
func addCommonTargets(scenarios []Scenario, targets ...Target) (extended []Scenario) {
	for _, scenario := range scenarios {
		extended = append(extended, scenario.withCommonTargets(targets...))
	}
	return extended
}

// withCommonTargets adds targets that apply with gateways and with light clients.
func (s Scenario) withCommonTargets(targets ...Target) Scenario {
	s.Targets, s.LightTargets = slices.Concat(s.Targets, targets), slices.Concat(s.LightTargets, targets)
	return s
}

var (
	// unaffected is the target of an attack that should cost nearly nothing.
	unaffected = []Target{allCertified, normalDuringFault, noViewChange, limitLongestWait(1000)}
	// floodTolerated is the target of ten principals that flood from 3 s on.
	floodTolerated = []Target{limitPhaseP99(3, 500), noViewChange}
	// oneLeaderBound holds under any attack with at most one Byzantine leader.
	oneLeaderBound = limitHonestWait(oneLeaderMilliseconds)
	// tenLeadersTarget is below the bound of 5 s.
	tenLeadersTarget = limitHonestWait(3500)
	// badLeaderTolerated is the target of one Byzantine leader, and badLeaderAndFloodsTolerated that beside ten flooding principals.
	badLeaderTolerated          = []Target{oneLeaderBound, limitP99UnderSameLeader(sameLeaderP99Milliseconds)}
	badLeaderAndFloodsTolerated = []Target{oneLeaderBound, limitP99UnderSameLeader(floodedSameLeaderP99Milliseconds), restrictToSeveralMachines(viewChangesExplained)}
)

var catalog = slices.Concat(loadScenarios, crashScenarios, leaderScenarios,
	addCommonTargets(slices.Concat(memberScenarios, floodScenarios), oneLeaderBound), combinedScenarios, []Scenario{incident})

var loadScenarios = []Scenario{
	newLoadScenario("steady", "The rate of an incident", "2000:3s,2000:12s", 2).withCommonTargets(noViewChange),
	{
		Name: "bursts", Description: "West sends 50 requests of 8 to 28 KB every 2 s instead of its load",
		Phases: "2000:3s,2000:12s", Timeout: 5 * time.Second, BurstSite: "west", Targets: []Target{noViewChange},
	},
	newLoadScenario("steps", "Six rates from 6,000 to 22,000 a second", "2000:2s,6000:4s,9000:4s,12000:4s,15000:4s,18000:4s,22000:4s", 2, noViewChange),
	newLoadScenario("steps-narrow", "Six rates from 10,000 to 20,000 a second", "2000:2s,10000:4s,12000:4s,14000:4s,16000:4s,18000:4s,20000:4s", 2, noViewChange, fewCopies),
	newLoadScenario("overload", "30,000 a second for 6 s", "2000:2s,30000:6s,2000:3s,2000:5s", 3, fewCopies).withCommonTargets(noViewChange, requireNormalPhase(11)),
	newLoadScenario("long-overload", "30,000 a second for 15 s", "2000:2s,30000:15s,2000:3s,2000:5s,2000:5s", 4).withCommonTargets(noViewChange, requireNormalPhase(20)),
	{
		Name: "overload-urgent", Description: "60,000 a second for 10 s, with urgent requests among them",
		Phases: "2000:22s", Timeout: 30 * time.Second, Schedule: "overload", UrgentFraction: 0.01,
		Targets: []Target{noViewChange, boundedMemory, urgentServed, urgentWait, normalAfterFault}, LightTargets: []Target{noViewChange, urgentWait},
	},
	{
		Name: "starved", Description: "Five times the measured capacity; on one machine, use --member-cpus",
		Phases: "200:13s", Timeout: 3 * time.Second, Schedule: "starved", OmitsWAN: true, Targets: []Target{noViewChange},
	},
	{
		Name: "starved-partition", Description: "The same, and no quorum for 2 s of it",
		Phases: "200:13s", Timeout: 3 * time.Second, Schedule: "starved-partition", OmitsWAN: true,
	},
	{
		Name: "no-fault", Description: "Ten minutes with idle gaps and bursts",
		Phases: "2000:30s,0:10s,8000:2s,300:10s,0:2s,20000:250ms,1:6s", Duration: 10 * time.Minute, Timeout: 30 * time.Second,
		Targets: []Target{allCertified, noViewChange},
	},
}

var crashScenarios = []Scenario{
	newFaultScenario("leader-killed", "The leader is killed", 20, limitLongestWait(600)),
	newFaultScenario("leader-frozen", "The leader is paused", 20, limitLongestWait(600)),
	newFaultScenario("leader-site-killed", "The leader's site is killed", 20, limitLongestWait(600)),
	newFaultScenario("leader-site-frozen", "The leader's site is paused", 20).
		withCommonTargets(limitLongestWait(600), restrictToSeveralMachines(limitPhaseWait(5, 350))),
	{
		Name: "leader-site-frozen-peak", Description: "The leader's site is paused at 8,000 a second",
		Phases: "8000:11s", Timeout: 5 * time.Second, Schedule: "leader-site-frozen-peak", Targets: []Target{limitPhaseWait(3, 600)},
	},
	newFaultScenario("leader-site-partitioned", "The leader's site is cut off from the other members", 20, limitLongestWait(600)),
	newFaultScenario("ten-leaders-killed", "The leader and nine successors are killed", 20, limitLongestWait(1000)),
	newFaultScenario("site-cut-off", "North is cut off with its clients for 60 s", 70, otherSitesServed).withTimeout(10),
	newFaultScenario("split-20-11", "No side of a partition has a quorum", 20, allCertified),
	newFaultScenario("power-loss", "All members lose their unsynced writes", 15, allCertified),
	newFaultScenario("every-fault", "Each kind of fault in turn, for 2 s", 99, allCertified),
	newFaultScenario("bad-disks", "Ten disks are wiped, stale or corrupt", 15, allCertified),
}

var leaderScenarios = []Scenario{
	newFaultScenario("leader-mute", "The leader proposes nothing", 16).withCommonTargets(limitLongestWait(700)),
	newFaultScenario("leader-slow", "Six leaders delay their proposals by 50 ms to 2 s", 68).withCommonTargets(badLeaderTolerated...).withCommonTargets(settledP99),
	newFaultScenario("slow", "The leader delays its proposals by 200 ms", 11, limitPhaseWait(3, 600)).withTimeout(5).withCommonTargets(badLeaderTolerated...),
	newFaultScenario("leader-censors-principal", "The leader censors the busiest principal", 16, settledP99).withCommonTargets(limitLongestWait(700)),
	newFaultScenario("censor", "The leader censors a principal with 1% of the load", 11, limitPhaseWait(3, 600)).withTimeout(5).withCommonTargets(badLeaderTolerated...),
	newFaultScenario("leader-censors-site", "The leader censors a fifth of the requests, on one machine those of west", 16, settledP99).
		withCommonTargets(badLeaderTolerated...),
	newFaultScenario("leader-equivocates", "The leader proposes conflicting blocks", 16).withCommonTargets(limitLongestWait(400)),
	newFaultScenario("ten-leaders-mute", "Ten leaders in a row propose nothing", 20).withCommonTargets(tenLeadersTarget),
	newFaultScenario("ten-leaders-censor", "Ten leaders in a row censor the busiest principal", 20).withCommonTargets(tenLeadersTarget),
	newFaultScenario("ten-censors", "Ten leaders in a row censor a principal with 1% of the load", 11).withTimeout(10).withCommonTargets(tenLeadersTarget),
	newFaultScenario("ten-leaders-equivocate", "Ten leaders in a row propose conflicting blocks", 20).withCommonTargets(limitLongestWait(1500)),
}

var memberScenarios = []Scenario{
	newFaultScenario("relays-drop", "Every relay drops what it should pass on", 16, allCertified, noViewChange),
	newFaultScenario("ten-members-flood", "Ten members flood their peers", 16, allCertified, normalDuringFault),
	newFaultScenario("ten-members-equivocate", "Ten members send conflicting votes", 16, allCertified, tenConvicted, quickConviction),
	newFaultScenario("ten-members-withhold", "Ten members forward no request", 16).withCommonTargets(unaffected...),
	newFaultScenario("ten-members-delay-responses", "Ten members delay their responses", 16).withCommonTargets(unaffected...),
	newFaultScenario("ten-members-corrupt-responses", "Ten members corrupt their responses", 16).withCommonTargets(unaffected...),
	newFaultScenario("ten-members-lie", "Ten members withhold requests, relay nothing and flood", 16).withCommonTargets(unaffected...),
}

// Colluders are ten principals that bypass the client, and send each request to several members.
var floodScenarios = []Scenario{
	newFaultScenario("principal-floods", "One principal sends 20,000 a second", 16, allCertified, normalDuringFault),
	newFaultScenario("ten-principals-flood", "Ten principals send 2,000 a second each", 16).withCommonTargets(unaffected...),
	newFaultScenario("unauthenticated-connections", "500 connections without credentials read from each member", 16).withCommonTargets(unaffected...),
	newFaultScenario("colluders-small", "Colluders send 30,000 small requests a second, each to 3 members", 14, floodTolerated...).withTimeout(5),
	newFaultScenario("colluders-4k", "Colluders send 820 requests of 4 KB a second, each to 3 members", 14, floodTolerated...).withTimeout(5),
	newFaultScenario("colluders-4k-all", "Colluders send 820 requests of 4 KB a second, each to all members", 14, floodTolerated...).withTimeout(5),
	newFaultScenario("colluders-28k", "Colluders send 1,000 requests of 28 KB a second, each to 3 members", 14, floodTolerated...).withTimeout(5),
}

// combinedScenarios have Byzantine members beside flooding principals.
var combinedScenarios = []Scenario{
	newFaultScenario("censor-and-flood", "The leader censors the busiest principal while ten others flood", 9).withCommonTargets(badLeaderAndFloodsTolerated...),
	newFaultScenario("censor-colluders", "censor beside colluders-small", 11).withTimeout(10).withCommonTargets(badLeaderAndFloodsTolerated...),
	newFaultScenario("ten-mute-colluders", "Ten mute leaders beside colluders-4k", 11).withTimeout(10).withCommonTargets(tenLeadersTarget, limitViewChanges(10)),
	newFaultScenario("withhold-slow-colluders", "Ten members withhold requests, one as a slow leader, beside colluders-small", 14).withTimeout(10).
		withCommonTargets(badLeaderAndFloodsTolerated...),
	newFaultScenario("relays-colluders", "Ten members relay late and flood, beside colluders-small", 11).withTimeout(10).withCommonTargets(oneLeaderBound, noViewChange),
	newFaultScenario("lie-colluders", "The last two phases of incident: ten members lie, and then ten principals flood too", 17).withTimeout(10).
		withCommonTargets(oneLeaderBound, noViewChange),
}

// incident is meant for many machines, with auditors and with an archive in which member 30 lags.
var incident = Scenario{
	Name: "incident", Description: "Redemptions, a site cut off, a site's power loss, a catch-up, and then ten lying members and ten flooding principals",
	Phases: "300:20s,1000:10s,2000:230s", Timeout: 30 * time.Second, Schedule: "incident", RedeemFraction: 0.9, MaxRedeemDelay: 10 * time.Second,
}.withCommonTargets(
	restrictToSeveralMachines(quorumSideServed), restrictToSeveralMachines(quorumSideWait),
	restrictToSeveralMachines(viewChangesExplained), restrictToSeveralMachines(leaderCutOff),
)
