package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
)

// readBatchSize is the number of entries read at a time.
const readBatchSize = 4096

// MemberLog is the stored log of a stopped member.
type MemberLog struct {
	Member certificate.MemberID
	// The member stores the entries from FirstIndex to before Size. FirstIndex is
	// above 0 if it started from a snapshot and has not finished backfill.
	FirstIndex, Size uint64
	// GeneratedSize is the number of entries that the lab wrote before the run. They are only hashed.
	GeneratedSize uint64
	ReadEntries   func(start, end uint64) ([][]byte, error)
}

func (l *MemberLog) scanEntries(start uint64, visit func(index uint64, entry []byte) error) error {
	for index := start; index < l.Size; {
		entries, err := l.ReadEntries(index, min(index+readBatchSize, l.Size))
		if err != nil || len(entries) == 0 {
			return fmt.Errorf("read %d entries at index %d: %w", len(entries), index, err)
		}
		for _, entry := range entries {
			if err := visit(index, entry); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

// Logs checks that the logs are prefixes of one another, and that their entries
// pass the checks of Ledger.Append. It returns their union.
func Logs(council *certificate.Council, logs []MemberLog, report *Report) *Ledger {
	ledger := NewLedger(council)
	logs = slices.Clone(logs)
	slices.SortStableFunc(logs, func(a, b MemberLog) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	for _, log := range logs {
		if log.FirstIndex > ledger.Size {
			report.Addf(Durability, "no member stores the entries from index %d to %d", ledger.Size, log.FirstIndex-1)
			return ledger
		}
		// The comparison below reports a log that cannot be read.
		_ = log.scanEntries(ledger.Size, func(index uint64, entry []byte) error {
			if index < log.GeneratedSize {
				return ledger.appendHashes(entry)
			}
			if _, err := ledger.Append(entry, report); err != nil {
				report.Addf(EqualLogs, "entry %d: %v", index, err)
			}
			return nil
		})
	}
	var group sync.WaitGroup
	for _, log := range logs {
		group.Go(func() {
			if err := log.scanEntries(log.FirstIndex, func(index uint64, entry []byte) error {
				if !ledger.HasEntry(index, certificate.Hash(tlog.RecordHash(entry))) {
					return fmt.Errorf("entry %d differs from that of another member", index)
				}
				return nil
			}); err != nil {
				report.Addf(EqualLogs, "log of member %d: %v", log.Member, err)
			}
		})
	}
	group.Wait()
	return ledger
}
