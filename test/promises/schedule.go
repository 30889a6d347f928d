package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// faultPlan determines a fault schedule, which is a series of rounds. The same f
// members are Byzantine in every round. For a third of each round, other faults hit any members.
type faultPlan struct {
	Seed          uint64
	RoundCount    int
	RoundDuration time.Duration
	// OverloadCount further rounds, spread evenly, have an overload and no other faults. The Byzantine members go on as in the round before.
	OverloadCount int
	// HasStalls makes drawStall the only source of the other faults.
	HasStalls bool
	// HasBatchFaults adds the withholding of requests and floods of batches to the Byzantine behaviors. They are optional so that a seed keeps its schedule.
	HasBatchFaults bool
}

// getOffset returns the time of a fraction of a round of faults, from the start of the load.
func (p faultPlan) getOffset(round int, fraction float64) time.Duration {
	return time.Duration((float64(round+round*p.OverloadCount/p.RoundCount) + fraction) * float64(p.RoundDuration))
}

// shuffledCycle yields each of its items once, in random order, and then starts again.
type shuffledCycle[T any] struct{ items, remaining []T }

func newCycle[T any](items ...T) *shuffledCycle[T] { return &shuffledCycle[T]{items: items} }

func (c *shuffledCycle[T]) drawNext(random *rand.Rand) (item T) {
	if len(c.remaining) == 0 {
		for _, index := range random.Perm(len(c.items)) {
			c.remaining = append(c.remaining, c.items[index])
		}
	}
	item, c.remaining = c.remaining[0], c.remaining[1:]
	return item
}

type scheduler struct {
	random     *rand.Rand
	members    []certificate.Member
	faultLimit int

	byzantineFaults, diskFaults, processFaults, leaderFaults, outages, stalls *shuffledCycle[faults.Kind]
}

func drawSchedule(plan faultPlan, members []certificate.Member) (schedule []faults.Fault) {
	s := &scheduler{
		random: rand.New(rand.NewPCG(plan.Seed, 0)), members: members, faultLimit: check.GetFaultLimit(len(members)),
		byzantineFaults: newCycle(faults.CorruptResponses, faults.SlowResponses, faults.DropRelayed, faults.CorruptRelayed, faults.SlowRelayed,
			faults.Flood, faults.MuteLeader, faults.SlowLeader, faults.Censorship),
		diskFaults:    newCycle(faults.DiskWipe, faults.StaleDisk, faults.BitFlip),
		processFaults: newCycle(faults.Kill, faults.Pause, faults.Partition, faults.PowerLoss, faults.ClockSkew),
		leaderFaults:  newCycle(faults.Kill, faults.Pause, faults.Partition, faults.MuteLeader, faults.SlowLeader, faults.Censorship),
		outages:       newCycle(faults.PowerLoss, faults.Partition, faults.Pause),
		stalls:        newCycle(faults.StalledFsync, faults.SlowFsync, faults.Pause),
	}
	if plan.HasBatchFaults {
		s.byzantineFaults.items = append(s.byzantineFaults.items, faults.WithholdRequests, faults.BatchFlood)
	}
	byzantineIDs := s.drawByzantineIDs()
	extraFaults := newCycle(s.drawMemberFaults, s.drawLeaderFault, s.drawOutage)
	if plan.HasStalls {
		extraFaults = newCycle(s.drawStall)
	}
	for round := range plan.RoundCount {
		addFaults := func(startFraction, endFraction float64, drawn []faults.Fault) {
			for _, fault := range drawn {
				fault.StartSeconds, fault.EndSeconds = plan.getOffset(round, startFraction).Seconds(), plan.getOffset(round, endFraction).Seconds()
				schedule = append(schedule, fault)
			}
		}
		endFraction := 1.0
		if plan.getOffset(round+1, 0) > plan.getOffset(round, 1.5) {
			endFraction = 2
			addFaults(1+1.0/6, 1+1.0/3, []faults.Fault{{Kind: faults.RequestFlood}})
		}
		addFaults(0, endFraction, s.drawByzantineFaults(byzantineIDs, round-plan.RoundCount/2))
		addFaults(1.0/3, 2.0/3, extraFaults.drawNext(s.random)())
	}
	return schedule
}

func (s *scheduler) shuffleMembers() []int { return s.random.Perm(len(s.members)) }

// drawByzantineIDs returns f members. Member 0 is the first leader. Up to f / 3 others are the lowest
// IDs of their sites, which are the usual relays, and one is the member that replaces such a relay.
func (s *scheduler) drawByzantineIDs() []int {
	ids := []int{0}
	for _, id := range s.shuffleMembers() {
		if id != 0 && len(ids) <= s.faultLimit/3 && s.listSiteMembers(id)[0] == id {
			ids = append(ids, id)
		}
	}
	siteIDs := s.listSiteMembers(ids[len(ids)-1])
	for _, id := range slices.Concat(siteIDs[:min(2, len(siteIDs))], s.shuffleMembers()) {
		if len(ids) < s.faultLimit && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// listSiteMembers returns the ascending IDs at the site of member id.
func (s *scheduler) listSiteMembers(id int) (ids []int) {
	for otherID, other := range s.members {
		if other.Site == s.members[id].Site {
			ids = append(ids, otherID)
		}
	}
	return ids
}

func (s *scheduler) drawFault(kind faults.Kind, target faults.Target) faults.Fault {
	fault := faults.Fault{Kind: kind, Target: target}
	switch kind {
	case faults.SlowLeader:
		fault.DelayMilliseconds = float64(20 + s.random.IntN(1000))
	case faults.SlowRelayed: // on both sides of the relay timeout
		fault.DelayMilliseconds = float64(10 + s.random.IntN(200))
	case faults.ClockSkew:
		fault.SkewMilliseconds = []float64{-3_600_000, -10_000, 10_000, 3_600_000}[s.random.IntN(4)]
	case faults.Censorship:
		if s.random.IntN(2) == 0 {
			fault.Site = s.members[s.random.IntN(len(s.members))].Site
		}
	}
	return fault
}

// drawByzantineFaults gives each Byzantine member a behavior, or all of them the same one. A convicted member never
// leads, so equivocation starts only in the middle round, where roundOffset is 0.
func (s *scheduler) drawByzantineFaults(byzantineIDs []int, roundOffset int) (drawn []faults.Fault) {
	drawKind := func() faults.Kind {
		if roundOffset == 0 || roundOffset > 0 && s.random.IntN(3) == 0 {
			return faults.Equivocation
		}
		return s.byzantineFaults.drawNext(s.random)
	}
	if s.random.IntN(3) == 0 {
		return []faults.Fault{s.drawFault(drawKind(), faults.Target{IDs: byzantineIDs})}
	}
	for _, id := range byzantineIDs {
		drawn = append(drawn, s.drawFault(drawKind(), faults.Target{IDs: []int{id}}))
	}
	return drawn
}

// drawMemberFaults hits f members. It damages about a third of their disks, so
// that the observers of several rounds stay within f.
func (s *scheduler) drawMemberFaults() (drawn []faults.Fault) {
	for i, id := range s.shuffleMembers()[:s.faultLimit] {
		kinds := s.processFaults
		if i < max(1, s.faultLimit/3) {
			kinds = s.diskFaults
		}
		fault := s.drawFault(kinds.drawNext(s.random), faults.Target{IDs: []int{id}})
		fault.OneWay = fault.Kind == faults.Partition && s.random.IntN(2) == 0
		drawn = append(drawn, fault)
	}
	return drawn
}

func (s *scheduler) drawLeaderFault() []faults.Fault {
	fault := s.drawFault(s.leaderFaults.drawNext(s.random), faults.Target{Name: faults.TargetLeader})
	fault.Count = 1 + s.random.IntN(s.faultLimit)
	return []faults.Fault{fault}
}

// drawStall pauses members or delays their fsyncs. It hits f members, as many as leave no quorum without them, or all.
func (s *scheduler) drawStall() []faults.Fault {
	ids := s.shuffleMembers()
	targetCount := []int{s.faultLimit, len(ids) - check.GetQuorumSize(len(ids)) + 1, len(ids)}[s.random.IntN(3)]
	fault := faults.Fault{Kind: s.stalls.drawNext(s.random), Target: faults.Target{IDs: ids[:targetCount]}}
	if fault.Kind.DelaysFsync() {
		fault.Directory = []string{"", "wal", "log"}[s.random.IntN(3)]
	}
	if fault.Kind == faults.SlowFsync {
		fault.DelayMilliseconds = float64(100 + s.random.IntN(1400))
	}
	return []faults.Fault{fault}
}

// drawOutage cuts the power of every member, or leaves one member too few for a quorum.
func (s *scheduler) drawOutage() []faults.Fault {
	kind, ids := s.outages.drawNext(s.random), s.shuffleMembers()
	if kind != faults.PowerLoss {
		ids = ids[check.GetQuorumSize(len(ids))-1:]
	}
	return []faults.Fault{{Kind: kind, Target: faults.Target{IDs: ids}}}
}
