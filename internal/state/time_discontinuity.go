package state

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// In a log that is ahead of the clocks, the log's time can omit an outage of any length. From Rules5 each member
// that cannot rule one out logs a certificate.KindTimeDiscontinuity, and f + 1 of them end the earlier approvals.
// Leases, freezes and quota uses stay, because a restriction that lasts too long is the safe error.

// minDiscontinuityGap is the log time between two statements of one member, which bounds a faulty member's entries.
const minDiscontinuityGap = 5 * time.Second

var (
	discontinuityIndexSection  = newUint64Section("time_discontinuity_index", func(d *Directory) *uint64 { return &d.discontinuityIndex })
	discontinuityReportSection = newHeightReportSection("time_discontinuity_reports", func(d *Directory) *table[heightReport] { return &d.discontinuityReports })
)

// GetDiscontinuityIndex returns the index before which a time discontinuity has ended every approval, or 0.
func (d *Directory) GetDiscontinuityIndex() uint64 { return d.discontinuityIndex }

// FindDueDiscontinuity returns the statement by which the member id reports that it does not know the age
// of the first logSize entries. It is not due if the log has it already, or has ended their approvals.
func (d *Directory) FindDueDiscontinuity(id certificate.MemberID, logSize uint64) (_ certificate.Statement, isDue bool) {
	last := d.findHeightReport(&d.discontinuityReports, id)
	isDue = d.Rules() >= certificate.Rules5 && logSize > max(last.height, d.discontinuityIndex) && logSize <= d.logSize &&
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
	e.discontinuityIndex = max(e.discontinuityIndex, e.addHeightReport(&e.discontinuityReports, statement))
}
