package member

import (
	"context"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/signer"
)

const (
	// storeSyncInterval bounds the committed blocks that only the WAL holds durably.
	storeSyncInterval = 500 * time.Millisecond
	snapshotInterval  = 5 * time.Second
	repairInterval    = 5 * time.Second
	retiredRetryDelay = 250 * time.Millisecond
)

func (m *member) openLedger() (err error) {
	options := m.options.Ledger
	options.Logger = m.logger
	m.ledger, err = ledger.Open(m.options.FS, m.directory.DataPath, m.directory.Council, m.directory.GenesisEntries, options)
	return err
}

func (m *member) newSyncClient(bytesPerSecond int) *statesync.Client {
	return statesync.NewClient(m.newSyncConfig(bytesPerSecond))
}

func (m *member) newRepairClient() *statesync.Client {
	config := m.newSyncConfig(statesync.ComputeBackfillRate(m.ledger.Store.CountMissingEntries()))
	throttle := newThrottle(statesync.MaxBackfillRate)
	config.ArchiveThrottle = throttle
	if m.archiver != nil {
		config.BackfillEvicted = func(ctx context.Context, gap logstore.Gap) (bool, error) {
			return m.archiver.BackfillEvicted(ctx, gap, throttle)
		}
	}
	return statesync.NewClient(config)
}

func (m *member) newSyncConfig(bytesPerSecond int) statesync.Config {
	return statesync.Config{
		Self: m.self, Ledger: m.ledger, OpenStream: m.transport.OpenStream, Throttle: newThrottle(bytesPerSecond), Logger: m.logger,
		GetLeader: func() certificate.MemberID { return m.status.Load().Leader }, SelectRepairable: m.selectRepairable, ConfirmTransitions: m.confirmTransitions,
		OpenRemovedMemberStream: m.transport.OpenRemovedMemberStream, HasOffered: m.transport.HasOffered, VerifySummary: searchindex.VerifySummary,
	}
}

// startSync starts to serve the log to peers, and to keep it durable and whole.
func (m *member) startSync() {
	server := statesync.NewServer(m.ledger, statesync.DefaultServeRate)
	server.IsCurrent = m.isCurrent
	server.ReadSummary = m.indexer.GetDirectory().ReadSummary
	m.transport.HandleStream(func(ctx context.Context, from certificate.MemberID, stream net.Conn) {
		if m.options.WrapStream != nil {
			stream = m.options.WrapStream(stream)
		}
		server.ServeStream(ctx, from, stream)
	})
	m.transport.AcceptOffers(m.isDisplacedKey)
	m.runPeriodically(offerRetryDelay, m.offerStreams)
	m.runPeriodically(storeSyncInterval, m.syncStore)
	m.runPeriodically(snapshotInterval, m.ledger.SaveSnapshot)
	m.runPeriodically(repairInterval, func() error { m.repairLog(); return nil })
}

// isCurrent reports whether the member's log ends at a recent block of the latest membership.
func (m *member) isCurrent() bool {
	return m.confirmation.isCurrent(m.readClock(), m.ledger.Store.Tip().Header.Time)
}

// repairLog fills the gaps in the log from peers. A member votes without old
// history, so a failure only waits for the next attempt.
func (m *member) repairLog() {
	if !m.ledger.HasState() {
		return // Catch-up is fetching what the state needs, which comes first.
	}
	// Only a membership change assigns an evicted segment, and the search for one visits every segment.
	council := m.ledger.Council()
	if m.repairClient == nil && council == m.repairedCouncil && len(m.ledger.Store.Gaps()) == 0 {
		return
	}
	if m.repairClient == nil {
		m.repairClient = m.newRepairClient()
	}
	if err := m.repairClient.Repair(m.ctx); len(m.ledger.Store.Gaps())+len(m.ledger.Store.ListEvictedAssigned()) == 0 {
		m.repairClient, m.repairedCouncil = nil, council
	} else if err != nil && m.ctx.Err() == nil {
		m.logger.Warn("cannot restore a part of the log from peers", "error", err)
	}
}

// syncStore makes the log durable, and then the membership changes.
func (m *member) syncStore() error {
	height, err := m.ledger.Sync()
	if err == nil {
		m.storedHeight.Store(height)
	}
	return err
}

// restoreMissingState catches up if the ledger cannot rebuild its state alone,
// or if consensus would run under a membership known to be retired. The blocks
// up to the membership change may be only in the WALs of those who voted.
func (m *member) restoreMissingState() error {
	for isRetry := false; !m.ledger.HasState() || m.isMembershipRetired(); isRetry = true {
		if isRetry { // CatchUp also returns if no peer has more
			m.sleep(retiredRetryDelay)
		}
		_, stored, err := signer.ReadStored(m.options.FS, m.directory.DataPath, m.storedHeight.Load())
		if err != nil {
			return err
		}
		if err := m.ledger.RecoverCertified(stored.Blocks, stored.CommitQC); err != nil {
			return err
		}
		if err := m.newSyncClient(statesync.MaxDownloadRate).CatchUp(m.ctx); err != nil {
			return err
		}
	}
	return nil
}

// explainRestoration sets the reason of the status for a restoreMissingState that precedes the replica, and may last as long as no peer answers.
func (m *member) explainRestoration() {
	status := *m.status.Load()
	switch {
	case m.isMembershipRetired():
		status.Reason = "its log ends under a retired membership, and no peer has served the blocks up to the change yet"
	case !m.ledger.HasState():
		status.Reason = "it cannot rebuild its state from its own disk, and no peer has served one yet"
	}
	m.status.Store(&status)
}

func (m *member) isMembershipRetired() bool {
	_, found := m.ledger.FindNextTransition()
	return found
}

func (m *member) runBulkSync() error {
	if err := m.newSyncClient(statesync.MaxDownloadRate).CatchUp(m.ctx); err != nil {
		return err
	}
	if err := m.restoreMissingState(); err != nil {
		return err
	}
	m.postEvent(func(r *replica.Replica, now clock.Reading) { r.FinishBulkSync(now) })
	return nil
}
