package member

import (
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// cosignatureSpread is the longest delay of a cosignature. All members sign the
// same block, and their messages would delay the next ones if they came at once.
const cosignatureSpread = 400 * time.Millisecond

func (m *member) newCheckpointCollector() *checkpoint.Collector {
	return checkpoint.NewCollector(checkpoint.Config{
		CouncilID: m.directory.Council.ID(),
		Sign:      m.signCheckpoint,
		Broadcast: func(cosignature certificate.SignedStatement) {
			time.AfterFunc(rand.N(cosignatureSpread), func() { m.broadcast(&wire.Cosignature{SignedStatement: cosignature}) })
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
	m.server.Handle(audit.Prefix, audit.NewHandler(audit.ServerConfig{
		Store: m.ledger.Store, LatestNote: m.checkpoints.LatestNote, RequireAuditor: m.server.RequireAuditor,
	}))
}
