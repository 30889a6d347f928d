package member

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// lookupPauseFactor limits QC lookups, which Byzantine members can cause, to a twentieth of the time.
const lookupPauseFactor = 19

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
