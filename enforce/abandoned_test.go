package enforce_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	stopAction   = "pump.stop"
	stopResource = "pump/east/0001"
	// notStartedResult is the result of a first attempt whose action did not start.
	notStartedResult = "failed with exit code 1, 2 attempts left"
)

func redeemStop(t *testing.T, guard *enforce.Guard, approval *client.Result) (*enforce.Approval, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	return guard.Redeem(ctx, approval.Certificate.Encode(), stopAction, stopResource)
}

func (f *fixture) getUse(approval *client.Result) client.Use {
	return require.Value(f.client.GetHistory(apitest.NewContext(f.t), apitest.NewSigner("eng-0000"), approval)).Use
}

// abandonRedemption returns an approval whose redemption by guard has timed out in a halt, which it leaves in force.
func (f *fixture) abandonRedemption(guard *enforce.Guard) *client.Result {
	approval := f.requestStop()
	require.NoError(f.t, guard.UpdatePin(apitest.NewContext(f.t)))
	f.IsHalted.Store(true)
	if _, err := redeemStop(f.t, guard, approval); !errors.Is(err, client.ErrUnknownOutcome) {
		f.t.Fatalf("got %v, expected an unknown outcome", err)
	}
	return approval
}

func TestRedemptionWithoutAConfirmationIsReportedAsFailed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.allowAttempts()
		first, second := f.requestStop(), f.requestStop()
		require.Value(redeemStop(t, f.guard, f.requestStop()))
		setFault := func(fault apitest.Fault) {
			for _, member := range f.Members[1:] {
				member.SetFault(fault)
			}
		}
		setFault(apitest.Fault{IsFrozen: true})
		for _, approval := range []*client.Result{first, second} {
			if _, err := redeemStop(t, f.guard, approval); !errors.Is(err, client.ErrUnknownOutcome) {
				t.Fatalf("got %v, expected an unknown outcome", err)
			}
		}
		setFault(apitest.Fault{})
		f.checkResult(first, notStartedResult)
		require.Equal(t, "the use of the approval that followed a failed confirmation", f.getUse(second), client.UseUnused)
		require.Value(redeemStop(t, f.guard, first))
	})
}

func TestRedemptionThatIsOrderedAfterItsTimeoutIsReportedAsFailed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.allowAttempts()
		approval := f.abandonRedemption(f.guard)
		time.Sleep(time.Minute)
		f.IsHalted.Store(false)
		f.checkResult(approval, notStartedResult)
	})
}

func TestAbandonedRedemptionIsReportedByTheNextProcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.allowAttempts()
		directory, firstClient := t.TempDir(), f.Connect(client.Options{})
		first := enforce.New(firstClient, apitest.NewSigner("device-0"), f.pinPath)
		require.NoError(t, first.StoreResultsIn(directory))
		approval := f.abandonRedemption(first)
		firstClient.Close()
		f.IsHalted.Store(false)
		require.NoError(t, f.guard.StoreResultsIn(directory))
		f.checkResult(approval, notStartedResult)
		require.Equal(t, "the number of files", len(require.Value(os.ReadDir(directory))), 0)
	})
}

func TestRedemptionThatIsNeverOrderedGetsNoResult(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.allowAttempts()
		approval, directory := f.requestStop(), t.TempDir()
		require.NoError(t, f.guard.StoreResultsIn(directory))
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{DropsRequests: true})
		}
		if _, err := redeemStop(t, f.guard, approval); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Fatalf("got %v, expected an unknown outcome", err)
		}
		logSize := f.LogSize()
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{})
		}
		time.Sleep(certificate.RequestWindow)
		require.NoError(t, f.guard.FlushResults(apitest.NewContext(t)))
		require.Equal(t, "the log size", f.LogSize(), logSize)
		require.Equal(t, "the number of files", len(require.Value(os.ReadDir(directory))), 0)
		require.Value(redeemStop(t, f.guard, approval))
	})
}

func TestMiddlewareRunsTheActionOfAClientThatLeavesDuringTheRedemption(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		handler := f.guard.Middleware(func(*http.Request) (action, resource string) { return stopAction, stopResource },
			http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { require.NoError(t, request.Context().Err()) }))
		callWithTimeout := func(timeout time.Duration) *client.Result {
			approval := f.requestStop()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
			request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Certificate.Encode()))
			f.IsHalted.Store(true)
			time.AfterFunc(1500*time.Millisecond, func() { f.IsHalted.Store(false) })
			handler.ServeHTTP(httptest.NewRecorder(), request)
			time.Sleep(2 * time.Second)
			return approval
		}
		require.Equal(t, "the use after the client has left first", f.getUse(callWithTimeout(0)), client.UseUnused)
		require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		f.checkResult(callWithTimeout(time.Second), "succeeded with exit code 200")
	})
}

// agentSigner fails as a key in ssh-agent does while isDown.
type agentSigner struct {
	client.Signer
	isDown atomic.Bool
}

func (s *agentSigner) Sign(message []byte) ([64]byte, error) {
	if s.isDown.Load() {
		return [64]byte{}, fmt.Errorf("%w: connection refused", keys.ErrAgent)
	}
	return s.Signer.Sign(message)
}

func TestResultIsRetriedAfterATemporaryFailure(t *testing.T) {
	for name, setFailure := range map[string]func(f *fixture, signer *agentSigner, isFailing bool){
		"ssh-agent is down":             func(_ *fixture, signer *agentSigner, isFailing bool) { signer.isDown.Store(isFailing) },
		"the ID expires during the try": func(f *fixture, _ *agentSigner, isFailing bool) { f.IsHalted.Store(isFailing) },
		"the device is suspended": func(f *fixture, _ *agentSigner, isFailing bool) {
			if !isFailing {
				f.Govern(certificate.Change{Kind: certificate.ChangeResume, Name: "device-0"})
				return
			}
			suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: "device-0"}}, ""))
			apitest.Submit(f.t, f.client, "admin-0", *suspension[0], certificate.OutcomeAccepted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				approval, signer := f.requestStop(), &agentSigner{Signer: apitest.NewSigner("device-0")}
				f.guard = enforce.New(f.Connect(client.Options{}), signer, f.pinPath)
				f.guard.RequestTimeout = 10 * time.Minute
				redeemed := require.Value(redeemStop(t, f.guard, approval))
				setFailure(f, signer, true)
				logSize := f.LogSize()
				f.guard.QueueResult(redeemed, enforce.Result{ExitCode: 500})
				time.Sleep(certificate.RequestWindow + 20*time.Second)
				if entryCount := f.LogSize() - logSize; entryCount > 1 {
					t.Errorf("the retries logged %d entries, expected at most 1", entryCount)
				}
				setFailure(f, signer, false)
				f.checkResult(approval, "failed with exit code 500")
			})
		})
	}
}
