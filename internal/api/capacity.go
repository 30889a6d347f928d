package api

import "time"

// A member has spare capacity unless the council is busy or, within congestionMemory, it has refused a submission for overload or
// has had one wait for congestedLatency. Clients then send it copies of the requests that other members may withhold.
// They do so only for older requests, so a council whose latency rises stops inviting copies before they start.
const (
	congestedLatency = 500 * time.Millisecond
	congestionMemory = sweepInterval + congestedLatency
)

func (t *waiterTable) recordWaitLocked(w waiter, now time.Time) {
	if w.isSubmission() && now.Sub(w.receivedAt) >= congestedLatency {
		t.congestedAt = now
	}
}

func (t *waiterTable) markCongested() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.congestedAt = time.Now()
}

func (s *Server) hasSpareCapacity() bool {
	return !s.config.Backend.Status().IsBusy && !s.waiters.isCongested()
}

func (t *waiterTable) isCongested() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.congestedAt) < congestionMemory
}
