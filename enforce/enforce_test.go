package enforce_test

import (
	"encoding/base64"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

type fixture struct {
	*apitest.Council
	t       *testing.T
	client  *client.Client
	guard   *enforce.Guard
	pinPath string
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Helper()
	runWithFixtureUnder(t, certificate.LatestRules, test)
}

func runWithFixtureUnder(t *testing.T, rules certificate.RulesVersion, test func(*testing.T, *fixture)) {
	t.Helper()
	apitest.RunWithRules(t, 4, rules, func(t *testing.T, council *apitest.Council) {
		f := &fixture{Council: council, t: t, client: council.Connect(client.Options{}), pinPath: filepath.Join(t.TempDir(), "council.json")}
		f.updatePin()
		f.guard = f.newGuard(client.Options{})
		test(t, f)
	})
}

func (f *fixture) newGuard(options client.Options) *enforce.Guard {
	return enforce.New(f.Connect(options), apitest.NewSigner("device-0"), f.pinPath)
}

func (f *fixture) updatePin() {
	if _, err := pinfile.Store(f.pinPath, f.Latest(), time.Now()); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) approve() *certificate.Certificate {
	return apitest.Submit(f.t, f.client, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved).Certificate
}

func (f *fixture) redeem(approval *certificate.Certificate) error {
	_, err := f.guard.Redeem(apitest.NewContext(f.t), approval.Encode(), apitest.OpenAction, apitest.GateResource)
	return err
}

func checkDenial(t *testing.T, err error, expected certificate.Reason) {
	t.Helper()
	if denied, ok := errors.AsType[*enforce.DeniedError](err); !ok || denied.Reason != expected {
		t.Errorf("got %v, expected the denial %s", err, expected)
	}
}

func TestOneOfConcurrentRedemptionsSucceeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		encoded := f.approve().Encode()
		var successCount atomic.Int64
		var group sync.WaitGroup
		for _, member := range f.Members {
			guard := f.newGuard(client.Options{Members: []certificate.MemberID{member.ID}})
			for range 25 {
				group.Go(func() {
					if _, err := guard.Redeem(apitest.NewContext(t), encoded, apitest.OpenAction, apitest.GateResource); err == nil {
						successCount.Add(1)
					} else {
						checkDenial(t, err, certificate.ReasonAlreadyRedeemed)
					}
				})
			}
		}
		group.Wait()
		if successCount.Load() != 1 {
			t.Errorf("%d of 100 redemptions succeeded, expected 1", successCount.Load())
		}
	})
}

func TestOnlyExactApprovalIsRedeemed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, approval := apitest.NewContext(t), f.approve()
		redemption, err := f.client.Redeem(ctx, apitest.NewSigner("device-0"), f.approve(), certificate.RequestID{})
		if err != nil {
			t.Fatal(err)
		}
		denial := apitest.Submit(t, f.client, "eng-0000", apitest.NewOpening(120), certificate.OutcomeDenied)
		pending := apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		moved, foreign := *approval, *approval
		moved.Index--
		foreign.Header.MembershipHash[0]++
		foreign.Entry = append([]byte{}, approval.Entry...)
		foreign.Entry[9]++ // the entry's time
		logSize := f.LogSize()
		for name, test := range map[string]struct {
			encoded          []byte
			action, resource string
		}{
			"other action":   {approval.Encode(), "floodgate.close", apitest.GateResource},
			"other resource": {approval.Encode(), apitest.OpenAction, "floodgate/north"},
			"denial":         {denial.Certificate.Encode(), apitest.OpenAction, apitest.GateResource},
			"pending":        {pending.Certificate.Encode(), pending.Entry.Request.Action, pending.Entry.Request.Resource},
			"redemption":     {redemption.Certificate.Encode(), apitest.OpenAction, apitest.GateResource},
			"wrong proof":    {moved.Encode(), apitest.OpenAction, apitest.GateResource},
			"altered entry":  {foreign.Encode(), apitest.OpenAction, apitest.GateResource},
			"malformed":      {[]byte("malformed"), apitest.OpenAction, apitest.GateResource},
		} {
			if _, err := f.guard.Redeem(ctx, test.encoded, test.action, test.resource); !errors.Is(err, enforce.ErrInvalid) {
				t.Errorf("%s: got %v, expected an invalid approval", name, err)
			}
		}
		if f.LogSize() != logSize {
			t.Error("an invalid approval caused a log entry")
		}
		if err := f.redeem(approval); err != nil {
			t.Errorf("the mismatches used the approval up: %v", err)
		}
	})
}

func TestRevokedAndExpiredApprovalsAreDenied(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		revoked, expired := f.approve(), f.approve()
		if _, err := f.client.Revoke(apitest.NewContext(t), apitest.NewSigner("eng-0000"), revoked, ""); err != nil {
			t.Fatal(err)
		}
		checkDenial(t, f.redeem(revoked), certificate.ReasonApprovalRevoked)
		time.Sleep(16 * time.Minute)
		checkDenial(t, f.redeem(expired), certificate.ReasonApprovalExpired)
	})
}

func TestRedemptionThatArrivesAfterExpiryIsDenied(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.guard = f.newGuard(client.Options{Members: []certificate.MemberID{0}})
		if err := f.redeem(f.approve()); err != nil {
			t.Fatal(err)
		}
		request := apitest.NewOpening(20)
		request.ValiditySeconds = 3
		approval := apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved).Certificate
		// The council redeems in time, but the answer is late.
		f.Members[0].SetFault(apitest.Fault{ResponseDelay: 3 * time.Second})
		err := f.redeem(approval)
		checkDenial(t, err, certificate.ReasonApprovalExpired)
		if denied, ok := errors.AsType[*enforce.DeniedError](err); !ok || !denied.IsLate {
			t.Errorf("got %v, expected a denial that says that the approval is used", err)
		}
		logged, err := f.client.Prove(apitest.NewContext(t), apitest.NewSigner("auditor-0"), approval.Index+1)
		if err != nil || logged.Entry.Decision.Outcome != certificate.OutcomeAccepted {
			t.Errorf("the council did not accept the redemption: %v, %v", logged, err)
		}
	})
}

func TestMiddlewareCallsHandlerOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var approvals []*enforce.Approval
		handler := f.guard.Middleware(func(request *http.Request) (string, string) { return apitest.OpenAction, request.URL.Path[1:] },
			http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				approval, _ := enforce.FromContext(request.Context())
				approvals = append(approvals, approval)
			}))
		checkStatus := func(resource, header string, expected int) {
			t.Helper()
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/"+resource, nil), httptest.NewRecorder()
			request.Header.Set(enforce.CertificateHeader, header)
			if handler.ServeHTTP(response, request); response.Code != expected {
				t.Errorf("got %d %s, expected %d", response.Code, response.Body, expected)
			}
		}
		header, unused := base64.StdEncoding.EncodeToString(f.approve().Encode()), base64.StdEncoding.EncodeToString(f.approve().Encode())
		checkStatus(apitest.GateResource, "", http.StatusUnauthorized)
		checkStatus("floodgate/north/0002", header, http.StatusForbidden)
		checkStatus(apitest.GateResource, header, http.StatusOK)
		checkStatus(apitest.GateResource, header, http.StatusConflict)
		f.IsHalted.Store(true)
		checkStatus(apitest.GateResource, unused, http.StatusServiceUnavailable)
		if len(approvals) != 1 || approvals[0].Request.Context != apitest.NewOpening(20).Context {
			t.Errorf("the handler got %v, expected one approval with percent=20", approvals)
		}
	})
}

func TestDenialExplainsAStartThatTheClockHasPassed(t *testing.T) {
	for offset, namesClock := range map[time.Duration]bool{time.Hour: false, -time.Hour: true} {
		denial := &enforce.DeniedError{Reason: certificate.ReasonForbidden, NotBefore: time.Now().Add(offset)}
		if strings.Contains(denial.Error(), "clock has passed") != namesClock {
			t.Errorf("a start in %s gives %q", offset, denial)
		}
	}
}
