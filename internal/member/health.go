package member

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

const healthLogInterval = 250 * time.Millisecond

// GetHealth implements api.Backend.
func (m *member) GetHealth() replica.Health {
	status := m.status.Load()
	health := status.AssessHealth(time.Since(m.startedAt))
	if health.State == replica.StateVoting && m.isUnconfirmedBesideQuorum(status) {
		health = replica.Health{State: replica.StateSyncing, Reason: "it cannot confirm the membership, and accepts no block until then"}
	}
	if ids := m.ListUndialablePeers(); len(ids) > 0 && !health.IsReady() {
		health.Reason += fmt.Sprintf("; it cannot dial the members %d", ids)
	}
	if retired := m.confirmation.unsupported.Load(); retired != nil && !health.IsReady() && retired.Hash() == m.ledger.Council().Membership().Hash() {
		health.Reason = trustroot.NewUnconfirmedError(retired, true).Error()
	}
	return m.explainLoading(health)
}

// isUnconfirmedBesideQuorum reports whether admitMessage drops every block although enough peers are live to answer a poll.
func (m *member) isUnconfirmedBesideQuorum(status *replica.Status) bool {
	return m.confirmation.hasPollFailed.Load() && !m.confirmation.isYoungerThan(confirmationLifetime) &&
		status.LivePeerCount+1 >= m.ledger.Council().Membership().QuorumSize()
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
