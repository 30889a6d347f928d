package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// writeCountingConn counts the connections on which the client has started TLS.
type writeCountingConn struct {
	net.Conn
	once  sync.Once
	count *atomic.Int32
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.once.Do(func() { c.count.Add(1) })
	return c.Conn.Write(data)
}

// newConfirmation returns what an earlier process has just passed on.
func newConfirmation(council *apitest.Council) client.Confirmation {
	return client.Confirmation{MembershipHash: council.Pinned.Membership().Hash(), Time: time.Now()}
}

// Four of the nearest eleven members are 26 ms away, and a new connection takes three round trips.
func TestConfirmationRunsBesideFirstRequest(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		expired, future := newConfirmation(council), newConfirmation(council)
		expired.Time, future.Time = expired.Time.Add(-client.ConfirmationLifetime), future.Time.Add(time.Hour)
		for _, confirmation := range []client.Confirmation{{}, expired, future, {Time: time.Now()}} {
			c, startedAt := council.Connect(client.Options{Confirmation: confirmation}), time.Now()
			requestApproval(t, c)
			if elapsed, confirmedAt := time.Since(startedAt), c.GetConfirmation().Time; elapsed > 83*time.Millisecond || confirmedAt.Sub(startedAt).Abs() > elapsed {
				t.Errorf("with %v the request took %s and was confirmed at %s, expected at most 83ms and a new confirmation", confirmation, elapsed, confirmedAt)
			}
		}
	})
}

func TestOneRequestMakesOneHandshakeAtNearestSite(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		signed := requestApproval(t, council.Connect(client.Options{})).Entry.Request
		for _, site := range []string{"", apitest.HomeSite} {
			for name, runCall := range map[string]func(*client.Client) (*client.Result, error){
				"Submit": func(c *client.Client) (*client.Result, error) {
					return c.Submit(t.Context(), engineer, apitest.NewOpening(20))
				},
				"SubmitSigned": func(c *client.Client) (*client.Result, error) { return c.SubmitSigned(t.Context(), signed) },
				"Get": func(c *client.Client) (*client.Result, error) {
					return c.Get(t.Context(), engineer, signed.Principal, signed.ID)
				},
			} {
				var count atomic.Int32
				c := client.New(council.Pinned, client.Options{Site: site, Confirmation: newConfirmation(council), Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
					conn, err := council.Dial(ctx, member)
					return &writeCountingConn{Conn: conn, count: &count}, err
				}})
				startedAt := time.Now()
				requireResult(t, certificate.OutcomeApproved)(runCall(c))
				if elapsed := time.Since(startedAt); count.Load() != 1 || elapsed > homeLatency {
					t.Errorf("%s with site %q: %d handshakes in %s, expected 1 in %s", name, site, count.Load(), elapsed, homeLatency)
				}
				c.Close()
				if synctest.Wait(); count.Load() != 1 {
					t.Errorf("%s with site %q: %d handshakes after Close, expected 1", name, site, count.Load())
				}
			}
		}
	})
}

// Seven members are at home, and four more take a TCP handshake to find and three round trips to ask.
func TestColdAgreementAsksNearestMembers(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		startedAt := time.Now()
		_, err := council.Connect(client.Options{}).GetKeyOwner(t.Context(), engineer)
		if elapsed := time.Since(startedAt); err != nil || elapsed > 4*26*time.Millisecond {
			t.Errorf("got %v after %s, expected a principal within 104ms", err, elapsed)
		}
		// The last two members of the nearest quorum are 36 ms away.
		startedAt = time.Now()
		_, err = council.Connect(client.Options{}).ListPending(t.Context(), engineer)
		if elapsed := time.Since(startedAt); err != nil || elapsed > 3*36*time.Millisecond {
			t.Errorf("got %v after %s, expected a list within 108ms", err, elapsed)
		}
	})
}

func TestDiagnosticsNeedOneRoundTrip(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		withoutPercent := certificate.Request{Action: apitest.OpenAction, Resource: apitest.GateResource}
		denial := apitest.Submit(t, c, engineer.Principal(), withoutPercent, certificate.OutcomeDenied)
		startedAt := time.Now()
		diagnostics, err := c.GetDiagnostics(t.Context(), engineer, denial.Entry)
		if elapsed := time.Since(startedAt); err != nil || len(diagnostics) == 0 || elapsed > time.Millisecond {
			t.Errorf("got %q, %v after %s, expected diagnostics within 1ms", diagnostics, err, elapsed)
		}
	})
}

// The last members of the nearest quorum are 36 ms away. Their TCP handshakes must overlap the search
// for the nearest sites, and a pending entry must need no round beside that of its history.
func TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		pending := apitest.Submit(t, council.Connect(client.Options{}), engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		time.Sleep(time.Second)
		c := council.Connect(client.Options{Confirmation: newConfirmation(council)})
		for _, roundTripCount := range []time.Duration{3, 1} {
			startedAt := time.Now()
			result, history, err := c.GetWithHistory(t.Context(), engineer, engineer.Principal(), pending.ID)
			if elapsed, limit := time.Since(startedAt), roundTripCount*36*time.Millisecond+5*time.Millisecond; err != nil || elapsed > limit {
				t.Fatalf("got %v after %s, expected a history within %s", err, elapsed, limit)
			}
			if !result.IsPending() || len(history.Remaining) != 1 {
				t.Errorf("got %+v, expected a pending request with one requirement", history)
			}
			time.Sleep(time.Second)
		}
	})
}

// The confirmation connects to every site, and another one than Options.Site completes its handshakes first.
func TestFirstRequestGoesToConfiguredSite(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		site := apitest.Sites[1]
		for _, member := range council.Members {
			if member.Site == site {
				member.SetFault(apitest.Fault{ResponseDelay: 5 * time.Millisecond})
			}
		}
		c := client.New(council.Pinned, client.Options{Site: site, Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			member.Site = apitest.HomeSite // for equal round trips
			return council.Dial(ctx, member)
		}})
		defer c.Close()
		if member := council.Members[requestApproval(t, c).Member]; member.Site != site {
			t.Errorf("member %d at site %q answered, expected one at %q", member.ID, member.Site, site)
		}
	})
}
