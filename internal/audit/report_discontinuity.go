package audit

import (
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// discontinuityTracker computes state.Directory.GetDiscontinuityIndex from the statements that a scan passes.
// A statement before the scan names an earlier log size, so it ends no approval that the scan has passed.
type discontinuityTracker struct {
	// logSizes has the highest statement of each member, by the hash of its membership.
	logSizes map[certificate.Hash]map[certificate.MemberID]uint64
	index    uint64
}

func (d *discontinuityTracker) addRecord(record *logrecord.Record, council *certificate.Council) {
	statement := record.Statement
	if statement == nil || statement.Kind != certificate.KindTimeDiscontinuity {
		return
	}
	if d.logSizes == nil {
		d.logSizes = make(map[certificate.Hash]map[certificate.MemberID]uint64)
	}
	byMember := d.logSizes[statement.Hash]
	if byMember == nil {
		byMember = make(map[certificate.MemberID]uint64)
		d.logSizes[statement.Hash] = byMember
	}
	byMember[statement.Signer] = max(byMember[statement.Signer], statement.Height)
	if membership, isKnown := council.FindMembership(statement.Hash); isKnown && len(byMember) > membership.FaultLimit() {
		sorted := slices.Sorted(maps.Values(byMember))
		d.index = max(d.index, sorted[len(sorted)-1-membership.FaultLimit()])
	}
}
