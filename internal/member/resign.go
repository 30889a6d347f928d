package member

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// resignTimeout bounds how long a member that is told to stop waits for its peers to take over.
const resignTimeout = 500 * time.Millisecond

// resignWhenDone waits for the end of stopRequest, and then hands over what depends on this member.
func (m *member) resignWhenDone(stopRequest context.Context) {
	select {
	case <-m.ctx.Done():
		return
	case <-stopRequest.Done():
	}
	ctx, cancel := context.WithTimeout(m.ctx, resignTimeout)
	defer cancel()
	select {
	case m.events <- func(r *replica.Replica, now clock.Reading) { r.Resign(now) }:
		m.wakeLoop()
	case <-ctx.Done():
	}
	for status := m.Status(); status.State == replica.StateVoting && !status.CanStop; status = m.Status() {
		if wait.Sleep(ctx, statusInterval/2) != nil {
			return
		}
	}
}
