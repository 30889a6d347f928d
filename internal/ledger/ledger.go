package ledger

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
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// The names that a Ledger uses in a data directory.
const (
	LogDirectory = "log"
	SnapshotName = "snapshot"
	CouncilName  = "council.json"
)

// DefaultSnapshotLag is three segments. A snapshot start at peak load downloads up to two.
const DefaultSnapshotLag = 3 << 20

// Options configures a Ledger. The zero value is the default.
type Options struct {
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
	options        Options
	hasState       atomic.Bool

	council        atomic.Pointer[certificate.Council]
	councilChanged wait.Signal

	syncMutex sync.Mutex
	// storedCouncil is the value of council that the data directory has, or nil if that lacks a change of the trust root.
	storedCouncil *certificate.Council

	snapshotMutex sync.Mutex
	// savedDigestIndex identifies the stored snapshot, and is 0 if there is no usable one.
	savedDigestIndex uint64
	// isSnapshotWriteCanceled is set by CancelSnapshotWrites.
	isSnapshotWriteCanceled atomic.Bool

	// These belong to DeleteExpired. baseIndex is the first entry that base needs.
	expiry    certifiedExpiry
	base      logstore.KeptSnapshot
	baseIndex uint64
}

// Open opens or creates the ledger in directory, and rebuilds the state
// from the stored snapshot and the log after it. council is the trust root.
func Open(fileSystem disk.FS, directory string, council *certificate.Council, genesisEntries [][]byte, options Options) (*Ledger, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Store.Logger = cmp.Or(options.Store.Logger, options.Logger)
	options.Store.Layout = cmp.Or(options.Store.Layout, segment.DefaultLayout)
	options.SnapshotLag = cmp.Or(options.SnapshotLag, DefaultSnapshotLag)
	l := &Ledger{
		fileSystem: fileSystem, directory: directory, genesisEntries: genesisEntries, options: options,
		councilChanged: wait.NewSignal(),
	}
	var err error
	l.Machine, err = state.New(council, genesisEntries, options.State)
	if err != nil {
		return nil, err
	}
	if err = l.loadCouncil(council); err != nil {
		return nil, fmt.Errorf("restore the state in %s: %w", directory, err)
	}
	l.Store, err = logstore.Open(fileSystem, filepath.Join(directory, LogDirectory), l.Council(), genesisEntries, options.Store)
	if err != nil {
		return nil, err
	}
	l.Store.SetDeletionLimit(l.GetDeletionLimit)
	err = l.RestoreLocalState(context.Background(), options.SnapshotLag)
	if isRepairable(err) {
		options.Logger.Warn("the state cannot be rebuilt from this disk; it will be fetched from peers", "cause", err)
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("restore the state in %s: %w", directory, err), l.Store.Close())
	}
	return l, nil
}

// HasState reports whether Machine is at the tip of Store. If not, only
// catch-up may use either for anything but reads. It is safe for concurrent use.
func (l *Ledger) HasState() bool { return l.hasState.Load() }

// DiscardState makes HasState false, before blocks are appended that Machine will not see.
func (l *Ledger) DiscardState() { l.hasState.Store(false) }

// Options returns the options of Open, with the defaults filled in.
func (l *Ledger) Options() Options { return l.options }

// A Run is consecutive blocks of one epoch and the verified commit QC of the last.
type Run struct {
	Blocks []*certificate.Block
	QC     *certificate.QC
}

// Apply appends the blocks of a verified run that lie above the tip to Store,
// and applies them to Machine. After an error the member must stop.
func (l *Ledger) Apply(run Run) error {
	run, err := l.AppendRun(run)
	if err != nil {
		return err
	}
	return l.applyBlocks(l.Machine, run)
}

// AppendRun is Apply without Machine. It returns the part of run that was new.
func (l *Ledger) AppendRun(run Run) (Run, error) {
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

// RestoreSegment restores one segment of gap from an untrusted source. It is safe for concurrent use.
func (l *Ledger) RestoreSegment(ctx context.Context, gap logstore.Gap, source logstore.Source) error {
	return l.Store.Restore(ctx, gap, source, l.VerifyLinkedQC)
}

// VerifyLinkedQC verifies a QC of any known membership, also a retired one. The
// caller must link its header to the stored log.
func (l *Ledger) VerifyLinkedQC(certified *certificate.CertifiedHeader) error {
	return l.Council().VerifyQC(certified)
}

// Close calls Sync and releases its files.
func (l *Ledger) Close() error {
	_, err := l.Sync()
	return errors.Join(err, l.Store.Close())
}
