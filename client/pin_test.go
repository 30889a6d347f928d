package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const testMaxPinAge = time.Minute

func connectWithPin(t *testing.T, pinned *certificate.Council, options client.Options) *client.Client {
	connected := client.New(pinned, options)
	t.Cleanup(connected.Close)
	return connected
}

func checkStalePin(t *testing.T, c *client.Client) {
	t.Helper()
	_, submitErr := c.Submit(apitest.NewContext(t), engineer, apitest.NewOpening(20))
	_, getErr := c.Get(apitest.NewContext(t), engineer, engineer.Principal(), c.NewRequestID())
	_, updateErr := c.UpdateCouncil(apitest.NewContext(t))
	for _, err := range []error{submitErr, getErr, updateErr} {
		if !errors.Is(err, client.ErrStalePin) || errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got %v, expected only %v", err, client.ErrStalePin)
		}
	}
}

// runWithCouncilFile gives test a council file without a record, and a function that starts a client of it.
func runWithCouncilFile(t *testing.T, test func(t *testing.T, council *apitest.Council, path string, connect func() *client.Client)) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		path := filepath.Join(t.TempDir(), "council.json")
		require.Value(pinfile.Store(path, council.Pinned, time.Time{}))
		test(t, council, path, func() *client.Client {
			return connectWithPin(t, require.Value(certificate.LoadCouncil(path)), client.Options{MaxPinAge: testMaxPinAge, Dial: council.Dial})
		})
	})
}

func TestEachRunRenewsThePinForTheNext(t *testing.T) {
	runWithCouncilFile(t, func(t *testing.T, council *apitest.Council, path string, connect func() *client.Client) {
		for run := range 4 {
			if run == 1 {
				council.RotateKeys()
			}
			time.Sleep(testMaxPinAge * 2 / 3)
			c := connect()
			result := requestApproval(t, c)
			require.NoError(t, certificate.NewVerifier(council.Pinned).Verify(result.Certificate))
			c.Close()
		}
		if _, err := os.Stat(path + pinfile.ConfirmationSuffix); err == nil {
			t.Error("a client has renewed the record of the devices")
		}
		time.Sleep(testMaxPinAge + time.Second)
		checkStalePin(t, connect())
	})
}

func TestIdleClientRenewsItsPin(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{MaxPinAge: testMaxPinAge})
		time.Sleep(3 * testMaxPinAge)
		requestApproval(t, c)
	})
}

func TestRunningClientAcceptsARenewedCouncilFile(t *testing.T) {
	runWithCouncilFile(t, func(t *testing.T, council *apitest.Council, path string, connect func() *client.Client) {
		council.RotateKeys()
		time.Sleep(2 * testMaxPinAge)
		c := connect()
		checkStalePin(t, c)
		require.Value(pinfile.Store(path, council.Latest(), time.Now()))
		requestApproval(t, c)
	})
}

func TestConfirmationOfAnEarlierClientDatesThePin(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		time.Sleep(2 * testMaxPinAge)
		for age, isStale := range map[time.Duration]bool{testMaxPinAge / 2: false, -testMaxPinAge / 2: false, 2 * testMaxPinAge: true, -2 * testMaxPinAge: true} {
			confirmation := client.Confirmation{MembershipHash: council.Pinned.Membership().Hash(), Time: time.Now().Add(-age)}
			_, err := council.Connect(client.Options{MaxPinAge: testMaxPinAge, Confirmation: confirmation}).Submit(apitest.NewContext(t), engineer, apitest.NewOpening(20))
			require.Equal(t, "stale at the age "+age.String(), errors.Is(err, client.ErrStalePin), isStale)
		}
	})
}

// The client's clock is 3 h fast, and the members' clocks show that 2 h have passed.
func TestCacheDatesAConfirmationByTheMembersIfTheClockIsFast(t *testing.T) {
	runWithCouncilFile(t, func(t *testing.T, council *apitest.Council, path string, _ func() *client.Client) {
		memberTime, pinned := time.Now().Add(2*time.Hour), require.Value(certificate.LoadCouncil(path))
		council.SuspendHosts(5 * time.Hour)
		council.WallClockLag.Store(int64(3 * time.Hour))
		c := connectWithPin(t, pinned, client.Options{Dial: council.Dial})
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		c.Close()
		if _, recorded := pinfile.FindCache(pinned).Load(); recorded.Time.Sub(memberTime).Abs() > time.Minute {
			t.Errorf("the cache has the time %s, expected the members' time %s", recorded.Time, memberTime)
		}
	})
}
