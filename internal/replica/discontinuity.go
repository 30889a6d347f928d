package replica

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/state"
)

var errTimeDiscontinuity = fmt.Errorf("%w: it does not know the length of the last outage, so it cannot check an approval's age or a review's deadline yet", ErrNotReady)

var errTimeStep = fmt.Errorf("%w: its wall clock has just stepped forward, so it cannot check an approval's age or a review's deadline yet", ErrNotReady)

// timeStepTimeout is how long a member waits for a quorum to log a step of its wall clock. It covers the gap between two statements.
const timeStepTimeout = 10 * time.Second

// mayRedeem reports whether this member knows the age of every approval and pending request that the log would accept.
func (r *Replica) mayRedeem() bool { return !r.hasDiscontinuity() && !r.awaitsTimeStep() }

// hasDiscontinuity is false before certificate.Rules5, where no statement could end a discontinuity of all members.
func (r *Replica) hasDiscontinuity() bool {
	directory := r.machine.Directory()
	return r.clock.HasDiscontinuity(r.reading, directory.Time()) && directory.Rules() >= certificate.Rules5
}

// awaitsTimeStep reports whether all hosts may just have been suspended, so that a quorum is about to log a step.
func (r *Replica) awaitsTimeStep() bool {
	return r.hasUnloggedStep() && !r.clockPoll.IsStepRefuted(r.reading)
}

// hasUnloggedStep reports whether the wall clock has just stepped forward, as after a suspension, and decisions do not allow for that yet.
func (r *Replica) hasUnloggedStep() bool {
	memberClock := r.clock
	memberClock.RecordStep(r.reading)
	isRecent := memberClock.CouncilTime(r.reading).Sub(memberClock.GetStepTime()) < timeStepTimeout
	return isRecent && r.hasUnloggedLag()
}

// hasUnloggedLag is hasUnloggedStep for a step of any age, such as that of a host that resumed long before the quorum.
func (r *Replica) hasUnloggedLag() bool {
	directory := r.machine.Directory()
	memberClock := r.clock
	return directory.HasUnloggedTimeStep(r.reading.Wall.Sub(memberClock.FollowLog(r.reading, directory.Time())))
}

// checkRedemption refuses a redemption or an approving review for which this member would not vote.
func (r *Replica) checkRedemption(input *state.Input) error {
	switch request := input.Request(); {
	case request == nil || !state.NeedsKnownTime(request):
		return nil
	case r.hasDiscontinuity():
		return errTimeDiscontinuity
	case r.awaitsTimeStep():
		return errTimeStep
	}
	return nil
}

// trackDiscontinuity ignores a commit that more blocks from before the outage may follow.
func (r *Replica) trackDiscontinuity(commit *consensus.Commit) {
	if commit.Blocks[0].Height == 1 { // a genesis can be dated in the future
		r.clock.CloseDiscontinuity()
	}
	if r.core.HasCommittedEarlierBlocks() {
		r.clock.ObserveCommit(r.reading, r.core.Tip().LogSize, r.machine.Directory().GetDiscontinuityIndex())
	}
}

// FindDueDiscontinuity returns the number of entries whose age the member does not know, if it must report that to the log.
func (s *Status) FindDueDiscontinuity(now clock.Reading) (logSize uint64, isDue bool) {
	return s.clock.FindDueDiscontinuity(now)
}
