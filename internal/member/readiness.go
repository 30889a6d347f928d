package member

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
)

const readinessInterval = time.Second

// submitReadiness declares that this program implements the next rules version.
// It is called periodically, and submits until the log holds the declaration.
func (m *member) submitReadiness() error {
	directory := m.ledger.Machine.Directory()
	statement, isDue := directory.FindDueReadiness(m.self)
	if isDue {
		m.SubmitStatement(directory, statement)
	}
	return nil
}

// SubmitStatement signs statement with this member's key in directory and submits it once, if the member votes.
func (m *member) SubmitStatement(directory *state.Directory, statement certificate.Statement) {
	self, isMember := directory.Membership().Find(m.self)
	if !isMember || m.status.Load().State != replica.StateVoting {
		return
	}
	signed, err := m.keyring.SignDeclaration(self.SigningKey, statement)
	if err != nil {
		m.logger.Debug("cannot sign a statement", "kind", statement.Kind, "error", err)
		return
	}
	m.Submit([]*state.Input{state.NewStatementInput(*signed)})
}
