package member

import (
	"context"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/statesync"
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
	m.ledger, err = statesync.OpenLedger(m.options.FS, m.directory.DataPath, m.directory.Council, m.directory.GenesisEntries, options)
	return err
}

func (m *member) newSyncClient(bytesPerSecond int) *statesync.Client {
	return statesync.NewClient(statesync.Config{
		Self: m.self, Ledger: m.ledger, OpenStream: m.transport.OpenStream, Throttle: newThrottle(bytesPerSecond), Logger: m.logger,
		GetLeader: func() certificate.MemberID { return m.status.Load().Leader },
	})
}

// startSync starts to serve the log to peers, and to keep it durable and whole.
func (m *member) startSync() {
	server := statesync.NewServer(m.ledger, statesync.DefaultServeRate)
	m.transport.HandleStream(func(ctx context.Context, from certificate.MemberID, stream net.Conn) {
		if m.options.WrapStream != nil {
			stream = m.options.WrapStream(stream)
		}
		server.ServeStream(ctx, from, stream)
	})
	m.runPeriodically(storeSyncInterval, m.syncStore)
	m.runPeriodically(snapshotInterval, m.ledger.SaveSnapshot)
	m.runPeriodically(repairInterval, func() error { m.repairLog(); return nil })
}

// repairLog fills the gaps in the log from peers. A member votes without old
// history, so a failure only waits for the next attempt.
func (m *member) repairLog() {
	if !m.ledger.HasState() {
		return // Catch-up is fetching what the state needs, which comes first.
	}
	bytesPerSecond := statesync.ComputeBackfillRate(m.ledger.Store.CountMissingEntries())
	if err := m.newSyncClient(bytesPerSecond).Repair(m.ctx); err != nil && m.ctx.Err() == nil {
		m.logger.Warn("cannot restore a part of the log from peers", "error", err)
	}
}

func (m *member) syncStore() error {
	height, err := m.ledger.Store.Sync()
	if err == nil {
		m.storedHeight.Store(height)
	}
	return err
}

// restoreMissingState catches up first if the ledger cannot rebuild its state
// alone, or if consensus would start under a membership known to be retired.
func (m *member) restoreMissingState() error {
	for !m.ledger.HasState() || m.isMembershipRetired() {
		if err := m.newSyncClient(statesync.MaxDownloadRate).CatchUp(m.ctx); err != nil {
			return err
		}
		if m.isMembershipRetired() { // CatchUp also returns if no peer answers
			m.sleep(retiredRetryDelay)
		}
	}
	return nil
}

func (m *member) isMembershipRetired() bool {
	return m.ledger.Machine.Membership().Sequence() != m.ledger.Council().Membership().Sequence()
}

func (m *member) runBulkSync() error {
	if err := m.newSyncClient(statesync.MaxDownloadRate).CatchUp(m.ctx); err != nil {
		return err
	}
	m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.FinishBulkSync(now) })
	return nil
}
