package query

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// findStepEnd returns the time after which clients may age an approval by council time although the wall clock
// is ahead of it. An approval that was decided before the log recorded the lag may have missed the end of a time window.
func (s *Service) findStepEnd(times replica.Times) certificate.Timestamp {
	directory := s.Machine.Directory()
	if times.SteppedAt == 0 || directory.Rules() < certificate.Rules5 {
		return times.SteppedAt
	}
	lagStart, isLogged := directory.FindTimeLagStart(times.Wall.Sub(times.Council))
	if !isLogged {
		return 0
	}
	// Clients add MaxSkew for the error of a member's clock, which the time of an entry does not have.
	return max(times.SteppedAt, lagStart.Add(-clock.MaxSkew))
}
