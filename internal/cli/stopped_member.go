package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/signer"
)

// stoppedLedgerOptions is a variable so that tests need no log of millions of entries.
var stoppedLedgerOptions ledger.Options

// readStoppedMember locks the member directory at path, verifies its last
// header, and calls read. If the ledger has its state, Machine is at that header.
// The directory may be a last copy or evidence, so every repair stays in memory.
// If needsState is set, a log of any length is replayed in place of an unusable snapshot.
func readStoppedMember(path string, needsState bool, read func(local *ledger.Ledger, report *tipReport) error) (err error) {
	directory, err := memberdir.LoadWithoutKeys(path)
	if err != nil {
		return err
	}
	release, err := directory.LockForReading()
	if errors.Is(err, memberdir.ErrLocked) {
		return fmt.Errorf("%w; stop the member first", err)
	} else if err != nil {
		return err
	}
	overlay := disk.NewOverlay(disk.OS{})
	defer func() { err = errors.Join(err, overlay.Close(), release()) }()
	options := stoppedLedgerOptions
	if needsState {
		options.SnapshotLag = math.MaxUint64
	}
	local, err := ledger.Open(overlay, directory.DataPath, directory.Council, directory.GenesisEntries, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()

	signerState, stored, err := signer.ReadStored(overlay, directory.DataPath, local.Store.Tip().Header.Height)
	if err != nil {
		return err
	}
	if stored.Loss == nil && signerState.Observer {
		stored.Loss = errors.New("the member found so at an earlier start, and has not rejoined")
	}
	held := signer.Salvaged{Blocks: stored.Blocks, CommitQCs: []*certificate.QC{stored.CommitQC}, Locks: []*certificate.QC{signerState.Lock}}
	if stored.Loss != nil {
		held = signer.SalvageStored(overlay, directory.DataPath)
	}
	report, err := applyWAL(local, held)
	if err != nil {
		return fmt.Errorf("last header of %s: %w", directory.DataPath, err)
	}
	if report.Height == 0 {
		return errors.Join(fmt.Errorf("%s holds no certified block", directory.DataPath), stored.Loss, local.Store.GetTipDamage())
	}
	if stored.Loss != nil {
		report.WALError = stored.Loss.Error()
	}
	if damage := local.Store.GetTipDamage(); damage != nil {
		report.LogError = damage.Error()
	}
	if last := local.Council().FindLastTransition(math.MaxUint64); last != nil && last.Header.Height > report.Height {
		report.MissingTransitionHeight = last.Header.Height
	}
	// A damaged checkpoint proves nothing.
	if file := checkpoint.NewFile(overlay, directory.DataPath); file.Load(local.Council()) == nil && file.GetLogSize() > report.LogSize {
		report.MissingCheckpointSize = file.GetLogSize()
	}
	return read(local, report)
}

// applyWAL extends local to the highest commit QC and then the highest lock whose blocks held has. It ignores a nil QC.
func applyWAL(local *ledger.Ledger, held signer.Salvaged) (*tipReport, error) {
	storedTip := local.Store.Tip().Header
	// A nil QC selects a known membership change, or the tip.
	commitQCs := append(slices.Clone(held.CommitQCs), nil)
	for i := 0; i < len(commitQCs); i++ {
		height := local.Store.Tip().Header.Height
		if commitQCs[i] != nil && commitQCs[i].Height <= height {
			continue
		}
		if err := local.RecoverCertified(held.Blocks, commitQCs[i]); err != nil {
			return nil, err
		}
		if local.Store.Tip().Header.Height > height {
			i = -1 // a QC of the next epoch may apply now
		}
	}
	tip := local.Store.Tip().Header
	header, view := tip, uint64(0)
	for _, lock := range append(slices.Clone(held.Locks), nil) {
		if header.Height == tip.Height && (lock == nil || lock.Height > tip.Height) {
			var err error
			if header, view, err = local.ApplyLocked(held.Blocks, lock); err != nil {
				return nil, err
			}
		}
	}
	if err := local.Store.CheckFiles(context.Background()); err != nil {
		return nil, err
	}
	report := &tipReport{
		CouncilID: header.CouncilID, Hash: header.Hash(), Epoch: header.Epoch, View: view, Height: header.Height,
		LogSize: header.LogSize, Time: header.Time.Time(), CertifiedHeight: tip.Height, CertifiedLogSize: tip.LogSize,
		MissingEntryCount: local.Store.CountMissingEntries(), DamagedSegmentCount: local.Store.CountDamagedSegments(),
		EvictedEntryCount: local.Store.CountUnreachableEntries(), IsStateMissing: !local.HasState(),
	}
	for _, qc := range slices.Concat(held.CommitQCs, held.Locks) {
		if qc != nil && qc.Height > header.Height && qc.Rank().Compare(certificate.Rank{Epoch: header.Epoch, View: view, Height: header.Height}) > 0 {
			report.MissingHeight = max(report.MissingHeight, qc.Height)
		}
	}
	for _, block := range ledger.LinkBlocks(held.Blocks, &storedTip, report.Hash) {
		for _, entry := range block.Entries {
			record, err := logrecord.ParseRecord(storedTip.LogSize+uint64(len(report.WALEntries)), entry)
			if err != nil {
				return nil, err
			}
			report.WALEntries = append(report.WALEntries, record)
		}
	}
	return report, nil
}
