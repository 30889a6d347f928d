package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// The names that a Ledger uses in a data directory.
const (
	LogDirectory = "log"
	snapshotName = "snapshot"
	councilName  = "council.json"
)

// DefaultSnapshotLag is three segments. A snapshot start at peak load downloads up to two.
const DefaultSnapshotLag = 3 << 20

// LedgerOptions configures a Ledger. The zero value is the default.
type LedgerOptions struct {
	Store logstore.Options
	State state.Options
	// SnapshotLag is the number of entries beyond which a peer's snapshot is
	// preferred to applying them one by one.
	SnapshotLag uint64
	// Logger defaults to one that discards.
	Logger *slog.Logger
}

// A Ledger is the committed history of a data directory and the state that
// follows from it. Store and Machine never change, and are at the same height
// while HasState is true.
type Ledger struct {
	Store   *logstore.Store
	Machine *state.Machine

	fileSystem     disk.FS
	directory      string
	genesisEntries [][]byte
	options        LedgerOptions
	hasState       atomic.Bool

	council        atomic.Pointer[certificate.Council]
	councilChanged wait.Signal

	syncMutex sync.Mutex
	// storedCouncil is the value of council that the next OpenLedger would load.
	storedCouncil *certificate.Council

	snapshotMutex sync.Mutex
	// savedDigestIndex identifies the stored snapshot, and is 0 if there is no usable one.
	savedDigestIndex uint64
}

// OpenLedger opens or creates the ledger in directory, and rebuilds the state
// from the stored snapshot and the log after it. council is the trust root.
func OpenLedger(fileSystem disk.FS, directory string, council *certificate.Council, genesisEntries [][]byte, options LedgerOptions) (*Ledger, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Store.Logger = cmp.Or(options.Store.Logger, options.Logger)
	options.Store.Layout = cmp.Or(options.Store.Layout, logstore.DefaultLayout)
	options.SnapshotLag = cmp.Or(options.SnapshotLag, DefaultSnapshotLag)
	l := &Ledger{
		fileSystem: fileSystem, directory: directory, genesisEntries: genesisEntries, options: options,
		councilChanged: wait.NewSignal(),
	}
	var err error
	if l.Machine, err = state.New(council, genesisEntries, options.State); err != nil {
		return nil, err
	}
	if l.Store, err = logstore.Open(fileSystem, filepath.Join(directory, LogDirectory), council, genesisEntries, options.Store); err != nil {
		return nil, err
	}
	if err = l.loadCouncil(council); err == nil {
		err = l.restoreLocalState(context.Background(), options.SnapshotLag)
	}
	if isRepairable(err) {
		options.Logger.Warn("the state cannot be rebuilt from this disk; it will be fetched from peers", "cause", err)
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("restore the state in %s: %w", directory, err), l.Store.Close())
	}
	return l, nil
}

// HasState reports whether Machine is at the tip of Store. If not, only
// Client.CatchUp may use either for anything but reads. It is safe for concurrent use.
func (l *Ledger) HasState() bool { return l.hasState.Load() }

// Apply appends the blocks of a verified run that lie above the tip to Store,
// and applies them to Machine. After an error the member must stop.
func (l *Ledger) Apply(run Run) error {
	run, err := l.appendRun(run)
	if err != nil {
		return err
	}
	return l.applyBlocks(l.Machine, run)
}

// appendRun returns the part of run that was new.
func (l *Ledger) appendRun(run Run) (Run, error) {
	tipHeight := l.Store.Tip().Header.Height
	first := slices.IndexFunc(run.Blocks, func(block *certificate.Block) bool { return block.Height > tipHeight })
	if first < 0 {
		return Run{}, nil
	}
	run.Blocks = run.Blocks[first:]
	if err := l.Store.Append(run.Blocks, run.QC); err != nil {
		return Run{}, fmt.Errorf("certified blocks do not extend the local log: %w", err)
	}
	return run, nil
}

// applyBlocks needs run.QC only if the last block changes the membership.
func (l *Ledger) applyBlocks(machine *state.Machine, run Run) error {
	for _, block := range run.Blocks {
		if err := machine.ApplyBlock(block); err != nil {
			return fmt.Errorf("apply the block at height %d: %w", block.Height, err)
		}
		if block.NextMembershipHash == block.MembershipHash {
			continue
		}
		if _, isKnown := l.Council().FindMembership(block.NextMembershipHash); isKnown {
			continue
		}
		seal := certificate.CertifiedHeader{Header: block.Header, QC: *run.QC}
		if err := l.Adopt(certificate.Transition{CertifiedHeader: seal, Next: machine.Membership()}); err != nil {
			return err
		}
	}
	return nil
}

// Close calls Sync and releases its files.
func (l *Ledger) Close() error {
	_, err := l.Sync()
	return errors.Join(err, l.Store.Close())
}
