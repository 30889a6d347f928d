package enforce_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// suspension exceeds the use window of an approval.
const suspension = 16 * time.Minute

func (f *fixture) suspendHosts() {
	f.SuspendHosts(suspension)
	time.Sleep(5 * time.Second) // simulated, for the first blocks
	f.ReportTimeLag()
}

// A faulty leader can order a request before the members' statements of the lag.
func TestApprovalFromBeforeTheReportsOfASuspensionAgesByTheWallClocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.SuspendHosts(suspension)
		time.Sleep(5 * time.Second)
		f.client = f.Connect(client.Options{})
		approval := f.approve()
		checkDenial(t, f.redeem(approval), certificate.ReasonApprovalExpired)
		f.ReportTimeLag()
		f.guard = f.newGuard(client.Options{})
		checkDenial(t, f.redeem(approval), certificate.ReasonApprovalExpired)
	})
}

func TestSuspensionOfAllHostsAgesAnApproval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.approve()
		require.NoError(t, f.redeem(f.approve())) // the guard now has reports from before the suspension
		f.suspendHosts()
		logSize := f.LogSize()
		checkDenial(t, f.redeem(approval), certificate.ReasonApprovalExpired)
		require.Equal(t, "log size", f.LogSize(), logSize)

		// The council itself denies it to a device whose clock has missed the suspension.
		f.guard = f.newGuard(client.Options{Clock: func() time.Time { return time.Now().Add(-suspension) }})
		checkDenial(t, f.redeem(approval), certificate.ReasonApprovalExpired)
		require.Equal(t, "log size", f.LogSize(), logSize+1)
	})
}

func TestTimeWindowOfAPolicyEndsDuringASuspension(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		windowEnd := time.Now().Add(suspension / 2).UTC().Format(time.RFC3339)
		f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action == Action::"approval.redeem", resource);
permit (principal, action == Action::"floodgate.open", resource) when { Request::"current".time < datetime("` + windowEnd + `") };`})
		require.NoError(t, f.redeem(f.approve()))
		f.suspendHosts()
		result := require.Value(f.Connect(client.Options{}).Submit(apitest.NewContext(t), apitest.NewSigner("eng-0000"), apitest.NewOpening(20)))
		require.Equal(t, "reason", result.Entry.Decision.Reason, certificate.ReasonPolicyError)
	})
}

func TestApprovalFromAfterASuspensionIsUsable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.suspendHosts()
		f.client = f.Connect(client.Options{})
		first, second := f.approve(), f.approve()
		require.NoError(t, f.redeem(first))
		f.suspendHosts()
		checkDenial(t, f.redeem(second), certificate.ReasonApprovalExpired)
	})
}

// From rules version 6, the council denies this request.
func TestLaterUseWindowEndsByTheWallClocksAfterASuspension(t *testing.T) {
	runWithFixtureUnder(t, certificate.Rules5, func(t *testing.T, f *fixture) {
		f.suspendHosts()
		f.client = f.Connect(client.Options{})
		request := apitest.NewOpening(20)
		request.NotBefore = certificate.TimestampOf(time.Now())
		approval := apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved)
		checkDenial(t, f.redeem(approval.Certificate), certificate.ReasonForbidden) // the log has not reached the window
		time.Sleep(suspension + 10*time.Second)
		require.Equal(t, "the wall clock is past the expiry", time.Now().After(approval.Entry.ExpiresAt().Time()), true)
		checkDenial(t, f.redeem(approval.Certificate), certificate.ReasonApprovalExpired)
	})
}

func TestLaterUseWindowStartsByTheWallClocksWhileTheLogIsAhead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := apitest.NewOpening(20)
		request.NotBefore = certificate.TimestampOf(time.Now().Add(5 * time.Minute))
		approval := apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved).Certificate
		logSize := f.LogSize()
		checkDenial(t, f.redeem(approval), certificate.ReasonForbidden)
		require.Equal(t, "the log size after a denial by the council", f.LogSize(), logSize+1)

		f.LogLead.Store(int64(6 * time.Minute))
		time.Sleep(5 * time.Second)
		f.guard = f.newGuard(client.Options{})
		err := f.redeem(approval)
		if denied, ok := errors.AsType[*enforce.DeniedError](err); !ok || !denied.NotBefore.Equal(request.NotBefore.Time()) {
			t.Errorf("before the start by the wall clocks, got %v, expected a denial that names it", err)
		}
		time.Sleep(5 * time.Minute)
		f.guard = f.newGuard(client.Options{Clock: func() time.Time { return time.Now().Add(-time.Hour) }}) // a slow device alone delays nothing
		require.NoError(t, f.redeem(approval))
	})
}

func TestFaultyMemberCannotHideASuspension(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.approve()
		f.suspendHosts()
		const path = bulwarkv1connect.CouncilServiceGetCouncilProcedure
		f.Members[0].SetFault(apitest.Fault{HandlerPath: path, Handler: connect.NewUnaryHandlerSimple(path,
			func(context.Context, *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
				return &bulwarkv1.GetCouncilResponse{IsVoting: true, CertifiedHeader: approval.CertifiedHeader.Encode(), WallTimeUs: int64(approval.Header.Time)}, nil
			})})
		checkDenial(t, f.redeem(approval), certificate.ReasonApprovalExpired)
	})
}

func TestSuspensionBetweenRedemptionAndActionIsDetected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		redeemed, err := f.guard.Redeem(apitest.NewContext(t), f.approve().Encode(), apitest.OpenAction, apitest.GateResource)
		require.NoError(t, err)
		f.suspendHosts()
		checkDenial(t, f.guard.CheckUnexpired(apitest.NewContext(t), redeemed), certificate.ReasonApprovalExpired)
	})
}

func TestRetryOfARedemptionGetsItsAnswerAfterASuspension(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, approval, id := apitest.NewSigner("device-0"), f.approve(), f.client.NewRequestID()
		first, err := f.client.Redeem(apitest.NewContext(t), device, approval, id)
		require.NoError(t, err)
		f.suspendHosts()
		retried, err := f.client.Redeem(apitest.NewContext(t), device, approval, id)
		require.NoError(t, err)
		require.Equal(t, "index of the retry", retried.Certificate.Index, first.Certificate.Index)
		if _, err := f.client.Redeem(apitest.NewContext(t), device, approval, f.client.NewRequestID()); !errors.Is(err, client.ErrApprovalExpired) {
			t.Errorf("a new ID got %v, expected %v", err, client.ErrApprovalExpired)
		}
	})
}

func TestFastClockOfADeviceExpiresNoApproval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.guard = f.newGuard(client.Options{Clock: func() time.Time { return time.Now().Add(time.Hour) }})
		require.NoError(t, f.redeem(f.approve()))
	})
}
