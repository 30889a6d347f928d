package pinfile

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// MemberClocks dates a confirmation by the clocks that the members have reported with it. Its zero value is ready to use.
type MemberClocks struct {
	reportCount int
	// lead is the smallest time by which the local clock was ahead of a member's.
	lead time.Duration
}

// AddReport takes the time of a further member, which was asked at the local time askedAt. Members of early releases report 0.
func (m *MemberClocks) AddReport(askedAt time.Time, memberTime certificate.Timestamp) {
	if memberTime == 0 {
		return
	}
	if lead := askedAt.Sub(memberTime.Time()); m.reportCount == 0 || lead < m.lead {
		m.lead = lead
	}
	m.reportCount++
}

// LimitTime returns the local time confirmedAt, less the local clock's lead if that exceeds maxRenewalAge. The lead is over the
// latest of at least f + 1 clocks of membership, so faulty members cannot make a pin stale.
func (m *MemberClocks) LimitTime(confirmedAt time.Time, membership *certificate.Membership) time.Time {
	if m.reportCount <= membership.FaultLimit() || m.lead <= maxRenewalAge || confirmedAt.IsZero() {
		return confirmedAt
	}
	return confirmedAt.Add(-m.lead)
}
