package member

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

const healthLogInterval = 250 * time.Millisecond

// GetHealth implements api.Backend.
func (m *member) GetHealth() replica.Health {
	health := m.status.Load().AssessHealth(time.Since(m.startedAt))
	if retired := m.confirmation.unsupported.Load(); retired != nil && !health.IsReady() && retired.Hash() == m.ledger.Council().Membership().Hash() {
		health.Reason = trustroot.NewUnconfirmedError(retired, true).Error()
	}
	return m.explainLoading(health)
}

// MeasureDiskWait implements api.Backend.
func (m *member) MeasureDiskWait() time.Duration {
	return m.status.Load().MeasureDiskWait(time.Since(m.startedAt))
}

// GetTimes implements api.Backend.
func (m *member) GetTimes() replica.Times { return m.status.Load().GetTimes(m.readClock()) }

// startHealthLog logs each new reason why the member is not ready. It runs beside the consensus loop, which may be blocked.
func (m *member) startHealthLog() {
	previous := m.GetHealth()
	m.runPeriodically(healthLogInterval, func() error {
		health := m.GetHealth()
		if health != previous && !health.IsReady() {
			m.logger.Info("not deciding", "state", health.State.String(), "reason", health.Reason)
		}
		previous = health
		return nil
	})
}
