package member

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/api/logserver"
	"github.com/bulwark-council/bulwark/internal/api/query"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// checkpointSaveInterval bounds the checkpoints that a crash loses. A save verifies one cosignature of each member.
const checkpointSaveInterval = 5 * time.Second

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

// loadCheckpoint opens the checkpoint of an earlier run. A member works without one.
func (m *member) loadCheckpoint() *checkpoint.File {
	file := checkpoint.NewFile(m.options.FS, m.directory.DataPath)
	if err := file.Load(m.ledger.Council()); err != nil {
		m.logger.Warn("ignoring the stored checkpoint", "error", err)
	}
	return file
}

// saveCheckpoints stores the latest checkpoint periodically, and once more when the member stops.
func (m *member) saveCheckpoints(file *checkpoint.File) error {
	for delay, isRunning := rand.N(checkpointSaveInterval), true; isRunning; delay = checkpointSaveInterval {
		isRunning = wait.Sleep(m.ctx, delay) == nil
		if err := file.Save(m.checkpoints.LatestNote(), m.syncStore); err != nil {
			return fmt.Errorf("store the checkpoint: %w", err)
		}
	}
	return nil
}

func (m *member) registerAuditRoutes(checkpointFile *checkpoint.File) {
	getLatestNote := func() []byte {
		return checkpointFile.SelectNote(m.checkpoints.LatestNote(), m.ledger.Store.Tip().Header.LogSize)
	}
	m.server.Handle(segment.RoutePrefix, logserver.NewHandler(logserver.Config{
		Store: m.ledger.Store, Indexer: m.indexer, LatestNote: getLatestNote, RequireAuditor: m.server.Queries.RequireAuditor, GetAuditorName: query.GetReaderName,
		GetLogTime: func() time.Time { return m.status.Load().ExtrapolateLogTime(time.Since(m.startedAt)) },
	}))
}
