package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// The bounds of docs/protocol.md.
const (
	// sameLeaderBound holds for the 99th percentile under a leader that is not replaced, with colluding principals.
	sameLeaderBound = time.Second
	oneLeaderBound  = 1200 * time.Millisecond
	tenLeaderBound  = 5 * time.Second
)

// period is a closed interval of time.
type period struct{ start, end certificate.Timestamp }

func (p period) overlaps(other period) bool { return p.start <= other.end && other.start <= p.end }

// viewSighting is the time at which a client first received a certificate of a later view.
type viewSighting struct {
	at          certificate.Timestamp
	epoch, view uint64
}

// checkWaits requires that an honest submission is answered within its bound, unless it overlaps a period of listExemptPeriods.
func (c *checker) checkWaits(observations []observation) {
	var submissions []*observation
	for i := range observations {
		if o := &observations[i]; o.Member == viaClient && !o.IsRead && !o.MustFail && !o.IsHostile {
			submissions = append(submissions, o)
		}
	}
	exemptPeriods, sightings := c.listExemptPeriods(submissions), c.listViewSightings(observations)
	var waits, sameLeaderWaits []time.Duration
	for _, o := range submissions {
		wait, bound := o.EndedAt.Sub(o.SentAt), tenLeaderBound
		first, last := findSighting(sightings, o.SentAt), findSighting(sightings, o.EndedAt)
		isSameEpoch := first.epoch == last.epoch
		if isSameEpoch && last.view <= first.view+1 {
			bound = oneLeaderBound
		}
		if slices.ContainsFunc(exemptPeriods, period{o.SentAt, o.EndedAt}.overlaps) {
			c.Counts["waits with more than f faults"]++
			if wait > bound {
				c.Counts["waits over a bound with more than f faults"]++
			}
			continue
		}
		if !c.Expect(checkWaitBound, wait <= bound, "%v waited %v, expected at most %v", o, wait, bound) {
			second := int(o.SentAt.Sub(c.StartAt).Seconds())
			c.SlowSeconds[second] = max(c.SlowSeconds[second], wait.Milliseconds())
		}
		if waits = append(waits, wait); isSameEpoch && first.view == last.view {
			sameLeaderWaits = append(sameLeaderWaits, wait)
		}
	}
	c.BoundedWaitMilliseconds = summarizeWaits(waits)
	if len(sameLeaderWaits) > 0 {
		p99 := summarizeWaits(sameLeaderWaits)["p99"]
		c.Expect(checkWaitBound, p99 <= sameLeaderBound.Milliseconds(), "p99 without a view change is %d ms, expected at most %v", p99, sameLeaderBound)
	}
}

// listExemptPeriods returns the periods with more than f faulty members. Each lasts until
// its last submission is answered, because that backlog exceeds the load that the bounds assume.
func (c *checker) listExemptPeriods(submissions []*observation) (exempt []period) {
	faultPeriods := make([]period, len(c.Faults))
	var times []certificate.Timestamp
	for i, fault := range c.Faults {
		faultPeriods[i] = period{c.getFaultTime(fault.Start()), c.findRecoveryTime(fault)}
		times = append(times, faultPeriods[i].start, faultPeriods[i].end)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for i := 1; i < len(times); i++ {
		// The record does not name the members that a fault of leaders hit, so they count as further ones.
		faultyIDs, leaderCount := map[int]bool{}, 0
		for index, fault := range c.Faults {
			if faultPeriods[index].start <= times[i-1] && times[i] <= faultPeriods[index].end {
				leaderCount += fault.Count
				for _, id := range fault.Target.IDs {
					faultyIDs[id] = true
				}
			}
		}
		if len(faultyIDs)+leaderCount <= check.GetFaultLimit(c.memberCount) {
			continue
		}
		if last := len(exempt) - 1; last >= 0 && exempt[last].end == times[i-1] {
			exempt[last].end = times[i]
		} else {
			exempt = append(exempt, period{times[i-1], times[i]})
		}
	}
	for i, faulty := range exempt {
		for _, o := range submissions {
			if faulty.overlaps(period{o.SentAt, o.SentAt}) {
				exempt[i].end = max(exempt[i].end, o.EndedAt)
			}
		}
	}
	return exempt
}

// findRecoveryTime returns the end of a fault or, if it stopped members, the time by which each was seen to vote again.
func (c *checker) findRecoveryTime(fault faults.Fault) certificate.Timestamp {
	end := c.getFaultTime(fault.End())
	if fault.Kind.IsInProcess() {
		return end
	}
	recoveredAt := end
	for member := range c.memberCount {
		if !fault.Target.DependsOnLeader() && !slices.Contains(fault.Target.IDs, member) || !c.hasHonestResponses(member) {
			continue
		}
		// Samples are in the order of time. Without one the fault is not extended, and checkMemberLogs reports a member that stays away.
		if index := slices.IndexFunc(c.Samples, func(s sample) bool { return s.Member == member && s.VotingAt > end }); index >= 0 {
			recoveredAt = max(recoveredAt, c.Samples[index].VotingAt)
		}
	}
	return recoveredAt
}

func (c *checker) listViewSightings(observations []observation) []viewSighting {
	earliest := map[viewSighting]certificate.Timestamp{}
	for _, o := range observations {
		if o.isProven {
			key := viewSighting{epoch: c.headers[o.HeaderIndex].Header.Epoch, view: c.headers[o.HeaderIndex].QC.View}
			earliest[key] = min(cmp.Or(earliest[key], never), o.EndedAt)
		}
	}
	sightings := []viewSighting{{}}
	for key, at := range earliest {
		sightings = append(sightings, viewSighting{at, key.epoch, key.view})
	}
	slices.SortFunc(sightings, func(a, b viewSighting) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.view, b.view)) })
	return sightings
}

// findSighting returns the latest view that a client had seen at a time.
func findSighting(sightings []viewSighting, at certificate.Timestamp) viewSighting {
	for _, sighting := range slices.Backward(sightings) {
		if sighting.at <= at {
			return sighting
		}
	}
	return viewSighting{}
}
