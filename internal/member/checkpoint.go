package member

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/api/logserver"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func (m *member) newCheckpointCollector() *checkpoint.Collector {
	return checkpoint.NewCollector(checkpoint.Config{
		CouncilID: m.directory.Council.ID(),
		Sign:      m.signCheckpoint,
		Broadcast: func(cosignature certificate.SignedStatement) {
			m.broadcast(&wire.Cosignature{SignedStatement: cosignature})
		},
	})
}

func (m *member) signCheckpoint(header *certificate.Header, membership *certificate.Membership) (certificate.SignedStatement, bool) {
	if self, isMember := membership.Find(m.self); isMember {
		if cosignature, err := m.keyring.SignCheckpoint(self.SigningKey, header); err == nil {
			return *cosignature, true
		}
	}
	return certificate.SignedStatement{}, false
}

func (m *member) registerAuditRoutes() {
	m.server.Handle(logstore.RoutePrefix, logserver.NewHandler(logserver.Config{
		Store: m.ledger.Store, LatestNote: m.checkpoints.LatestNote, RequireAuditor: m.server.RequireAuditor, GetAuditorName: api.GetReaderName,
	}))
}
