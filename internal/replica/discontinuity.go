package replica

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/state"
)

var errTimeDiscontinuity = fmt.Errorf("%w: it does not know the length of the last outage, so it cannot check an approval's age yet", ErrNotReady)

// mayRedeem reports whether this member knows the age of every approval that the log would accept.
// Before certificate.Rules5 no statement could end a discontinuity of all members, so it delays nothing.
func (r *Replica) mayRedeem() bool {
	directory := r.machine.Directory()
	return !r.clock.HasDiscontinuity(r.reading, directory.Time()) || directory.Rules() < certificate.Rules5
}

// checkRedemption refuses a redemption for which this member would not vote.
func (r *Replica) checkRedemption(input *state.Input) error {
	if request := input.Request(); request != nil && request.Kind == certificate.RequestRedeem && !r.mayRedeem() {
		return errTimeDiscontinuity
	}
	return nil
}

// trackDiscontinuity ignores the commits of earlier views, since later blocks from before the outage may follow them.
func (r *Replica) trackDiscontinuity(commit *consensus.Commit) {
	if commit.Blocks[0].Height == 1 { // a genesis can be dated in the future
		r.clock.CloseDiscontinuity()
	}
	if r.core.HasViewCommitted() {
		r.clock.ObserveCommit(r.reading, r.core.Tip().LogSize, r.machine.Directory().GetDiscontinuityIndex())
	}
}

// FindDueDiscontinuity returns the number of entries whose age the member does not know, if it must report that to the log.
func (s *Status) FindDueDiscontinuity(now clock.Reading) (logSize uint64, isDue bool) {
	return s.clock.FindDueDiscontinuity(now)
}
