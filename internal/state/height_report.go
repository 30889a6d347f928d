package state

import (
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// heightReport is a member's last statement of a kind whose Height only rises. A table of them is keyed by member ID.
type heightReport struct {
	membershipSequence uint64
	height             uint64
	loggedAt           certificate.Timestamp
}

// newHeightReportSection has values of the form membership_sequence: u64 ‖ height: u64 ‖ logged_at: time.
func newHeightReportSection(name string, getTable func(*Directory) *table[heightReport]) snapshotSection {
	return newTableSection(name, getTable,
		func(report *heightReport, builder *cryptobyte.Builder) {
			builder.AddUint64(report.membershipSequence)
			builder.AddUint64(report.height)
			builder.AddUint64(uint64(report.loggedAt))
		},
		func(report *heightReport, input *cryptobyte.String) bool {
			return input.ReadUint64(&report.membershipSequence) && input.ReadUint64(&report.height) && codec.ReadInt64(input, &report.loggedAt)
		})
}

// newUint64Section has the body value: u64, and is empty if that is 0.
func newUint64Section(name string, getValue func(*Directory) *uint64) snapshotSection {
	return snapshotSection{
		name:      name,
		countRows: func(d *Directory) int { return int(min(*getValue(d), 1)) },
		write:     func(d *Directory, builder *cryptobyte.Builder) { builder.AddUint64(*getValue(d)) },
		read:      func(d *Directory, input *cryptobyte.String) bool { return input.ReadUint64(getValue(d)) },
	}
}

// findHeightReport returns the zero value unless the member id has logged a statement in the current membership.
func (d *Directory) findHeightReport(reports *table[heightReport], id certificate.MemberID) heightReport {
	row, _ := reports.get(string([]byte{byte(id)}), d.time)
	if row.value.membershipSequence != d.Membership().Sequence() {
		return heightReport{}
	}
	return row.value
}

// addHeightReport returns the highest Height that f + 1 members, of which one is honest, have reached with statement.
func (e *executor) addHeightReport(reports *table[heightReport], statement *certificate.SignedStatement) uint64 {
	membership := e.Membership()
	reports.put(string([]byte{byte(statement.Signer)}), heightReport{membership.Sequence(), statement.Height, e.time}, math.MaxInt64)
	var heights []uint64
	for _, member := range membership.Members() {
		heights = append(heights, e.findHeightReport(reports, member.ID).height)
	}
	slices.Sort(heights)
	return heights[len(heights)-1-membership.FaultLimit()]
}
