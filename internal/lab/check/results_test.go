package check_test

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
)

// attemptFixture adds to its log a fleet that break-glass has approved with two attempts.
type attemptFixture struct {
	*useFixture
	approved *certificate.Request
}

func (f attemptFixture) acceptCitation(principal string, request certificate.Request, decision certificate.Decision) uint64 {
	request.Principal, request.Target = principal, f.approved.AsTarget()
	decision.Outcome, decision.Reason = certificate.OutcomeAccepted, certificate.ReasonPermitted
	return f.addEntry(&request, decision).Index
}

func (f attemptFixture) redeem() uint64 {
	request := certificate.Request{Kind: certificate.RequestRedeem, Action: "gate.open", Resource: "gate/1", Justification: certificate.ResultAnnouncement}
	return f.acceptCitation("device-0000", request, certificate.Decision{ValiditySeconds: 86400})
}

func (f attemptFixture) report(principal string, redemptionIndex uint64, hasSucceeded bool, attemptsLeft uint8) {
	report := &certificate.ResultReport{RedemptionIndex: redemptionIndex, HasSucceeded: hasSucceeded}
	f.acceptCitation(principal, certificate.Request{Kind: certificate.RequestResult, Action: "gate.open", Resource: "gate/1", Report: report}, certificate.Decision{Attempts: attemptsLeft})
}

func (f attemptFixture) acknowledge(principal string) {
	f.acceptCitation(principal, certificate.Request{Kind: certificate.RequestAcknowledge}, certificate.Decision{})
}

func TestResultChecksFindEachViolation(t *testing.T) {
	const device, noAttempt = "device-0000", "no further attempt may follow it"
	for name, testCase := range map[string]struct {
		plant    func(attemptFixture)
		expected string
	}{
		"valid attempts": {plant: func(f attemptFixture) {
			f.report(device, f.redeem(), false, 1)
			f.report(device, f.redeem(), false, 0)
			f.acknowledge("eng-0001")
		}},
		"revocation during an attempt": {plant: func(f attemptFixture) {
			running := f.redeem()
			f.acceptRevocation(f.approved, "gate/1")
			f.report(device, running, false, 0)
			f.acceptRevocation(f.approved, "")
		}},
		"attempt without a result": {func(f attemptFixture) { f.redeem(); f.redeem() }, "had redeemed it"},
		"attempt after a success":  {func(f attemptFixture) { f.report(device, f.redeem(), true, 0); f.redeem() }, "had redeemed it"},
		"success leaves attempts":  {func(f attemptFixture) { f.report(device, f.redeem(), true, 1) }, noAttempt},
		"third attempt": {func(f attemptFixture) {
			f.report(device, f.redeem(), false, 1)
			f.report(device, f.redeem(), false, 1)
		}, noAttempt},
		"failure undoes a revocation": {func(f attemptFixture) {
			running := f.redeem()
			f.acceptRevocation(f.approved, "")
			f.report(device, running, false, 1)
		}, noAttempt},
		"result of another device": {func(f attemptFixture) { f.report("device-0001", f.redeem(), false, 1) }, "by device-0000"},
		"second result": {func(f attemptFixture) {
			redemption := f.redeem()
			f.report(device, redemption, true, 0)
			f.report(device, redemption, false, 0)
		}, "no redemption of it that awaits a result"},
		"own acknowledgment":    {func(f attemptFixture) { f.acknowledge("eng-0000") }, "its signer is the requester"},
		"second acknowledgment": {func(f attemptFixture) { f.acknowledge("eng-0001"); f.acknowledge("eng-0002") }, "had acknowledged it"},
		"acknowledgment of an ordinary approval": {func(f attemptFixture) {
			f.approved = f.single
			f.acknowledge("eng-0001")
		}, "no use of break-glass"},
	} {
		t.Run(name, func(t *testing.T) {
			f := attemptFixture{useFixture: newUseFixture(t)}
			f.approved = new(*f.fleet)
			f.addEntry(f.approved, certificate.Decision{
				Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonBreakGlass, ValiditySeconds: validitySeconds, Attempts: 2, Acknowledgment: new(certificate.AcknowledgmentTerm),
			})
			testCase.plant(f)
			var report check.Report
			check.Logs(f.chain.Council, []check.MemberLog{newLog(0, 0, f.chain.Entries)}, &report)
			requireViolation(t, &report, testCase.expected)
		})
	}
}
