package member

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// snapshotSyncPassCount passes of a storage task separate two comparisons of the kept snapshots with a peer's.
	snapshotSyncPassCount = 30
	// archiveDeletionPassCount passes separate a deletion from that of its objects, so every member has compared its snapshots meanwhile.
	archiveDeletionPassCount = 45
	// snapshotReplayBytesPerSecond is about 50,000 entries a second, and a fifteenth of a core.
	snapshotReplayBytesPerSecond = 16 << 20
	snapshotFetchBytesPerSecond  = 12 << 20
)

// startRetention keeps snapshots beside the log, and deletes the entries that the council has let expire.
func (m *member) startRetention(factory promauto.Factory) {
	client := m.newSyncClient(snapshotFetchBytesPerSecond)
	m.runStorageTask("retention", factory, func() error {
		if err := m.ledger.KeepSnapshot(); err != nil || !m.isCurrent() { // CanDelete would refuse
			return err
		}
		if err := client.DeleteExpired(m.ctx); !logstore.IsMissing(err) || len(m.ledger.Store.Gaps()) == 0 {
			return err
		}
		return nil // the repair comes first
	})
	synchronizer := &snapshotSynchronizer{member: m, client: m.newSyncClient(snapshotFetchBytesPerSecond)}
	m.runStorageTask("snapshots", factory, synchronizer.runPass)
	m.runStorageTask("held", factory, (&heldFetcher{member: m}).runPass)
	addGauge := func(name, help string, read func(state.Retention) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(m.ledger.Machine.Directory().GetRetention()) })
	}
	addGauge("bulwark_log_start_index", "Index of the first entry that this member has not deleted.",
		func(state.Retention) float64 { return float64(m.ledger.Store.GetStart().LogSize) })
	addGauge("bulwark_legal_holds", "Legal holds in force. Each stops all deletion.",
		func(retention state.Retention) float64 { return float64(len(retention.LegalHolds)) })
	addGauge("bulwark_deletion_notice_end_time_seconds", "Log time at which the running notice of a deletion ends, or 0.",
		func(retention state.Retention) float64 { return float64(retention.NoticeEnd.Time().Unix()) })
}

// getDeletionLimit is 0 unless the member is current, since an old state may lack a legal hold.
func (m *member) getDeletionLimit() certificate.Timestamp {
	if !m.isCurrent() {
		return 0
	}
	return m.ledger.GetDeletionLimit()
}

// waitForLaterBlock returns once the state has a block that was built after the call, and so every legal hold that was
// committed before it. It fails if the member stops being current first, as one that is cut off does.
func (m *member) waitForLaterBlock(ctx context.Context) error {
	callTime := max(m.status.Load().GetTimes(m.readClock()).Council, m.ledger.Store.Tip().Header.Time)
	for m.ledger.Machine.Directory().Time() <= callTime {
		if !m.isCurrent() {
			return errors.New("the member is not current")
		}
		if err := wait.Sleep(ctx, confirmationWaitInterval); err != nil {
			return err
		}
	}
	return nil
}

// mayBeDeleted lets a member that knows of no retention upload, however old its log: the council may be halted, and
// a member that was only cut off deletes the objects again. A removed machine never would.
func (m *member) mayBeDeleted(blockTime time.Time) bool {
	directory := m.ledger.Machine.Directory()
	if retention := directory.GetRetention(); retention.DayCount == 0 && retention.ExpiryTime == 0 && m.isMemberOf(m.ledger.Council().Membership()) {
		return false
	}
	return directory.MayExpireBy(certificate.TimestampOf(blockTime), certificate.TimestampOf(time.Now()))
}

// deleteArchivedObjects follows the member's own deletions.
func (m *member) deleteArchivedObjects() error {
	return m.archiver.DeleteExpired(m.ctx, time.Now(), archiveDeletionPassCount*m.getStorageTaskInterval())
}

// snapshotSynchronizer obtains the kept snapshots that the member did not take itself.
type snapshotSynchronizer struct {
	member *member
	client *statesync.Client
	// remainingPassCount passes are skipped while the log has no gap.
	remainingPassCount int
	// replayedIndex is the end of the last range whose snapshots were computed.
	replayedIndex uint64
}

func (s *snapshotSynchronizer) runPass() (err error) {
	m := s.member
	hasGaps := len(m.ledger.Store.Gaps()) > 0 // a later base may show that a gap has been deleted
	s.remainingPassCount--
	if !m.ledger.HasState() || s.remainingPassCount > 0 && !hasGaps {
		return nil
	}
	fetchedCount, err := s.client.FetchSnapshots(m.ctx)
	if err != nil {
		m.logger.Debug("cannot compare the kept snapshots with a peer's", "error", err)
	}
	if err != nil || fetchedCount > 0 || hasGaps {
		s.remainingPassCount = 0
		return nil
	}
	previousIndex := s.replayedIndex
	s.replayedIndex, err = m.ledger.ComputeSnapshots(m.ctx, previousIndex, newThrottle(snapshotReplayBytesPerSecond))
	if s.replayedIndex == previousIndex {
		s.remainingPassCount = snapshotSyncPassCount
	}
	return err
}
