package state

import (
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// After a suspension of all hosts, the log's time omits the suspension until the members restart. From Rules6, the approvals and pending
// requests from before it are therefore also aged by the time step, which is the lag that a quorum has logged. With f + 1 in place of a
// quorum, the faulty members and one wrong clock could end every approval again and again.
//
// The step may come from a bad time source instead. It then ends with the repair of the clocks, so it removes nothing
// from the state, and what it blocks can still be revoked, denied or cancelled.

// timeStep is zero unless a quorum has logged a lag.
type timeStep struct {
	duration time.Duration
	// index is that of the statement that last increased duration by over timeLagTolerance.
	index uint64
}

// timeStepSection has the body nanoseconds: u64 ‖ index: u64.
var timeStepSection = snapshotSection{
	name:      "time_step",
	countRows: func(d *Directory) int { return int(min(d.timeStep.duration, 1)) },
	write: func(d *Directory, builder *cryptobyte.Builder) {
		builder.AddUint64(uint64(d.timeStep.duration))
		builder.AddUint64(d.timeStep.index)
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		return codec.ReadInt64(input, &d.timeStep.duration) && input.ReadUint64(&d.timeStep.index)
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

// computeTimeStep returns the highest lag that a quorum of the current members reach.
func (d *Directory) computeTimeStep() time.Duration {
	if d.Rules() < certificate.Rules6 {
		return 0
	}
	durations := d.listTimeLagReports()
	return max(0, durations[len(durations)-d.Membership().QuorumSize()])
}

// updateTimeStep follows a statement of a time lag.
func (e *executor) updateTimeStep() {
	switch duration := e.computeTimeStep(); {
	case duration == 0:
		e.timeStep = timeStep{}
	case duration > e.timeStep.duration+timeLagTolerance:
		e.timeStep = timeStep{duration, e.logSize}
	default:
		e.timeStep.duration = duration
	}
}

// HasUnloggedTimeStep reports whether a wall clock that is lag ahead of council time shows a step that decisions do not allow for yet.
func (d *Directory) HasUnloggedTimeStep(lag time.Duration) bool {
	// One tolerance is for the member's own statement, and one for the difference between correct clocks.
	return d.Rules() >= certificate.Rules6 && min(lag, maxTimeLag) > d.timeStep.duration+2*timeLagTolerance
}

// isExpiredByWallClocks reports whether the time step prevents a redemption of cited. The log's
// time ages an approval from after the step correctly, unless its use window is a time of day.
func (d *Directory) isExpiredByWallClocks(cited *citedApproval) bool {
	isAffected := cited.index < d.timeStep.index || cited.request.NotBefore != 0
	return isAffected && !cited.isRevocation && d.time.Add(d.timeStep.duration) >= cited.expiry
}

// isPastDeadlineByWallClocks reports whether the time step prevents an approval of pending.
func (d *Directory) isPastDeadlineByWallClocks(pending *Pending) bool {
	return pending.Index < d.timeStep.index && d.time.Add(d.timeStep.duration) >= pending.Deadline
}
