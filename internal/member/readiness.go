package member

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
)

const readinessInterval = time.Second

// submitReadiness declares that this program implements the next rules version.
// It is called periodically, and submits until the log holds the declaration.
func (m *member) submitReadiness() error {
	directory := m.ledger.Machine.Directory()
	statement, isDue := directory.FindDueReadiness(m.self)
	if !isDue || m.status.Load().State != replica.StateVoting {
		return nil
	}
	self, _ := directory.Membership().Find(m.self)
	if readiness, err := m.keyring.SignReadiness(self.SigningKey, statement); err != nil {
		m.logger.Debug("cannot declare readiness for the next rules version", "error", err)
	} else {
		m.Submit([]*state.Input{state.NewReadinessInput(*readiness)})
	}
	return nil
}
