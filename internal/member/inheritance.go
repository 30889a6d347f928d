package member

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// loadInheritedParts lets this member lead a successor council that has yet to load its inherited
// state. Without the parts it still votes and catches up, since each cut carries its own.
func (m *member) loadInheritedParts() error {
	if !m.ledger.Machine.Directory().IsLoading() {
		return nil
	}
	link, err := certificate.ReadInheritanceLink(m.directory.GenesisEntries)
	if err != nil {
		return err
	}
	parts, err := memberdir.LoadInheritedState(m.directory.Path, link)
	if err != nil {
		m.logger.Warn("this member cannot lead until the council has loaded the state of its predecessor", "error", err)
		m.lacksInheritedParts = true
		return nil
	}
	m.ledger.Machine.SetInheritedParts(parts)
	return nil
}

// explainLoading adds to health that the member decides nothing until it has the inherited state.
func (m *member) explainLoading(health replica.Health) replica.Health {
	err := m.ledger.Machine.Directory().CheckLoaded()
	if err == nil {
		return health
	}
	reason := err.Error()
	if m.lacksInheritedParts {
		reason += "; this member cannot lead, because it has no valid " + memberdir.InheritedStateFile
	}
	if health.Reason != "" {
		reason += "; " + health.Reason
	}
	health.Reason = reason
	return health
}
