package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// StoredLogs names the logs of stopped members.
type StoredLogs struct {
	// Directory is a council directory that has the members with IDs.
	Directory string                 `json:"-"`
	IDs       []certificate.MemberID `json:"ids"`
	// GeneratedSize is that of check.MemberLog.
	GeneratedSize uint64 `json:"generated_size"`
}

// checkLogs checks the logs of stopped members against each other and against
// the records of all clients, and adds what the logs show to summary.
func checkLogs(ctx context.Context, logs StoredLogs, records []*record.Record, summary *Summary, report *check.Report) (result *check.Ledger, err error) {
	err = logs.read(report, func(ledger *check.Ledger, longest *logstore.Store) error {
		result = ledger
		ledger.CheckDecisions(records, report)
		ledger.CheckProvenance(records, report)
		summary.addLedger(ledger, records)
		if requestCount := ledger.CountRequests(); longest != nil && requestCount > 0 && logs.GeneratedSize == 0 && !slices.Contains(report.ListPromises(), check.P3) {
			size, err := longest.MeasureSealedSize(ctx)
			if err != nil {
				return err
			}
			summary.DiskBytesPerEntry = roundHundredths(float64(size) / float64(requestCount))
		}
		return nil
	})
	return result, err
}

// read checks the logs against each other. It then calls visit with their
// union and the longest one that has no gap, which is nil if there is none.
func (s StoredLogs) read(report *check.Report, visit func(ledger *check.Ledger, longest *logstore.Store) error) (err error) {
	council, genesisEntries, err := memberdir.LoadGenesis(s.Directory)
	if err != nil {
		return err
	}
	var logs []check.MemberLog
	var longest *logstore.Store
	for _, id := range s.IDs {
		memberDirectory, loadError := memberdir.Load(provision.GetMemberPath(s.Directory, id))
		if loadError != nil {
			return loadError
		}
		unlock, lockError := memberDirectory.Lock()
		if lockError != nil {
			return fmt.Errorf("stop member %d before checking its log: %w", id, lockError)
		}
		defer func() { err = errors.Join(err, unlock()) }()
		store, openError := logstore.Open(disk.OS{}, filepath.Join(memberDirectory.DataPath, ledger.LogDirectory), council, genesisEntries, logstore.Options{})
		if openError != nil {
			report.Addf(check.P6, "member %d: %v", id, openError)
			continue
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		log := check.MemberLog{Member: id, Size: store.Tip().Header.LogSize, GeneratedSize: s.GeneratedSize, ReadEntries: store.ReadEntries}
		if gaps := store.Gaps(); len(gaps) > 0 {
			log.FirstIndex = findIndexAfter(store, gaps[0])
		} else if longest == nil || log.Size > longest.Tip().Header.LogSize {
			longest = store
		}
		logs = append(logs, log)
	}
	return visit(check.Logs(council, logs, report), longest)
}

// findIndexAfter returns the index of the first entry after a gap that backfill has not filled yet.
func findIndexAfter(store *logstore.Store, gap logstore.Gap) (index uint64) {
	errFound := errors.New("found")
	// If the block cannot be read, the index is 0 and the check reports the gap.
	_ = store.ScanBlocks(gap.LastHeight+1, func(block *certificate.Block) error {
		index = block.FirstIndex()
		return errFound
	})
	return index
}
