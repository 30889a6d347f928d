package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

var (
	engineer = apitest.NewSigner("eng-0000")
	reviewer = apitest.NewSigner("eng-0001")
	device   = apitest.NewSigner("device-0")
	auditor  = apitest.NewSigner("auditor-0")
)

func requestApproval(t *testing.T, c *client.Client) *client.Result {
	t.Helper()
	return apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
}

// requireResult returns a function that fails the test unless its result has
// the given outcome.
func requireResult(t *testing.T, expected certificate.Outcome) func(*client.Result, error) *client.Result {
	return func(result *client.Result, err error) *client.Result {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		if decision := result.Entry.Decision; decision.Outcome != expected {
			t.Fatalf("outcome is %s (%s), expected %s", decision.Outcome, decision.Reason, expected)
		}
		return result
	}
}

func checkRefusal(t *testing.T, name string, err error, expected bulwarkv1.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.RefusalError](err); !ok || refusal.Reason != expected || refusal.Message == "" {
		t.Errorf("%s: got %v, expected the refusal %s", name, err, expected)
	}
}

func TestRetryGetsSameEntryAndOtherContentConflicts(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		first := requestApproval(t, council.Connect(client.Options{}))
		logSize := council.LogSize()
		checkRetries := func(phase string, isRevoked bool) {
			for _, member := range council.Members {
				c := council.Connect(client.Options{Members: []certificate.MemberID{member.ID}})
				same, other := apitest.NewOpening(20), apitest.NewOpening(21)
				same.ID, other.ID = first.ID, first.ID
				if retry := apitest.Submit(t, c, engineer.Principal(), same, certificate.OutcomeApproved); retry.Certificate.Index != first.Certificate.Index {
					t.Errorf("%s: retry got entry %d, expected %d", phase, retry.Certificate.Index, first.Certificate.Index)
				}
				if _, err := c.Submit(apitest.NewContext(t), engineer, other); isRevoked {
					checkRefusal(t, phase, err, bulwarkv1.Reason_REASON_REVOKED) // the proof of a conflict is the entry itself
				} else if !errors.Is(err, client.ErrConflict) {
					t.Errorf("%s: other content got %v, expected a conflict", phase, err)
				}
			}
		}
		checkRetries("inside the window", false)
		time.Sleep(3 * certificate.RequestWindow)
		checkRetries("after the window", false)
		if council.LogSize() != logSize {
			t.Errorf("the log grew from %d to %d entries", logSize, council.LogSize())
		}
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: engineer.Principal()})
		checkRetries("after revocation", true)
		_, err := council.Connect(client.Options{}).Submit(apitest.NewContext(t), engineer, apitest.NewOpening(20))
		checkRefusal(t, "new request after revocation", err, bulwarkv1.Reason_REASON_REVOKED)
	})
}

func TestBadRequestIsRefusedOnceEnoughMembersAgree(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, logSize := council.Connect(client.Options{}), council.LogSize()
		startedAt := time.Now()
		_, err := c.Submit(apitest.NewContext(t), apitest.NewSigner("unregistered"), apitest.NewOpening(20))
		checkRefusal(t, "unknown principal", err, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL)
		// The members wait until their refusal is final.
		if count, elapsed := council.CountSubmissions(), time.Since(startedAt); count < 11 || count > 16 || elapsed > state.ActivationTolerance+time.Second {
			t.Errorf("the refusal took %d submissions and %s, expected 11 to 16 within a second after state.ActivationTolerance", count, elapsed)
		}
		expired := apitest.NewOpening(20)
		expired.ID = certificate.NewRequestID(time.Now().Add(-time.Hour))
		_, err = c.Submit(apitest.NewContext(t), engineer, expired)
		checkRefusal(t, "expired ID", err, bulwarkv1.Reason_REASON_EXPIRED)
		// A refusal that is final from the start needs no wait.
		old := apitest.NewOpening(20)
		old.ID, startedAt = certificate.NewRequestID(time.Now().Add(-time.Minute)), time.Now()
		_, err = c.Submit(apitest.NewContext(t), apitest.NewSigner("unregistered"), old)
		checkRefusal(t, "unknown principal with an old ID", err, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL)
		if elapsed := time.Since(startedAt); elapsed > time.Second {
			t.Errorf("the refusal of an old ID took %s, expected at most 1s", elapsed)
		}
		if council.LogSize() != logSize {
			t.Error("a refused request was logged")
		}
	})
}

func TestWrongClockIsCorrected(t *testing.T) {
	for _, offset := range []time.Duration{-24 * time.Hour, 10 * time.Minute} {
		apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
			options := client.Options{Clock: func() time.Time { return time.Now().Add(offset) }}
			result := requestApproval(t, council.Connect(options))
			if count := council.CountSubmissions(); count != 1 {
				t.Errorf("offset %s: %d submissions, expected none with a wrong ID", offset, count)
			}
			requireResult(t, certificate.OutcomeApproved)(council.Connect(options).Get(apitest.NewContext(t), engineer, engineer.Principal(), result.ID))
			if status := council.Connect(options).Status(apitest.NewContext(t), engineer)[0]; (status.ClockOffset + offset).Abs() > time.Second {
				t.Errorf("offset %s: status reports %s, %v", offset, status.ClockOffset, status.Err)
			}
		})
	}
}

func TestClockStepIsCorrected(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		stepAt := time.Now().Add(time.Second)
		c := council.Connect(client.Options{Clock: func() time.Time {
			if time.Now().After(stepAt) {
				return time.Now().Add(-time.Hour)
			}
			return time.Now()
		}})
		requestApproval(t, c)
		time.Sleep(2 * time.Second)
		requestApproval(t, c)
	})
}

func TestTimeoutReportsUnknownOutcomeWithID(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		council.IsHalted.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Submit(ctx, engineer, apitest.NewOpening(20))
		unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
		if !ok || !errors.Is(err, client.ErrUnknownOutcome) {
			t.Fatalf("got %v, expected an unknown outcome", err)
		}
		// A member that sees no commits cannot tell that the request has no entry.
		ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := c.Get(ctx, engineer, engineer.Principal(), unknown.ID); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("Get during the halt: got %v, expected an unknown outcome", err)
		}
		council.IsHalted.Store(false)
		requireResult(t, certificate.OutcomeApproved)(c.Get(apitest.NewContext(t), engineer, engineer.Principal(), unknown.ID))
	})
}

func TestReviewRedeemAndRevoke(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		c, ctx, accepted := council.Connect(client.Options{}), apitest.NewContext(t), requireResult(t, certificate.OutcomeAccepted)
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		for signer, expected := range map[client.Signer]int{engineer: 1, reviewer: 1, auditor: 1, device: 0} {
			if list, err := c.ListPending(ctx, signer); err != nil || len(list) != expected {
				t.Errorf("%s lists %d pending requests (%v), expected %d", signer.Principal(), len(list), err, expected)
			}
		}
		seen := requireResult(t, certificate.OutcomePending)(c.Get(ctx, reviewer, engineer.Principal(), pending.ID))
		accepted(c.Review(ctx, reviewer, seen.Entry.Request, true, ""))
		const reviewDelay = 40 * time.Second // longer than one long poll
		time.AfterFunc(reviewDelay, func() { _, _ = c.Review(ctx, apitest.NewSigner("eng-0002"), seen.Entry.Request, true, "") })
		startedAt := time.Now()
		approval := requireResult(t, certificate.OutcomeApproved)(c.Wait(ctx, engineer, engineer.Principal(), pending.ID))
		if elapsed := time.Since(startedAt); elapsed > reviewDelay+failoverLimit {
			t.Errorf("Wait returned after %s, and the review came after %s", elapsed, reviewDelay)
		}
		if retry := requireResult(t, certificate.OutcomeApproved)(c.SubmitSigned(ctx, pending.Entry.Request)); retry.Certificate.Index != approval.Certificate.Index {
			t.Errorf("a retry got entry %d, expected the decision %d", retry.Certificate.Index, approval.Certificate.Index)
		}

		redemption := accepted(c.Redeem(ctx, device, approval.Certificate, certificate.RequestID{}))
		accepted(c.Redeem(ctx, device, approval.Certificate, redemption.ID))
		requireResult(t, certificate.OutcomeDenied)(c.Redeem(ctx, device, approval.Certificate, certificate.RequestID{}))

		manager := apitest.NewSigner("manager-0")
		unused := requireResult(t, certificate.OutcomeApproved)(c.Get(ctx, manager, engineer.Principal(), requestApproval(t, c).ID))
		accepted(c.Revoke(ctx, manager, unused.Certificate, "not needed"))
		requireResult(t, certificate.OutcomeDenied)(c.Redeem(ctx, device, unused.Certificate, certificate.RequestID{}))

		cancelled := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		accepted(c.Cancel(ctx, engineer, cancelled.Entry.Request, ""))
		requireResult(t, certificate.OutcomeDenied)(c.Get(ctx, reviewer, engineer.Principal(), cancelled.ID))
	})
}

func TestReadsNeedAPartInTheEntry(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		result := requestApproval(t, c)
		for _, signer := range []client.Signer{engineer, auditor} {
			requireResult(t, certificate.OutcomeApproved)(c.Get(ctx, signer, engineer.Principal(), result.ID))
			requireResult(t, certificate.OutcomeApproved)(c.Prove(ctx, signer, result.Certificate.Index))
		}
		_, err := c.Get(ctx, reviewer, engineer.Principal(), result.ID)
		checkRefusal(t, "Get", err, bulwarkv1.Reason_REASON_PERMISSION_DENIED)
		_, err = c.Prove(ctx, reviewer, result.Certificate.Index)
		checkRefusal(t, "Prove", err, bulwarkv1.Reason_REASON_PERMISSION_DENIED)
		_, err = c.GetPolicy(ctx, reviewer)
		checkRefusal(t, "GetPolicy", err, bulwarkv1.Reason_REASON_PERMISSION_DENIED)
		_, err = c.GetIdentity(ctx, apitest.NewSigner("unregistered"))
		checkRefusal(t, "GetIdentity", err, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL)
		if _, err := c.Get(ctx, engineer, engineer.Principal(), c.NewRequestID()); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Get of a new ID: got %v, expected not found", err)
		}
		for signer, expected := range map[client.Signer]int{engineer: 1, auditor: 1, reviewer: 0} {
			if page, err := c.Search(ctx, signer, []string{"floodgate", "approved"}, 0); err != nil || len(page.Results) != expected {
				t.Errorf("search by %s: got %v, %v, expected %d results", signer.Principal(), page, err, expected)
			}
		}
		// The token is still valid, but its key is not.
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: auditor.Principal()})
		_, err = c.Get(ctx, auditor, engineer.Principal(), result.ID)
		checkRefusal(t, "Get after revocation", err, bulwarkv1.Reason_REASON_REVOKED)
	})
}

func TestDryRunLogsNothing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		logSize := council.LogSize()
		explanation, err := council.Connect(client.Options{}).DryRun(apitest.NewContext(t), engineer, apitest.NewOpening(120))
		if err != nil || !slices.Equal(explanation.Decision.PolicyIDs, []string{"floodgate-travel-limit"}) || council.LogSize() != logSize {
			t.Errorf("got %+v, %v and %d new entries, expected a denial by the travel limit and none", explanation, err, council.LogSize()-logSize)
		}
	})
}

func TestListsSpanPages(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		const requestCount = 70
		for i := range requestCount {
			apitest.Submit(t, c, []string{"eng-0000", "eng-0001", "eng-0002"}[i%3], apitest.NewFirmwarePush(), certificate.OutcomePending)
		}
		if list, err := c.ListPending(ctx, auditor); err != nil || len(list) != requestCount {
			t.Errorf("listed %d pending requests (%v), expected %d", len(list), err, requestCount)
		}
		foundCount := 0
		for endIndex := council.LogSize(); endIndex != 0; {
			page, err := c.Search(ctx, auditor, []string{"firmware"}, endIndex)
			if err != nil {
				t.Fatal(err)
			}
			foundCount, endIndex = foundCount+len(page.Results), page.NextIndex
		}
		if foundCount != requestCount {
			t.Errorf("found %d requests, expected %d", foundCount, requestCount)
		}
		requireResult(t, certificate.OutcomeAccepted)(c.SubmitEvidence(ctx, engineer, council.Equivocate(3)))
		if list, err := c.ListEvidence(ctx, device); err != nil || len(list) != 1 || list[0].Evidence().Member() != 3 {
			t.Errorf("got %v, %v, expected evidence against member 3", list, err)
		}
	})
}

// byzantineService answers reads with a stale certificate or with nothing.
type byzantineService struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	stale *client.Result
}

func (s byzantineService) Get(_ context.Context, request *bulwarkv1.GetRequest) (*bulwarkv1.GetResponse, error) {
	if request.GetId() != s.stale.ID.String() {
		return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_FOUND, "\x1b[2J").AsError()
	}
	return &bulwarkv1.GetResponse{Certificate: s.stale.Certificate.Encode()}, nil
}

func (s byzantineService) Prove(context.Context, *bulwarkv1.ProveRequest) (*bulwarkv1.ProveResponse, error) {
	return &bulwarkv1.ProveResponse{Certificate: s.stale.Certificate.Encode()}, nil
}

func (s byzantineService) ListPending(context.Context, *bulwarkv1.ListPendingRequest) (*bulwarkv1.ListPendingResponse, error) {
	return &bulwarkv1.ListPendingResponse{Certificates: [][]byte{s.stale.Certificate.Encode()}}, nil
}

func (byzantineService) GetIdentity(context.Context, *bulwarkv1.GetIdentityRequest) (*bulwarkv1.GetIdentityResponse, error) {
	return &bulwarkv1.GetIdentityResponse{Principal: "admin-0"}, nil
}

func TestReadsOutvoteByzantineMembers(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		honest, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		stale := apitest.Submit(t, honest, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		requireResult(t, certificate.OutcomeAccepted)(honest.Cancel(ctx, engineer, stale.Entry.Request, ""))
		pending := apitest.Submit(t, honest, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		_, handler := bulwarkv1connect.NewCouncilServiceHandler(byzantineService{stale: stale})
		for _, id := range []int{0, 5, 1} { // the three nearest
			council.Members[id].SetFault(apitest.Fault{Handler: handler})
		}
		connectNearByzantine := func() *client.Client { return council.Connect(client.Options{Site: apitest.HomeSite}) }

		requireResult(t, certificate.OutcomeDenied)(connectNearByzantine().Get(ctx, engineer, engineer.Principal(), stale.ID))
		requireResult(t, certificate.OutcomePending)(connectNearByzantine().Get(ctx, engineer, engineer.Principal(), pending.ID))
		if result, err := connectNearByzantine().Prove(ctx, engineer, pending.Certificate.Index); err != nil || result.ID != pending.ID {
			t.Errorf("Prove: got %v, %v, expected request %s", result, err, pending.ID)
		}
		if list, err := connectNearByzantine().ListPending(ctx, engineer); err != nil || len(list) != 1 || list[0].ID != pending.ID {
			t.Errorf("ListPending: got %v, %v, expected only request %s", list, err, pending.ID)
		}
		if identity, err := connectNearByzantine().GetIdentity(ctx, engineer); err != nil || identity.Principal != engineer.Principal() {
			t.Errorf("GetIdentity: got %v, %v, expected %s", identity, err, engineer.Principal())
		}
		_, err := council.Connect(client.Options{Members: []certificate.MemberID{0}}).Get(ctx, engineer, engineer.Principal(), pending.ID)
		if err == nil || strings.ContainsRune(err.Error(), '\x1b') {
			t.Errorf("got %q, expected an error without control characters", err)
		}
	})
}

func TestStatusReportsEveryMember(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Members[1].SetFault(apitest.Fault{IsSyncing: true})
		council.Members[2].SetFault(apitest.Fault{IsFrozen: true})
		council.Members[3].Stop()
		var states []string
		statuses := council.Connect(client.Options{}).Status(apitest.NewContext(t), engineer)
		for _, status := range statuses {
			states = append(states, status.State)
		}
		expected := []string{client.StateVoting, client.StateSyncing, client.StateUnreachable, client.StateUnreachable}
		if !slices.Equal(states, expected) || !statuses[0].IsLeader || statuses[0].LogSize != council.LogSize() {
			t.Errorf("got %+v, expected the states %v and member 0 as leader", statuses, expected)
		}
	})
}
