package replica

import (
	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxStoreLagBytes bounds the committed blocks that the log store has yet to make durable. They stay in
	// memory, and a restart commits them under one QC, so they must fit what a reader of the log accepts without one.
	maxStoreLagBytes = 48 << 20
	// minChargedBlockBytes covers a block's QC, and its sector in the WAL.
	minChargedBlockBytes = 4 << 10
)

// diskBacklog tracks what waits for the disk. A member can commit on its peers' votes alone, so nothing else bounds that.
type diskBacklog struct {
	// unsyncedBlocks are committed and not known to be durable in the log store, lowest first.
	unsyncedBlocks []unsyncedBlock
	unsyncedBytes  int
	// hasSuspendedCore reports that the core is suspended until the backlog drains, and not for bulk catch-up.
	hasSuspendedCore bool
}

type unsyncedBlock struct {
	height    uint64
	byteCount int
}

func (b *diskBacklog) addBlocks(blocks []*certificate.Block) {
	for _, block := range blocks {
		byteCount := max(block.EncodedSize(), minChargedBlockBytes)
		b.unsyncedBlocks = append(b.unsyncedBlocks, unsyncedBlock{block.Height, byteCount})
		b.unsyncedBytes += byteCount
	}
}

func (b *diskBacklog) removeDurableBlocks(storedHeight uint64) {
	for len(b.unsyncedBlocks) > 0 && b.unsyncedBlocks[0].height <= storedHeight {
		b.unsyncedBytes -= b.unsyncedBlocks[0].byteCount
		b.unsyncedBlocks = b.unsyncedBlocks[1:]
	}
}

// limitDiskBacklog suspends the core while the backlog of the WAL or of the log store is
// over its limit. Afterwards the member catches up as it does after a partition.
func (r *Replica) limitDiskBacklog() {
	backlog := &r.diskBacklog
	backlog.removeDurableBlocks(r.host.GetStoredHeight())
	switch isOverLimit := r.signer.IsBatchFull() || backlog.unsyncedBytes > maxStoreLagBytes; {
	case isOverLimit && !r.core.IsSuspended():
		r.logger.Warn("suspending consensus until the disk finishes its writes", "height", r.core.Tip().Height,
			"is_wal_batch_full", r.signer.IsBatchFull(), "unsynced_log_bytes", backlog.unsyncedBytes)
		backlog.hasSuspendedCore = true
		r.suspendCore()
	case !isOverLimit && backlog.hasSuspendedCore:
		r.logger.Info("resuming consensus", "height", r.core.Tip().Height)
		backlog.hasSuspendedCore = false
		r.resumeFromStore()
	}
}
