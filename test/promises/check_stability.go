package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// complaintAge is how long after a fault the complaints that it caused may replace a leader. That is the 2 s which a leader gets after start-up.
const complaintAge = 2 * time.Second

// listLeaderViews returns, in order, the first report of each view by a member that was not faulty then.
func (c *checker) listLeaderViews() []faults.Event {
	views := slices.DeleteFunc(slices.Clone(c.views), func(event faults.Event) bool {
		at := certificate.TimestampOf(event.Time)
		return event.Epoch == 0 || c.isFaulty(event.Members[0], period{at, at})
	})
	slices.SortFunc(views, func(a, b faults.Event) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.View, b.View), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(views, func(a, b faults.Event) bool { return a.Epoch == b.Epoch && a.View == b.View })
}

// checkLeaderChanges requires that each view change during the load leaves a faulty leader, or follows more than f faults.
func (c *checker) checkLeaderChanges(exemptPeriods []period) {
	views := c.listLeaderViews()
	for i := 1; i < len(views); i++ {
		previous, at := views[i-1], certificate.TimestampOf(views[i].Time)
		if previous.Epoch != views[i].Epoch || at < c.StartAt {
			continue
		}
		recent, cause := period{at.Add(-complaintAge), at}, "from a correct leader"
		if c.isFaulty(previous.Leader, recent) {
			cause = "from a faulty leader"
		} else if slices.ContainsFunc(exemptPeriods, recent.overlaps) {
			cause = "with more than f faults"
		}
		c.Counts["view changes "+cause]++
		c.Expect(checkCorrectLeader, cause != "from a correct leader", "the correct leader %d of epoch %d, view %d was replaced at %v (%s)",
			previous.Leader, previous.Epoch, previous.View, at.Sub(c.StartAt), views[i].Time.UTC().Format(time.TimeOnly+".000"))
	}
	for second := range c.LoadLags {
		at := c.getFaultTime(time.Duration(second) * time.Second)
		next := slices.IndexFunc(views, func(view faults.Event) bool { return certificate.TimestampOf(view.Time) > at })
		if next < 0 {
			next = len(views)
		}
		if now := (period{at, at}); next > 0 && !c.isFaulty(views[next-1].Leader, now) && !slices.ContainsFunc(exemptPeriods, now.overlaps) {
			c.Counts["seconds under a correct leader with at most f faults"]++
		}
	}
}

// checkOverloads requires that each overload reached the log, and that calmBound holds from overloadRecoveryTime after it.
// Beside more than f faults, it requires only the first, and only if the council decided in the first half of the overload.
func (c *checker) checkOverloads(submissions []*observation, exemptPeriods []period, sightings []viewSighting) {
	for _, overload := range c.listOverloads() {
		second, calm := int(overload.end.Sub(c.StartAt).Seconds()), getCalmPeriod(overload)
		isExempt, firstHalf := slices.ContainsFunc(exemptPeriods, overload.overlaps), period{overload.start, overload.start.Add(overload.end.Sub(overload.start) / 2)}
		if !isExempt || slices.ContainsFunc(c.entries, func(entry *certificate.Entry) bool { return firstHalf.contains(entry.Time) }) {
			isLogged := slices.ContainsFunc(c.entries, func(entry *certificate.Entry) bool { return overload.contains(entry.Time) && isSurgeEntry(entry) })
			c.Expect(checkCoverage, isLogged, "the log has no request of the overload that ended at %d s", second)
		}
		if isExempt {
			c.Counts["overloads with more than f faults"]++
			continue
		}
		calm.start = calm.start.Add(overloadRecoveryTime)
		var waits []time.Duration
		for _, o := range submissions {
			if calm.contains(o.SentAt) && findSighting(sightings, o.SentAt) == findSighting(sightings, o.EndedAt) &&
				!slices.ContainsFunc(exemptPeriods, period{o.SentAt, o.EndedAt}.overlaps) {
				waits = append(waits, o.EndedAt.Sub(o.SentAt))
			}
		}
		p99 := summarizeWaits(waits)["p99"]
		c.AfterOverloadMilliseconds[second] = p99
		c.Expect(checkAfterOverload, p99 <= calmBound.Milliseconds(), "p99 after the overload that ended at %d s is %d ms, expected at most %v", second, p99, calmBound)
	}
}
