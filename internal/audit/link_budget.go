package audit

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// The signer of a refused request chooses the ID that it cites, and with it the part of the log that a lookup reads.
// So the lookups for one signer may cover baseLookupBudget of log time, and 1/lookupBudgetDivisor of the time that the scan has passed.
const (
	baseLookupBudget    = time.Hour
	lookupBudgetDivisor = 16
	// boundsSearchCost is the log time, at 300 requests/s, that takes as long to read as the ends of a window take to find.
	boundsSearchCost = 2 * time.Minute
	// missCost is added if a cited request does not exist, which is rare for an honest signer.
	missCost = 30 * time.Minute
)

// lookupBudget holds the log time that a scan has read for each signer.
type lookupBudget struct {
	// startTime is that of the first record of the scan.
	startTime time.Time
	spent     map[string]time.Duration
	// isExceeded has the signers that a warning has named.
	isExceeded map[string]bool
}

func newLookupBudget() lookupBudget {
	return lookupBudget{spent: make(map[string]time.Duration), isExceeded: make(map[string]bool)}
}

func getTargetTime(record *logrecord.Record) time.Time { return record.Request.Target.ID.Time().Time() }

// admitLookups returns the records whose signers can pay for a window of radius around the cited time, and marks the others.
// records is sorted by that time. Where a signer's windows overlap, they cost their time once.
func (l *linker) admitLookups(records []*logrecord.Record, radius time.Duration) (admitted []*logrecord.Record) {
	budget := &l.budget
	lastTimes := make(map[string]time.Time)
	for _, record := range records {
		signer := record.Request.Principal
		cost := min(2*radius+boundsSearchCost, getTargetTime(record).Sub(lastTimes[signer]))
		if budget.spent[signer]+cost <= baseLookupBudget+record.BlockTime.Sub(budget.startTime)/lookupBudgetDivisor {
			budget.spent[signer] += cost
			lastTimes[signer] = getTargetTime(record)
			admitted = append(admitted, record)
			continue
		}
		record.HasUnreadableTarget = true
		if !budget.isExceeded[signer] {
			budget.isExceeded[signer] = true
			l.reader.config.OnWarning(fmt.Errorf("the refused requests of %q cite too many parts of the log, so some, such as entry %d, are shown without their targets, and match every name; "+
				"select fewer of them with --from and --to", signer, record.Index))
		}
	}
	return admitted
}

// chargeMisses charges each signer of records, whose targets a lookup has not found, once.
func (b *lookupBudget) chargeMisses(records []*logrecord.Record) {
	isCharged := make(map[string]bool)
	for _, record := range records {
		if signer := record.Request.Principal; !isCharged[signer] {
			isCharged[signer] = true
			b.spent[signer] += missCost
		}
	}
}
