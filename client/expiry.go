package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The council's time follows the members' monotonic clocks, which stop while their hosts are
// suspended. It then expires approvals too late, and a log that is ahead starts a later
// use window too early, so this file also checks both against wall clocks.

// maxBlockTimeError is how far the time of a block may be from that of the members who voted for it.
const maxBlockTimeError = 3 * time.Second

// ErrApprovalExpired means that the local clock and those of f + 1 members are past the expiry of an approval.
// Unlike a denial it is not logged, and it ends if those clocks were wrong and are corrected.
var ErrApprovalExpired = errors.New("the approval has expired by the clocks of this machine and of the members")

// ErrApprovalNotStarted means that the log is ahead of the clocks, and that the local clock and those of f + 1
// members are before the approval's NotBefore. It is not logged, and the approval stays unused.
var ErrApprovalNotStarted = errors.New("the approval's use window has not started by the clocks of this machine and of the members")

// clockReport holds the clocks of one member, as of the local time askedAt.
type clockReport struct {
	askedAt                  time.Time
	wall, council, steppedAt certificate.Timestamp
}

// measureAge also uses the wall clock, which alone shows a suspension of this machine.
func (r clockReport) measureAge(now time.Time) time.Duration {
	return max(now.Sub(r.askedAt), now.Round(0).Sub(r.askedAt).Abs())
}

// isPastExpiry reports whether the use window of approval has ended for the member at the local time now.
func (r clockReport) isPastExpiry(approval *certificate.Entry, now time.Time) bool {
	memberTime := r.wall
	// The council's time has omitted nothing since the step, so it ages a later approval correctly. A use window
	// that starts at NotBefore is a time of day and not an age, and the council's time would reach it too late.
	if r.steppedAt != 0 && approval.Time.Sub(r.steppedAt) > maxBlockTimeError && approval.Request.NotBefore <= approval.Time {
		memberTime = r.council
	}
	return memberTime.Add(r.measureAge(now)).Sub(approval.ExpiresAt()) > maxBlockTimeError
}

// recordClocks stores the clocks of an authenticated response, so that most checks need no call of their own.
func (c *Client) recordClocks(e *endpoint, askedAt time.Time, response *bulwarkv1.GetCouncilResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clockReports[e.member.ID] = newClockReport(askedAt, response)
}

func newClockReport(askedAt time.Time, response *bulwarkv1.GetCouncilResponse) clockReport {
	return clockReport{
		askedAt: askedAt, wall: certificate.Timestamp(response.GetWallTimeUs()),
		council: certificate.Timestamp(response.GetCouncilTimeUs()), steppedAt: certificate.Timestamp(response.GetClockSteppedAtUs()),
	}
}

// CheckExpiry returns ErrApprovalExpired if the local clock and those of f + 1 members are past the expiry of approval.
// It calls the members only if the local clock is, and their recent confirmations do not contradict it.
func (c *Client) CheckExpiry(ctx context.Context, approval *certificate.Entry) error {
	isExpired, _, err := c.findExpiry(ctx, approval)
	if isExpired {
		return ErrApprovalExpired
	}
	return err
}

// findExpiry also reports whether a certified header shows that the council would deny a redemption.
func (c *Client) findExpiry(ctx context.Context, approval *certificate.Entry) (isExpired, isCertified bool, _ error) {
	if certificate.TimestampOf(c.options.Clock()).Sub(approval.ExpiresAt()) <= maxBlockTimeError || c.isReportedUnexpired(approval) {
		return false, false, nil
	}
	isPastExpiry := func(report clockReport) bool { return report.isPastExpiry(approval, time.Now()) }
	return c.queryClocks(ctx, isPastExpiry, approval.ExpiresAt())
}

// queryClocks reports whether the members' clocks satisfy condition, and whether a certified header has reached logTime.
// It waits until f + 1 members agree either way, so that a faulty one among the nearest decides nothing.
func (c *Client) queryClocks(ctx context.Context, condition func(clockReport) bool, logTime certificate.Timestamp) (isSatisfied, isCertified bool, _ error) {
	type verdict struct{ isSatisfied, isCertified bool }
	verdicts, err := runConfirmedQuery(ctx, c, queryPlan{needsAgreement: true}, func(ctx context.Context, e *endpoint) (verdict, claim, error) {
		askedAt := time.Now()
		response, err := c.callGetCouncil(ctx, e, c.Council())
		if err != nil {
			return verdict{}, claimNothing, err
		}
		header, err := c.readCouncil(response.GetTransitions(), response.GetCertifiedHeader())
		if err != nil {
			return verdict{}, claimNothing, err
		}
		found := verdict{isSatisfied: condition(newClockReport(askedAt, response))}
		found.isCertified = header != nil && header.Header.Time >= logTime && c.verifier.VerifyHeader(header) == nil
		return found, claim(fmt.Sprint("satisfied ", found.isSatisfied)), nil
	})
	if err != nil {
		return false, false, err
	}
	return verdicts[0].isSatisfied, slices.ContainsFunc(verdicts, func(found verdict) bool { return found.isCertified }), nil
}

// isReportedUnexpired reports whether approval is unexpired by the recent reports of f + 1 members.
func (c *Client) isReportedUnexpired(approval *certificate.Entry) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, unexpiredCount := time.Now(), 0
	for _, report := range c.listRecentClockReports(now) {
		if !report.isPastExpiry(approval, now) {
			unexpiredCount++
		}
	}
	return unexpiredCount >= c.countRequiredAgreement()
}

// listRecentClockReports returns at most one report of each current member. It needs the mutex.
func (c *Client) listRecentClockReports(now time.Time) (reports []clockReport) {
	for _, e := range c.endpoints {
		if report, found := c.clockReports[e.member.ID]; found && report.measureAge(now) < ConfirmationLifetime {
			reports = append(reports, report)
		}
	}
	return reports
}

// checkRedemptionTime fails if the council could accept a redemption of an approval outside its use window by the wall clocks.
func (c *Client) checkRedemptionTime(ctx context.Context, signer Signer, approval *certificate.Certificate, id certificate.RequestID) error {
	entry, err := certificate.ParseEntry(approval.Entry)
	if err != nil || !entry.IsApproval() {
		return err
	}
	refusal := c.checkUseWindow(ctx, entry)
	if !errors.Is(refusal, ErrApprovalExpired) && !errors.Is(refusal, ErrApprovalNotStarted) {
		return refusal
	}
	if id != (certificate.RequestID{}) {
		// A retry of a logged redemption uses nothing, and must get the same answer.
		_, err := c.Get(ctx, signer, signer.Principal(), id)
		if !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return refusal
}

// checkUseWindow leaves a redemption that the council would deny to the council, so that auditors see the denial.
func (c *Client) checkUseWindow(ctx context.Context, approval *certificate.Entry) error {
	if start := approval.Request.NotBefore; start.Sub(certificate.TimestampOf(c.options.Clock())) > maxBlockTimeError {
		// Without a lead of the log, the council's own check holds.
		isEarlyUnderLead := func(report clockReport) bool {
			return start.Sub(report.wall) > maxBlockTimeError && report.council.Sub(report.wall) > maxBlockTimeError
		}
		isEarly, _, err := c.queryClocks(ctx, isEarlyUnderLead, start)
		if isEarly {
			return fmt.Errorf("%w, so no redemption was sent; it starts at %s", ErrApprovalNotStarted, start.Time().Format(time.RFC3339))
		}
		return err
	}
	isExpired, isCertified, err := c.findExpiry(ctx, approval)
	if isExpired && !isCertified {
		return fmt.Errorf("%w, so no redemption was sent; request a new one", ErrApprovalExpired)
	}
	return err
}
