package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// orderingAttack is an attack on batches, manifests or cuts. -stress-members 31 runs it at the full size.
type orderingAttack struct {
	strategy Strategy
	// start, unless nil, adds what no tactic can express. It returns a count of what it has done.
	start func(*livenessRun) (getCount func() int)
	// These must be reached, which shows that the attack has happened.
	counters []Counter
	// replacesLeader requires that the first leader is replaced.
	replacesLeader bool
}

var (
	withheldAcks     = Tactic{Action: "withhold", Messages: []string{"Ack"}}
	censoredInline   = Tactic{Action: actionCensor, Mode: 1}
	neverComplaining = Tactic{Action: actionComplain, Variant: variantNever}
)

func makeBatchFlood(variant string, route inputRoute, count int) Tactic {
	return Tactic{Action: "flood", Variant: variant, Mode: int(route), IntervalMs: 50, Count: count}
}

var orderingAttacks = map[string]orderingAttack{
	"cut names a manifest that nobody holds": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "alter_cuts", Variant: "unknown_manifest"}}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"cut names a manifest with the sequence 0": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "alter_cuts", Variant: "manifest_with_sequence_zero"}}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"cuts name manifests that a few members hold": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{
			neverComplaining, withheldVotes, {Action: "alter_cuts", Variant: "uncertified_manifests"}, {Action: "forge", Variant: "partial_manifest", To: "last_f_plus_one", IntervalMs: 50},
		}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"holders of a named batch restart": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "withhold", Messages: []string{"Batch", "Manifest"}}}},
		start:    (*livenessRun).loseNamedBatch, counters: []Counter{CounterByzantineManifest}, replacesLeader: true,
	},
	"leader inlines forgeries in place of requests": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{{Action: "alter_cuts", Variant: "forged_inline"}}},
		counters: []Counter{CounterForgedCut, CounterManifest},
	},
	"leader censors only inline requests": {
		strategy: Strategy{Byzantine: "even", RequestRate: 2000, IsLoadSkewed: true, Tactics: []Tactic{censoredInline, withheldAcks}},
		counters: []Counter{CounterCensoredMessage, CounterManifest},
	},
	"leader censors one origin": {
		strategy: Strategy{Byzantine: "even", LightClients: true, Tactics: []Tactic{{Action: actionCensor, Count: 1}, withheldAcks, neverComplaining}},
		counters: []Counter{CounterCensoredMessage}, replacesLeader: true,
	},
	"acknowledgements are withheld beside a flood of batches": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{censoredInline, withheldAcks, makeBatchFlood("", routeBatch, 500)}},
		counters: []Counter{CounterRewrittenMessage, CounterByzantineManifest},
	},
	"old QC reaches one follower": {
		strategy: Strategy{Byzantine: "last", DurationMs: 6000, Tactics: []Tactic{complaints}},
		start:    (*livenessRun).sendOldQC, counters: []Counter{CounterByzantineManifest},
	},
	"flood of QCs for tiny batches": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, withheldVotes, {Action: "flood", To: "followers", Mode: int(routeBatch), IntervalMs: 1, Count: 1}}},
		counters: []Counter{CounterByzantineManifest},
	},
	"flood of invalid QCs": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{
			complaints, makeBatchFlood("", routeBatch, 1), {Action: "forge", Variant: "invalid_manifest_qc", StartMs: 500, IntervalMs: 5, Count: 8},
		}},
		counters: []Counter{CounterByzantineManifest, CounterPenalty},
	},
	"QCs are replayed to a restarted member": {
		strategy: Strategy{Byzantine: "last", Restart: &Restart{Member: "one", StartMs: 500, DowntimeMs: 300}, Tactics: []Tactic{
			complaints, makeBatchFlood("", routeBatch, 1), {Action: "replay", Messages: []string{"ManifestQC", "Manifest", "Cut"}, IntervalMs: 20},
		}},
		counters: []Counter{CounterByzantineManifest},
	},
	"empty cuts precede every manifest": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{{Action: "propose", IntervalMs: 1}, censoredInline, {Action: actionCensor, DelayMs: 200}, neverComplaining}},
		counters: []Counter{CounterForgedCut, CounterCensoredMessage},
	},
	"seals void the manifests": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{{Action: "seal", IntervalMs: 150}, {Action: actionCensor, Count: honestPrincipalCount}, neverComplaining}},
		counters: []Counter{CounterSeal, CounterCensoredMessage}, replacesLeader: true,
	},
	"relays delay commit QCs": {
		strategy: Strategy{Byzantine: "successors", RequestRate: 2000, Tactics: []Tactic{
			complaints, {Action: "delay", Messages: []string{"CommitQC", "Votes"}, DelayMs: 110}, makeBatchFlood("", routeBatch, 100),
		}},
		counters: []Counter{CounterRewrittenMessage, CounterByzantineManifest},
	},
	"cuts are dated at the limit of the skew": {
		strategy: Strategy{Byzantine: "even", DurationMs: 5000, Tactics: []Tactic{neverComplaining, withheldVotes, {Action: "alter_cuts", Variant: "backdated", DelayMs: 10}}},
		counters: []Counter{CounterForgedCut},
	},
	"forgeries in the name of every honest principal": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints}},
		start:    (*livenessRun).floodVictims, counters: []Counter{CounterByzantineManifest},
	},
	"origins send batches to a bare quorum": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, withheldVotes, makeBatchFlood("", routeSelectiveBatch, 100)}},
		counters: []Counter{CounterFetchedBatch},
	},
	"origins send large batches to a bare quorum at their full rate": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{
			complaints, withheldVotes, {Action: "flood", Mode: int(routeSelectiveBatch), IntervalMs: 50, Count: 60, Size: 3600},
		}},
		counters: []Counter{CounterFetchedBatch},
	},
	"cuts after a gap name forged batches": {
		strategy: Strategy{Byzantine: "first", DurationMs: 5000, LightClients: true, Tactics: []Tactic{
			neverComplaining, makeBatchFlood(variantForged, routeBatch, 1000),
			{Action: "falsify", Field: "ProcessingDelay", Variant: "maximum"}, {Action: "falsify", Field: "CommittedHeight"},
			{Action: "alter_cuts", Variant: "gap", Count: 2},
		}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"answers to fetches are slow": {
		strategy: Strategy{Byzantine: "successors", Tactics: []Tactic{
			complaints, withheldVotes, makeBatchFlood("", routeSelectiveBatch, 100), {Action: "delay", Messages: []string{"Batch", "Manifest", "Cut", "Blocks"}, DelayMs: 300},
		}},
		counters: []Counter{CounterFetchedBatch, CounterRewrittenMessage},
	},
	"leader sends cuts to a bare quorum": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "withhold", Messages: []string{"Cut"}, To: "last_f"}}},
		counters: []Counter{CounterRewrittenMessage},
	},
	"origins certify forged batches": {
		strategy: Strategy{Byzantine: "last", RequestRate: 2000, Tactics: []Tactic{complaints, withheldVotes, makeBatchFlood(variantForged, routeBatch, 1000)}},
		counters: []Counter{CounterByzantineManifest},
	},
	"origins replay ordered requests": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, withheldVotes, makeBatchFlood(variantOrdered, routeBatch, 2000)}},
		counters: []Counter{CounterByzantineManifest},
	},
	"origins replay the refused requests of an honest principal": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints}},
		start:    (*livenessRun).replayRefusedRequests, counters: []Counter{CounterByzantineManifest},
	},
	"valid flood through every origin": {
		strategy: Strategy{Byzantine: "last", RequestRate: 2000, IsLoadSkewed: true, Tactics: []Tactic{
			complaints, withheldVotes, makeBatchFlood("", routeBatch, 500), {Action: actionSubmit, IntervalMs: 5, Count: 150},
		}},
		counters: []Counter{CounterByzantineManifest},
	},
	"leader invents manifests": {
		strategy: Strategy{Byzantine: "even", DurationMs: 5000, Tactics: []Tactic{neverComplaining, {Action: "invent", Count: 2 * wire.MaxBatchCount}, {Action: actionCensor, Mode: 1, StartMs: 2200}}},
		counters: []Counter{CounterForgedCut, CounterCensoredMessage},
	},
	"leader sends one origin a forged batch in its name": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "invent", Variant: variantForgedBatch, To: "one"}}},
		counters: []Counter{CounterForgedCut},
	},
	"origins get cuts of their own": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "mislead"}}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"cuts have a forgery for each of 192 origins": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "scatter_forgeries", Variant: variantNonMembers}}},
		counters: []Counter{CounterForgedCut}, replacesLeader: true,
	},
	"cuts have a forgery for each member": {
		strategy: Strategy{Byzantine: "even", Tactics: []Tactic{neverComplaining, {Action: "scatter_forgeries"}}},
		counters: []Counter{CounterForgedCut, CounterManifest},
	},
	"flood of reminders and repeated manifests": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{
			complaints, {Action: "provoke", IntervalMs: 10, Count: 4}, {Action: "provoke", Variant: "manifests", IntervalMs: 10, Count: 4},
		}},
		counters: []Counter{CounterRewrittenMessage},
	},
	"origins list unorderable requests": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, withheldVotes, {Action: "list_unorderable", Variant: variantInventedNames}}},
		counters: []Counter{CounterByzantineManifest},
	},
	"principal uses expiring approvals with invalid QCs": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, {Action: "use", IntervalMs: 10}}},
		counters: []Counter{CounterAlteredUse},
	},
	"flood of fetch requests": {
		strategy: Strategy{Byzantine: "last", Tactics: []Tactic{complaints, makeBatchFlood("", routeBatch, 500), {Action: "forge", Variant: "fetch_requests", IntervalMs: 5, Count: 8}}},
		counters: []Counter{CounterByzantineManifest},
	},
}

func TestOrderingAttacksStayWithinTheBounds(t *testing.T) {
	t.Parallel()
	for name, attack := range orderingAttacks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy := attack.strategy.clone()
			strategy.Seed, strategy.MemberCount, strategy.LinkMegabits = *stressSeed, max(*stressMemberCount, 7), 1000
			strategy.RequestRate, strategy.DurationMs = cmp.Or(strategy.RequestRate, 300), cmp.Or(strategy.DurationMs, 2500)
			r := startLivenessRun(t, strategy)
			getCount := func() int { return 1 }
			if attack.start != nil {
				getCount = attack.start(r)
			}
			r.requireScoresWithinBounds(t, convertToDuration(strategy.DurationMs))
			if getCount() == 0 || attack.replacesLeader && len(r.tenures) == 1 {
				t.Errorf("the attack took %d steps under %d leaders, expected some, and a new leader if replacesLeader is set", getCount(), len(r.tenures))
			}
			if count := r.result.Coverage[CounterThrottledPeer]; count > 0 {
				t.Errorf("members stopped reading from an honest peer %d times, expected 0", count)
			}
			for _, counter := range attack.counters {
				if r.result.Coverage[counter] == 0 {
					t.Errorf("the run did not reach %s", counter)
				}
			}
		})
	}
}

// loseNamedBatch restarts each honest holder of a certified batch in turn, and only then shows the leader its QC.
func (r *livenessRun) loseNamedBatch() func() int {
	origin, restartCount := r.byzantine[1], 0
	r.adversary.sendInputs(origin, routeSelectiveBatch, r.makeInputs(&Tactic{Count: 1}, 1))
	r.runUntil(time.Second, func() bool { return r.adversary.lanes[origin.index].pending == nil })
	lane, qc := r.adversary.lanes[origin.index], r.adversary.ordering.qcs[origin.id]
	for _, holder := range filter(r.adversary.chooseHolders(lane), (*node).isHonest) {
		holder.restart(0)
		r.extendOutage(0)
		r.runUntil(time.Second, func() bool { return holder.process != nil && holder.process.isVoting() && getStatus(holder).Fence == 0 })
		restartCount++
	}
	r.outageFrom, lane.batches = r.startedAt, nil
	r.runFor(restartTimeout)
	r.send(origin, qc, r.byzantine...)
	return func() int { return restartCount }
}

// sendOldQC keeps a QC for longer than the clocks may differ, and then starts one follower's timer with it.
func (r *livenessRun) sendOldQC() func() int {
	origin, sentCount := r.byzantine[0], 0
	r.adversary.sendInputs(origin, routeBatch, r.makeInputs(&Tactic{Count: 1}, 1))
	r.scheduleAfter(4*time.Second, func() {
		r.send(origin, r.adversary.ordering.qcs[origin.id], r.selectMembers("one", r.honest)...)
		sentCount++
	})
	return func() int { return sentCount }
}

// floodVictims sends forgeries with early IDs in the honest principals' names, to every API port and in every Byzantine origin's batches.
func (r *livenessRun) floodVictims() func() int {
	count := 0
	r.repeatEvery(100*time.Millisecond, func() {
		var inputs []*state.Input
		for _, victim := range r.clients.engineers {
			inputs = append(inputs, r.makeRequestInputs(3, victim, r.getTrueTime().Add(-time.Minute), requestShape{})...)
		}
		for _, origin := range r.byzantine {
			r.adversary.sendInputs(origin, routeBatch, forgeCopies(inputs), r.nodes...)
		}
		for _, member := range r.honest {
			r.submitInputs(0, member.process, forgeCopies(inputs[:30])...)
		}
		count += len(inputs)
	})
	return func() int { return count }
}

// replayRefusedRequests lists requests that one honest principal gave up a minute ago. Their IDs are earlier, so they take its turns.
func (r *livenessRun) replayRefusedRequests() func() int {
	refused := r.makeRequestInputs(wire.MaxManifestSize, r.clients.engineers[0], r.getTrueTime().Add(-time.Minute), requestShape{})
	for _, origin := range r.byzantine {
		r.adversary.sendInputs(origin, routeBatch, refused, r.nodes...)
	}
	r.repeatEvery(50*time.Millisecond, func() { r.sendHonestCall(r.clients.engineers[0], requestShape{}) })
	return func() int {
		return len(filter(refused, func(input *state.Input) bool { return r.isOrdered(input.Request()) }))
	}
}
