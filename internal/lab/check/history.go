package check

import (
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// History checks that no two certificates conflict: a request has one entry, an
// index has one entry, and a log size has one root. It also checks the accepted uses.
func History(records []*record.Record, report *Report) {
	byKey := make(map[record.Key]*record.Record, len(records))
	// A reviewed request has a pending entry besides its decision.
	pendingByKey := map[record.Key]*record.Record{}
	byIndex := make(map[uint64]*record.Record, len(records))
	byLogSize := map[uint64]*record.Record{}
	for _, current := range records {
		if !current.IsCertified() {
			continue
		}
		entries := byKey
		if current.Outcome == record.Pending {
			entries = pendingByKey
		}
		if first := loadOrStore(entries, current.Key(), current); first.Index != current.Index || first.LeafHash != current.LeafHash {
			report.Addf(OneDecision, "%s has two certified entries, at indexes %d and %d", current.Key(), first.Index, current.Index)
		}
		if first := loadOrStore(byIndex, current.Index, current); first.LeafHash != current.LeafHash {
			report.Addf(P1, "index %d is certified for both %s and %s", current.Index, first.Key(), current.Key())
		}
		if first := loadOrStore(byLogSize, current.LogSize, current); first.Root != current.Root {
			report.Addf(P1, "log size %d is certified with roots %s and %s", current.LogSize, first.Root, current.Root)
		}
	}
	checkConflicts(records, report)
	checkUseResponses(records, report)
}

// checkConflicts requires other content under the ID of each conflict refusal.
func checkConflicts(records []*record.Record, report *Report) {
	unexplained := map[record.Key]*record.Record{}
	for _, current := range records {
		if current.Outcome == record.Conflict {
			unexplained[current.Key()] = current
		}
	}
	for _, other := range records {
		refused := unexplained[other.Key()]
		if refused != nil && (other.Action != refused.Action || other.Resource != refused.Resource || other.Context != refused.Context || other.Class != refused.Class) {
			delete(unexplained, other.Key())
		}
	}
	for key := range unexplained {
		report.Addf(P6, "%s was refused as a conflict, but its ID was never sent with other content", key)
	}
}

func loadOrStore[K comparable, V any](values map[K]V, key K, value V) V {
	if existing, exists := values[key]; exists {
		return existing
	}
	values[key] = value
	return value
}
