package cli

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// correctClock compares the client's clock with the council's, and reports whether that succeeded.
// Otherwise it prints a warning that begins with usage.
func (s *session) correctClock(usage string) bool {
	ctx, cancel := s.newContextWithTimeout(min(s.flags.timeout, hintTimeout))
	defer cancel()
	err := s.client.CheckClock(ctx)
	if err != nil {
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: %s this machine's time: %s\n", usage, codec.EscapeLines(err.Error()))
	}
	return err == nil
}

// fetchCouncilTime returns the time from which an age in a flag counts.
func (s *session) fetchCouncilTime() time.Time {
	s.correctClock("an age counts from")
	return s.client.Now()
}

// renewPin confirms the membership if its record is due for renewal. It is for a command whose result
// needs no confirmation, which would otherwise fail with a stale pin despite daily use.
func (s *session) renewPin() {
	renewalAge := pinfile.GetRenewalAge(s.flags.maxPinAge)
	if pinfile.LoadClientPin(s.flags.pinned, renewalAge).CheckAge(renewalAge) == nil {
		return
	}
	ctx, cancel := s.newContextWithTimeout(min(s.flags.timeout, hintTimeout))
	defer cancel()
	_, _ = s.client.UpdateCouncil(ctx) // the next run tries again
}
