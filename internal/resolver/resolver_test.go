package resolver

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

var errRefused = errors.New("connection refused")

type fakeConn struct {
	net.Conn
	address string
}

// fakeNetwork answers each lookup after delay. It drops dials to 192.0.2.98, and refuses those to 192.0.2.99.
type fakeNetwork struct {
	*dialer
	delay     time.Duration
	addresses []string
	err       error
}

func runFakeNetwork(t *testing.T, test func(*testing.T, *fakeNetwork)) {
	virtualtime.Test(t, func(t *testing.T) {
		n := &fakeNetwork{dialer: &dialer{hosts: map[string]*host{}}, addresses: []string{"192.0.2.1"}}
		n.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
			addresses, err := n.addresses, n.err
			select {
			case <-time.After(n.delay):
				return addresses, err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		n.dialAddress = func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "192.0.2.98:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "192.0.2.99:1":
				return nil, errRefused
			}
			return fakeConn{address: address}, nil
		}
		test(t, n)
		time.Sleep(lookupTimeout)
	})
}

// checkDial dials with a member's timeout of 2 s.
func (n *fakeNetwork) checkDial(t *testing.T, expectedAddress string, expectedErr error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	conn, err := n.dialTCP(ctx, "member.example:1")
	dialed, _ := conn.(fakeConn)
	if address := strings.TrimSuffix(dialed.address, ":1"); address != expectedAddress || !errors.Is(err, expectedErr) {
		t.Errorf("got address %q and error %v, expected %q and %v", address, err, expectedAddress, expectedErr)
	}
	synctest.Wait()
}

func TestLookupOutlastsDialTimeout(t *testing.T) {
	runFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.delay = 5 * time.Second
		n.checkDial(t, "", ErrLookupPending)
		n.checkDial(t, "", ErrLookupPending)
		n.checkDial(t, "192.0.2.1", nil)

		time.Sleep(time.Hour)
		n.addresses = []string{"192.0.2.2"}
		n.checkDial(t, "192.0.2.1", nil)
		time.Sleep(n.delay)
		n.checkDial(t, "192.0.2.2", nil)
	})
}

func TestDialFollowsLookupsAndIgnoresTemporaryFailure(t *testing.T) {
	runFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.checkDial(t, "192.0.2.1", nil)
		time.Sleep(refreshInterval)
		n.addresses = []string{"192.0.2.2"}
		n.checkDial(t, "192.0.2.2", nil)
		time.Sleep(refreshInterval)
		n.addresses, n.err = nil, &net.DNSError{IsTemporary: true}
		n.checkDial(t, "192.0.2.2", nil)
		n.err = &net.DNSError{IsNotFound: true}
		n.checkDial(t, "", n.err)
	})
}

func TestDialTriesEveryAddress(t *testing.T) {
	runFakeNetwork(t, func(t *testing.T, n *fakeNetwork) {
		n.addresses = []string{"192.0.2.98", "192.0.2.99", "192.0.2.1"}
		n.checkDial(t, "192.0.2.1", nil)
		time.Sleep(refreshInterval)
		n.addresses = n.addresses[:2]
		n.checkDial(t, "", errRefused)
	})
}
