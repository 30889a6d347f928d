package peers

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

// RouteHistory is one member's current route and the previous one. The previous route stays in effect for
// Measurements.Reply, in which every member learns of the new one. So a change of route loses no message.
type RouteHistory struct {
	current, previous wire.Route
	changedAt         time.Duration
	isKnown           bool
}

// Record sets the current route.
func (h *RouteHistory) Record(now time.Duration, route wire.Route) {
	if !h.isKnown {
		h.current, h.previous, h.isKnown = route, route, true
	} else if route != h.current {
		h.current, h.previous, h.changedAt = route, h.current, now
	}
}

// GetPreviousRoute returns the previous route of history while it is in effect, and then the current one.
func (t *Tracker) GetPreviousRoute(history *RouteHistory) wire.Route {
	if t.now-history.changedAt < t.measured.Reply {
		return history.previous
	}
	return history.current
}
