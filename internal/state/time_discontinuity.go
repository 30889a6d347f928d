package state

import (
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// In a log that is ahead of the clocks, the log's time can omit an outage of any length. From Rules5 each member
// that cannot rule one out logs a certificate.KindTimeDiscontinuity, and f + 1 of them end the earlier approvals.
// Leases, freezes and quota uses stay, because a restriction that lasts too long is the safe error.

// minDiscontinuityGap is the log time between two statements of one member, which bounds a faulty member's entries.
const minDiscontinuityGap = 5 * time.Second

// discontinuityReport is a member's last statement.
type discontinuityReport struct {
	membershipSequence uint64
	// logSize is the number of entries whose age the member does not know.
	logSize  uint64
	loggedAt certificate.Timestamp
}

// discontinuityIndexSection has the body index: u64.
var discontinuityIndexSection = snapshotSection{
	name:      "time_discontinuity_index",
	countRows: func(d *Directory) int { return int(min(d.discontinuityIndex, 1)) },
	write:     func(d *Directory, builder *cryptobyte.Builder) { builder.AddUint64(d.discontinuityIndex) },
	read:      func(d *Directory, input *cryptobyte.String) bool { return input.ReadUint64(&d.discontinuityIndex) },
}

// discontinuityReportSection has values of the form membership_sequence: u64 ‖ log_size: u64 ‖ logged_at: time.
var discontinuityReportSection = newTableSection("time_discontinuity_reports", func(d *Directory) *table[discontinuityReport] { return &d.discontinuityReports },
	func(report *discontinuityReport, builder *cryptobyte.Builder) {
		builder.AddUint64(report.membershipSequence)
		builder.AddUint64(report.logSize)
		builder.AddUint64(uint64(report.loggedAt))
	},
	func(report *discontinuityReport, input *cryptobyte.String) bool {
		return input.ReadUint64(&report.membershipSequence) && input.ReadUint64(&report.logSize) && codec.ReadInt64(input, &report.loggedAt)
	})

// GetDiscontinuityIndex returns the index before which a time discontinuity has ended every approval, or 0.
func (d *Directory) GetDiscontinuityIndex() uint64 { return d.discontinuityIndex }

// findDiscontinuityReport returns the zero value unless the member id has logged a statement in the current membership.
func (d *Directory) findDiscontinuityReport(id certificate.MemberID) discontinuityReport {
	row, _ := d.discontinuityReports.get(string([]byte{byte(id)}), d.time)
	if row.value.membershipSequence != d.Membership().Sequence() {
		return discontinuityReport{}
	}
	return row.value
}

// FindDueDiscontinuity returns the statement by which the member id reports that it does not know the age
// of the first logSize entries. It is not due if the log has it already, or has ended their approvals.
func (d *Directory) FindDueDiscontinuity(id certificate.MemberID, logSize uint64) (_ certificate.Statement, isDue bool) {
	last := d.findDiscontinuityReport(id)
	isDue = d.Rules() >= certificate.Rules5 && logSize > max(last.logSize, d.discontinuityIndex) && logSize <= d.logSize &&
		d.time.Sub(last.loggedAt) >= minDiscontinuityGap
	return certificate.Statement{Kind: certificate.KindTimeDiscontinuity, Height: logSize, Hash: d.Membership().Hash()}, isDue
}

func (d *Directory) checkDiscontinuity(statement *certificate.SignedStatement) error {
	if expected, isDue := d.FindDueDiscontinuity(statement.Signer, statement.Height); !isDue || statement.Statement != expected {
		return fmt.Errorf("%w: member %d cannot report a time discontinuity at the log size %d", ErrObsolete, statement.Signer, statement.Height)
	}
	return nil
}

// applyDiscontinuity takes the highest log size that f + 1 members have reached. One of them is honest,
// so faulty members can end no approval that is later than an honest member's outage.
func (e *executor) applyDiscontinuity(statement *certificate.SignedStatement) {
	membership := e.Membership()
	report := discontinuityReport{membership.Sequence(), statement.Height, e.time}
	e.discontinuityReports.put(string([]byte{byte(statement.Signer)}), report, math.MaxInt64)
	var logSizes []uint64
	for _, member := range membership.Members() {
		logSizes = append(logSizes, e.findDiscontinuityReport(member.ID).logSize)
	}
	slices.Sort(logSizes)
	e.discontinuityIndex = max(e.discontinuityIndex, logSizes[len(logSizes)-1-membership.FaultLimit()])
}
