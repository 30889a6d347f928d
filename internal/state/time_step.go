package state

import (
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// After a suspension of all hosts, the log's time omits the suspension until the members restart. From Rules6, each approval and pending
// request is therefore also aged by the steps forward that the wall clocks of a quorum have made since its entry. With f + 1 in
// place of a quorum, the faulty members and one wrong clock could end every approval again and again.
//
// A step may come from a bad time source instead. It then ends with the repair of the clocks, so it removes nothing
// from the state, and what it blocks can still be revoked, denied or cancelled.

const (
	// maxLeadDecrease is the most by which one statement follows a lead that shrinks by itself, which is no step.
	maxLeadDecrease = 2 * minTimeLag
	// maxTimeStepCount bounds clockOffset.steps.
	maxTimeStepCount = 16
)

// timeStep is an increase of the clockOffset by the statement at index.
type timeStep struct {
	index uint64
	// previousOffset is that of the entries before index, and after any earlier step.
	previousOffset time.Duration
}

// clockOffset is the lag that a quorum has logged, or the negation of such a lead.
type clockOffset struct {
	duration time.Duration
	// steps is immutable, and ascends in both fields. Each previousOffset is below duration.
	steps []timeStep
}

// getLag returns how far the wall clocks of a quorum are ahead of the log's time, or 0.
func (o *clockOffset) getLag() time.Duration { return max(0, o.duration) }

// sumStepsAfter returns the time that the log has omitted since the entry at index.
func (o *clockOffset) sumStepsAfter(index uint64) time.Duration {
	for _, step := range o.steps {
		if index < step.index {
			return o.duration - step.previousOffset
		}
	}
	return 0
}

// moveTo returns o after the statement at index has changed its duration.
func (o *clockOffset) moveTo(duration time.Duration, index uint64) clockOffset {
	steps, increase := slices.Clone(o.steps), duration-o.duration
	switch {
	case increase <= 0:
		steps = slices.DeleteFunc(steps, func(step timeStep) bool { return step.previousOffset >= duration })
	case o.duration < 0 && increase <= maxLeadDecrease:
		for i := range steps {
			steps[i].previousOffset += increase
		}
	case increase > timeLagTolerance:
		steps = append(steps, timeStep{index, o.duration})
	}
	if len(steps) > maxTimeStepCount {
		// The entries after the smallest step count as older than it, which errs least, and towards an expiry.
		smallest := 0
		for i := range maxTimeStepCount {
			if steps[i+1].previousOffset-steps[i].previousOffset < steps[smallest+1].previousOffset-steps[smallest].previousOffset {
				smallest = i
			}
		}
		steps[smallest].index = steps[smallest+1].index
		steps = slices.Delete(steps, smallest+1, smallest+2)
	}
	return clockOffset{duration, steps}
}

func readSignedDuration(input *cryptobyte.String, duration *time.Duration) bool {
	var nanoseconds uint64
	ok := input.ReadUint64(&nanoseconds)
	*duration = time.Duration(nanoseconds)
	return ok
}

// timeStepSection has the body nanoseconds: i64 ‖ list<index: u64 ‖ previous_nanoseconds: i64>.
var timeStepSection = snapshotSection{
	name:      "time_step",
	countRows: func(d *Directory) int { return int(min(d.clockOffset.duration.Abs(), 1)) + len(d.clockOffset.steps) },
	write: func(d *Directory, builder *cryptobyte.Builder) {
		builder.AddUint64(uint64(d.clockOffset.duration))
		codec.AddList(builder, d.clockOffset.steps, func(step *timeStep, builder *cryptobyte.Builder) {
			builder.AddUint64(step.index)
			builder.AddUint64(uint64(step.previousOffset))
		})
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		return readSignedDuration(input, &d.clockOffset.duration) &&
			codec.ReadList(input, &d.clockOffset.steps, maxTimeStepCount, func(step *timeStep, input *cryptobyte.String) bool {
				return input.ReadUint64(&step.index) && readSignedDuration(input, &step.previousOffset)
			})
	},
}

// listTimeLagReports returns, sorted, the last lag of each current member.
func (d *Directory) listTimeLagReports() (durations []time.Duration) {
	for _, member := range d.Membership().Members() {
		durations = append(durations, d.findTimeLagReport(member.ID).duration)
	}
	slices.Sort(durations)
	return durations
}

// computeClockOffset returns the highest lag that a quorum of the current members reach, or the negation of the highest such lead.
func (d *Directory) computeClockOffset() time.Duration {
	if d.Rules() < certificate.Rules6 {
		return 0
	}
	durations, quorumSize := d.listTimeLagReports(), d.Membership().QuorumSize()
	return max(0, durations[len(durations)-quorumSize]) + min(0, durations[quorumSize-1])
}

// HasUnloggedTimeStep reports whether a wall clock that is lag ahead of council time shows a step that decisions do not allow for yet.
func (d *Directory) HasUnloggedTimeStep(lag time.Duration) bool {
	// One tolerance is for the member's own statement, and one for the difference between correct clocks.
	return d.Rules() >= certificate.Rules6 && min(lag, maxTimeLag) > d.clockOffset.duration+2*timeLagTolerance
}

// NeedsKnownTime reports whether request is a redemption or an approving review, which an omitted outage could make too late.
// A member that doubts the log's time neither admits such a request nor votes for its acceptance, and as the leader defers it.
func NeedsKnownTime(request *certificate.Request) bool {
	return request.Kind == certificate.RequestRedeem || request.Kind == certificate.RequestReview && request.Approve
}

// isExpiredByWallClocks reports whether a time step prevents a redemption of cited. A use
// window that starts at NotBefore is a time of day, so the whole lag applies to it.
func (d *Directory) isExpiredByWallClocks(cited *citedApproval) bool {
	omitted := d.clockOffset.sumStepsAfter(cited.index)
	if cited.request.NotBefore != 0 {
		omitted = max(omitted, d.clockOffset.getLag())
	}
	return !cited.isRevocation && d.time.Add(omitted) >= cited.expiry
}

// isPastDeadlineByWallClocks reports whether a time step prevents an approval of pending.
func (d *Directory) isPastDeadlineByWallClocks(pending *Pending) bool {
	omitted := d.clockOffset.sumStepsAfter(pending.Index)
	return omitted > 0 && d.time.Add(omitted) >= pending.Deadline
}
