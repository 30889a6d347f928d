package member

import (
	"encoding/base64"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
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

// restoreProofs gives r the proofs that earlier runs have stored.
func (m *member) restoreProofs(r *replica.Replica) {
	proofs, err := memberdir.LoadProofs(m.options.FS, m.directory.DataPath, m.directory.Council.ID())
	if err != nil {
		m.logger.Error("ignoring stored evidence that cannot be loaded", "error", err)
	}
	r.RestoreProofs(proofs)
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
