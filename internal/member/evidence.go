package member

import (
	"encoding/base64"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/consensus/evidence"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// lookupPauseFactor limits QC lookups, which Byzantine members can cause, to a twentieth of the time.
const lookupPauseFactor = 19

const proofRetryInterval = 10 * time.Second

func (h *host) StartQCLookup(height uint64) {
	h.group.Go(func() error {
		startedAt := time.Now()
		qc, err := h.ledger.Store.ReadCommitQC(h.ctx, height)
		if err != nil {
			h.logger.Debug("cannot compare a vote with the stored QC", "height", height, "error", err)
		}
		h.sleep(lookupPauseFactor * time.Since(startedAt))
		h.postEvent(func(r *replica.Replica, _ clock.Reading) { r.FinishQCLookup(qc) })
		return nil
	})
}

// restoreProofs gives r the proofs that earlier runs have stored, and the statements from which it may make more.
func (m *member) restoreProofs(r *replica.Replica) {
	proofs, err := memberdir.LoadProofs(m.options.FS, m.directory.DataPath, m.directory.Council.ID())
	if err != nil {
		m.logger.Error("ignoring stored evidence that cannot be loaded", "error", err)
	}
	r.RestoreProofs(proofs)
	statements, err := memberdir.LoadStatements(m.options.FS, m.directory.DataPath)
	if err != nil {
		m.logger.Error("ignoring stored statements that cannot be loaded", "error", err)
	}
	r.RestorePinned(statements)
}

// storeNewPinned starts to write the statements that the replica has pinned. After a failure they remain only in memory.
func (m *member) storeNewPinned(l *loop) {
	statements := l.replica.TakeNewPinned()
	if len(statements) == 0 {
		return
	}
	m.group.Go(func() error {
		l.statementsMutex.Lock()
		defer l.statementsMutex.Unlock()
		if err := memberdir.AppendStatements(m.options.FS, m.directory.DataPath, statements, evidence.MaxPinnedCount); err != nil {
			m.logger.Error("cannot store unsettled statements", "count", len(statements), "error", err)
		}
		return nil
	})
}

// storeNewProofs starts to write the proofs that r has found, since nobody can make them again.
func (m *member) storeNewProofs(r *replica.Replica) {
	for _, proof := range r.TakeNewProofs() {
		m.logger.Warn("holding evidence of conflicting statements", "signer", proof.Member(), "evidence", base64.StdEncoding.EncodeToString(proof.Encode()))
		m.group.Go(func() error {
			for {
				err := memberdir.SaveProof(m.options.FS, m.directory.DataPath, proof)
				if err == nil {
					return nil
				}
				m.logger.Error("cannot store evidence, and will try again", "signer", proof.Member(), "error", err)
				if err := wait.Sleep(m.ctx, proofRetryInterval); err != nil {
					return err
				}
			}
		})
	}
}
