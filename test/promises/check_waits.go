package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
)

// The bounds of docs/protocol.md.
const (
	// calmBound holds for the 99th percentile under a leader that is not replaced, and sameLeaderBound also with colluding principals.
	calmBound       = 450 * time.Millisecond
	sameLeaderBound = time.Second
	oneLeaderBound  = 1200 * time.Millisecond
	tenLeaderBound  = 5 * time.Second
	// overloadRecoveryTime is the time from the end of an overload to normal latency.
	overloadRecoveryTime = 3 * time.Second
)

const (
	// maxDrainTime limits the time for which the backlog of a period with more than f faults is exempt as well.
	maxDrainTime = 10 * time.Second
	// minBoundedPercent is the part of the honest submissions to which P7 must apply, so that a run which exempts nearly all fails.
	minBoundedPercent = 20
)

// period is a closed interval of time.
type period struct{ start, end certificate.Timestamp }

func (p period) overlaps(other period) bool { return p.start <= other.end && other.start <= p.end }

func (p period) contains(at certificate.Timestamp) bool { return p.start <= at && at <= p.end }

// measureLongestGap returns the longest part of p that lies in none of others, which are sorted by their start.
func (p period) measureLongestGap(others []period) (longest time.Duration) {
	for _, other := range others {
		if p.overlaps(other) {
			longest, p.start = max(longest, other.start.Sub(p.start)), max(p.start, other.end)
		}
	}
	return max(longest, p.end.Sub(p.start))
}

// viewSighting is the time at which a client first received a certificate of a later view.
type viewSighting struct {
	at          certificate.Timestamp
	epoch, view uint64
}

// checkTiming checks P7 and P8.
func (c *checker) checkTiming(observations []observation) {
	var submissions []*observation
	for i := range observations {
		// checkAnswer reports the refusal of any valid request. That of an invalid one waits up to 5 s for each member that has a copy.
		if o := &observations[i]; o.Member == viaClient && !o.IsRead && !o.MustFail && !o.IsHostile && o.Answer != answerRefusal {
			submissions = append(submissions, o)
		}
	}
	c.Counts["honest submissions a second"] = len(submissions) / max(1, len(c.LoadLags))
	exemptPeriods, sightings := c.listExemptPeriods(submissions), c.listViewSightings(observations)
	c.checkWaits(submissions, exemptPeriods, sightings)
	c.checkLeaderChanges(exemptPeriods)
	c.checkOverloads(submissions, exemptPeriods, sightings)
}

// checkWaits requires that an honest submission is answered within its bound. Time with more than f faulty members does
// not count, nor, unless the request is urgent, that of an overload. The rest of such a wait has the highest bound.
func (c *checker) checkWaits(submissions []*observation, exemptPeriods []period, sightings []viewSighting) {
	withOverloads := slices.Clone(exemptPeriods)
	for _, overload := range c.listOverloads() {
		withOverloads = append(withOverloads, period{overload.start, overload.end.Add(overloadRecoveryTime)})
	}
	slices.SortFunc(withOverloads, func(a, b period) int { return cmp.Compare(a.start, b.start) })
	var waits, sameLeaderWaits []time.Duration
	for _, o := range submissions {
		waited, ignoredPeriods := period{o.SentAt, o.EndedAt}, withOverloads
		if o.IsUrgent {
			ignoredPeriods = exemptPeriods
		}
		wait, bound := o.EndedAt.Sub(o.SentAt), tenLeaderBound
		first, last := findSighting(sightings, o.SentAt), findSighting(sightings, o.EndedAt)
		isSameEpoch := first.epoch == last.epoch
		if isSameEpoch && last.view <= first.view+1 {
			bound = oneLeaderBound
		}
		if slices.ContainsFunc(ignoredPeriods, waited.overlaps) {
			cause := "an overload"
			if slices.ContainsFunc(exemptPeriods, waited.overlaps) {
				cause = "more than f faults"
			}
			c.Counts["waits with "+cause]++
			if wait > bound {
				c.Counts["waits over a bound with "+cause]++
			}
			wait, bound = waited.measureLongestGap(ignoredPeriods), tenLeaderBound
		} else if waits = append(waits, wait); isSameEpoch && first.view == last.view {
			sameLeaderWaits = append(sameLeaderWaits, wait)
		}
		if !c.Expect(checkWaitBound, wait <= bound, "%v waited %v with at most f faults, expected at most %v", o, wait, bound) {
			second := int(o.SentAt.Sub(c.StartAt).Seconds())
			c.SlowSeconds[second] = max(c.SlowSeconds[second], wait.Milliseconds())
			c.recordLoadLag(waited)
		}
	}
	c.Counts["waits with at most f faults"] = len(waits)
	c.Expect(checkCoverage, 100*len(waits) >= minBoundedPercent*len(submissions),
		"P7 applies to %d of %d honest submissions, expected at least %d%%", len(waits), len(submissions), minBoundedPercent)
	c.BoundedWaitMilliseconds = summarizeWaits(waits)
	if len(sameLeaderWaits) > 0 {
		p99 := summarizeWaits(sameLeaderWaits)["p99"]
		c.Expect(checkWaitBound, p99 <= sameLeaderBound.Milliseconds(), "p99 without a view change is %d ms, expected at most %v", p99, sameLeaderBound)
	}
}

// recordLoadLag reports the load machine's own lag in each second of a wait that was too long.
func (c *checker) recordLoadLag(waited period) {
	for second := int(waited.start.Sub(c.StartAt).Seconds()); second < len(c.LoadLags) && c.getFaultTime(time.Duration(second)*time.Second) <= waited.end; second++ {
		c.SlowSecondLoadLags[second] = c.LoadLags[second].Milliseconds()
	}
}

// listExemptPeriods returns the periods with more than f faulty members, in order. Each lasts until its last submission
// is answered, up to maxDrainTime later, because that backlog exceeds the load that the bounds assume.
func (c *checker) listExemptPeriods(submissions []*observation) (exempt []period) {
	var times []certificate.Timestamp
	for _, periods := range c.faultyPeriods {
		for _, faulty := range periods {
			times = append(times, faulty.start, faulty.end)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var peakCounts []int
	for i := 1; i < len(times); i++ {
		count := 0
		for _, periods := range c.faultyPeriods {
			if slices.ContainsFunc(periods, func(faulty period) bool { return faulty.start <= times[i-1] && times[i] <= faulty.end }) {
				count++
			}
		}
		switch last := len(exempt) - 1; {
		case count <= check.GetFaultLimit(c.memberCount):
		case last >= 0 && exempt[last].end == times[i-1]:
			exempt[last].end, peakCounts[last] = times[i], max(peakCounts[last], count)
		default:
			exempt, peakCounts = append(exempt, period{times[i-1], times[i]}), append(peakCounts, count)
		}
	}
	for i, faulty := range exempt {
		for _, o := range submissions {
			if faulty.contains(o.SentAt) {
				exempt[i].end = max(exempt[i].end, min(o.EndedAt, faulty.end.Add(maxDrainTime)))
			}
		}
		c.ExemptPeriods = append(c.ExemptPeriods, fmt.Sprintf("%.1f to %.1f s: up to %d faulty members, and then %.1f s of backlog",
			faulty.start.Sub(c.StartAt).Seconds(), faulty.end.Sub(c.StartAt).Seconds(), peakCounts[i], exempt[i].end.Sub(faulty.end).Seconds()))
	}
	return exempt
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
