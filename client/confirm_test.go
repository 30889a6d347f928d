package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const forgedHostPrefix = "forged-"

// leakedCouncil has rotated its keys, and forger is a second council that runs with the retired ones.
type leakedCouncil struct {
	*apitest.Council
	forger *apitest.Council
}

// startLeakedCouncil delays the honest members, so that the forger answers first.
func startLeakedCouncil(t *testing.T, council *apitest.Council, hasForgedTransition bool) *leakedCouncil {
	forger := apitest.Start(t, len(council.Members))
	if hasForgedTransition {
		members := slices.Clone(council.Pinned.Membership().Members())
		for i := range members {
			members[i].APIAddress = forgedHostPrefix + members[i].APIAddress
		}
		forger.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members))})
	}
	council.RotateKeys()
	setAllFaults(council, apitest.Fault{ResponseDelay: 300 * time.Millisecond})
	return &leakedCouncil{council, forger}
}

// connectWithFaulty returns a client of the genesis, which the forger answers at its own addresses and those of faultyIDs.
func (c *leakedCouncil) connectWithFaulty(t *testing.T, faultyIDs ...certificate.MemberID) *client.Client {
	connected := client.New(c.Pinned, client.Options{Site: apitest.HomeSite, Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
		if slices.Contains(faultyIDs, member.ID) || strings.HasPrefix(member.APIAddress, forgedHostPrefix) {
			return c.forger.Dial(ctx, member)
		}
		return c.Dial(ctx, member)
	}})
	t.Cleanup(connected.Close)
	return connected
}

func runWithLeakedKeys(t *testing.T, test func(*testing.T, *leakedCouncil)) {
	for name, hasForgedTransition := range map[string]bool{"retired membership": false, "forged transition": true} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				test(t, startLeakedCouncil(t, council, hasForgedTransition))
			})
		})
	}
}

func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// newCouncilFault answers GetCouncil with response.
func newCouncilFault(response *bulwarkv1.GetCouncilResponse) apitest.Fault {
	const path = bulwarkv1connect.CouncilServiceGetCouncilProcedure
	return apitest.Fault{HandlerPath: path, Handler: connect.NewUnaryHandlerSimple(path, func(context.Context, *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
		return response, nil
	})}
}

func TestRetiredKeysDecideNoRequest(t *testing.T) {
	runWithLeakedKeys(t, func(t *testing.T, council *leakedCouncil) {
		result := requestApproval(t, council.connectWithFaulty(t, 0))
		require.NoError(t, certificate.NewVerifier(council.Latest()).Verify(result.Certificate))
	})
}

func TestForgedApprovalIsNeitherReadNorRedeemed(t *testing.T) {
	runWithLeakedKeys(t, func(t *testing.T, council *leakedCouncil) {
		ctx, forged := apitest.NewContext(t), requestApproval(t, council.forger.Connect(client.Options{}))
		if _, err := council.connectWithFaulty(t, 0).Get(ctx, engineer, engineer.Principal(), forged.ID); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Get returned %v, expected %v", err, client.ErrNotFound)
		}
		for _, faultyIDs := range [][]certificate.MemberID{nil, {0}} {
			c := council.connectWithFaulty(t, faultyIDs...)
			if _, err := c.Redeem(ctx, device, forged.Certificate, certificate.RequestID{}); err == nil || c.Council().Membership().Hash() != council.Latest().Membership().Hash() {
				t.Errorf("with the faulty members %d Redeem returned %v, expected an error under the real membership", faultyIDs, err)
			}
		}
	})
}

func TestTwoSupportedSuccessorsAreAnError(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := startLeakedCouncil(t, council, true).connectWithFaulty(t, 0, 1)
		_, err := c.ConfirmCouncil(apitest.NewContext(t), council.Pinned)
		if err == nil || !strings.Contains(err.Error(), "different successors") || c.Council() != council.Pinned {
			t.Errorf("got %v and membership %d, expected a conflict and membership 0", err, c.Council().Membership().Sequence())
		}
	})
}

// The client receives what it would from a council that has never changed, so only the age of its pin can protect it.
func TestAdversaryWithRetiredKeysAndEveryConnectionIsDetected(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		leaked := startLeakedCouncil(t, council, false)
		options := client.Options{MaxPinAge: time.Minute, Dial: leaked.forger.Dial}
		// This is the documented limit: no protocol detects the adversary while the pin is unexpired.
		forged := requestApproval(t, connectWithPin(t, council.Pinned, options))
		if err := certificate.NewVerifier(council.Latest()).Verify(forged.Certificate); !errors.Is(err, certificate.ErrSupersededMembership) {
			t.Errorf("the forged certificate gives %v, expected %v", err, certificate.ErrSupersededMembership)
		}
		time.Sleep(options.MaxPinAge)
		checkStalePin(t, connectWithPin(t, council.Pinned, options))
		require.Equal(t, "requests at the adversary", leaked.forger.CountSubmissions(), 1)
	})
}

// Member 1 is honest, but has been cut off since before the rotation.
func TestStaleMemberDoesNotConfirmRetiredMembership(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		leaked := startLeakedCouncil(t, council, false)
		leaked.forger.Members[1].SetFault(newCouncilFault(&bulwarkv1.GetCouncilResponse{IsVoting: true}))
		latest := require.Value(leaked.connectWithFaulty(t, 0, 1).ConfirmCouncil(apitest.NewContext(t), council.Pinned))
		if sequence := latest.Membership().Sequence(); sequence != 1 {
			t.Errorf("confirmed membership %d, expected 1", sequence)
		}
	})
}

// The answers come from servers without the pinned TLS keys, and repeat a transition that the client has.
func TestUnauthenticatedAnswersConfirmNothing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.RotateKeys()
		pinned := council.Latest()
		council.RotateKeys()
		setAllFaults(council, newCouncilFault(&bulwarkv1.GetCouncilResponse{IsVoting: true, Transitions: [][]byte{pinned.Transitions()[0].Encode()}}))
		c := client.New(pinned, client.Options{Dial: council.Dial})
		defer c.Close()
		if _, err := c.UpdateCouncil(newShortContext(t)); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got %v, expected no confirmation", err)
		}
	})
}

func TestIdleClientFollowsSeveralRotations(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		leaked := &leakedCouncil{council, apitest.Start(t, 4)}
		c := leaked.connectWithFaulty(t, 0)
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		forged := requestApproval(t, leaked.forger.Connect(client.Options{}))
		for range 3 {
			council.RotateKeys()
		}
		time.Sleep(30 * time.Second)
		if _, err := c.Get(apitest.NewContext(t), engineer, engineer.Principal(), forged.ID); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Get returned %v, expected %v", err, client.ErrNotFound)
		}
		require.NoError(t, certificate.NewVerifier(council.Latest()).Verify(requestApproval(t, c).Certificate))
	})
}

func TestWaitReadyStartsConfirmation(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		require.NoError(t, c.WaitReady(apitest.NewContext(t)))
		if time.Sleep(time.Second); c.GetConfirmation().MembershipHash != council.Pinned.Membership().Hash() {
			t.Error("the client has no confirmation 1 s after WaitReady")
		}
	})
}

// A thousand clients that open further connections would slow such a council down more.
func TestRenewalOnSlowCouncilDoesNotAskEveryMember(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		requestApproval(t, c)
		time.Sleep(26 * time.Second)
		setAllFaults(council, apitest.Fault{ResponseDelay: 160 * time.Millisecond})
		previousCount, startedAt := council.ConnectionCount.Load(), time.Now()
		requestApproval(t, c)
		time.Sleep(time.Second)
		// The pool and the nearest f + 1 members leave at least 11 without a connection.
		if count, confirmedAt := council.ConnectionCount.Load()-previousCount, c.GetConfirmation().Time; count >= 11 || confirmedAt.Before(startedAt) {
			t.Errorf("%d new connections and a confirmation at %s, expected at most 10 and a renewal", count, confirmedAt)
		}
	})
}

// One round of queries without the pinned keys takes five round trips of up to 86 ms.
func TestRunOfRotationsIsConfirmedInOneRound(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const rotationCount = 12
		for range rotationCount {
			council.RotateKeys()
		}
		setAllFaults(council, apitest.Fault{ResponseDelay: 50 * time.Millisecond})
		startedAt := time.Now()
		latest := require.Value(council.Connect(client.Options{}).ConfirmCouncil(apitest.NewContext(t), council.Pinned))
		if elapsed, sequence := time.Since(startedAt), latest.Membership().Sequence(); elapsed > time.Second || sequence != rotationCount {
			t.Errorf("confirmed membership %d after %s, expected %d within 1s", sequence, elapsed, rotationCount)
		}
	})
}

func TestHaltedCouncilIsReadWhileFaultLimitPlusOneMembersAnswer(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		approval := requestApproval(t, council.Connect(client.Options{}))
		council.IsHalted.Store(true)
		setAllFaults(council, apitest.Fault{IsFrozen: true})
		council.Members[2].SetFault(apitest.Fault{})
		council.Members[3].SetFault(apitest.Fault{IsSyncing: true})
		time.Sleep(5 * time.Second)
		if _, err := council.Connect(client.Options{}).Get(newShortContext(t), engineer, engineer.Principal(), approval.ID); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Fatalf("Get of an entry that only one member returns gave %v, expected %v", err, client.ErrUnknownOutcome)
		}
		council.Members[3].SetFault(apitest.Fault{})
		require.Value(council.Connect(client.Options{}).Get(newShortContext(t), engineer, engineer.Principal(), approval.ID))
	})
}

func TestHTTPClientRefusesRetiredMembership(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := startLeakedCouncil(t, council, false).connectWithFaulty(t, 0)
		council.Members[2].Stop()
		council.Members[3].Stop()
		if _, err := c.UpdateCouncil(newShortContext(t)); err == nil {
			t.Error("one member confirmed a transition")
		}
		httpClient, baseURL, err := c.HTTPClient(nil, 0)
		require.NoError(t, err)
		response, err := httpClient.Do(require.Value(http.NewRequestWithContext(newShortContext(t), http.MethodGet, baseURL+"/checkpoint", nil)))
		if err == nil {
			require.NoError(t, response.Body.Close())
		}
		if err == nil || !strings.Contains(err.Error(), "membership 0 is retired") {
			t.Errorf("got %v, expected a retired membership", err)
		}
	})
}
