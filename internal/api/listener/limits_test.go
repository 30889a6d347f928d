package listener

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

type addressedConn struct {
	net.Conn
	address string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.address), 1))
}

func newTestListener() *Listener {
	return New(nil, new(tls.Config), prometheus.NewGauge(prometheus.GaugeOpts{Name: "connections"}), nil)
}

// connectFrom returns both ends of an in-memory connection that claims to be from address.
func connectFrom(listener *Listener, address string) (serverSide *Connection, clientSide net.Conn) {
	clientSide, socket := net.Pipe()
	return listener.addConnection(addressedConn{socket, address}), clientSide
}

func TestHandshakesArePacedAndFairBetweenHosts(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		keyring, err := auth.NewKeyring([]ed25519.PrivateKey{key})
		require.NoError(t, err)
		listener := newTestListener()
		config := keyring.NewServerConfig(nil)
		config.GetConfigForClient, config.SessionTicketsDisabled = paceHandshake, true
		runHandshake := func(address string) {
			serverSide, clientSide := connectFrom(listener, address)
			defer clientSide.Close()
			go func() { _ = tls.Server(serverSide, config).Handshake() }() // the client reports a failure
			if err := tls.Client(clientSide, auth.NewClientConfig(certificate.PublicKeyOf(key))).Handshake(); err != nil {
				t.Errorf("handshake from %s: %v", address, err)
			}
		}

		const handshakesPerSecond = 500
		const floodCount = handshakesPerSecond/4 + handshakesPerSecond/2 // the burst, and half a second
		start := time.Now()
		var flood sync.WaitGroup
		for range floodCount {
			flood.Go(func() { runHandshake("192.0.2.1") })
		}
		synctest.Wait()
		runHandshake("192.0.2.2")
		if waited, limit := time.Since(start), 3*time.Second/handshakesPerSecond; waited > limit {
			t.Errorf("another host waited %s, expected at most %s", waited, limit)
		}
		flood.Wait()
		if elapsed := time.Since(start); elapsed < time.Second/2-time.Microsecond {
			t.Errorf("%d handshakes took %s, expected at least 500ms", floodCount, elapsed)
		}
	})
}

func TestFullTablesEvictFromTheLargestOwner(t *testing.T) {
	listener := newTestListener()
	idle, _ := connectFrom(listener, "192.0.2.1")
	gateway, _ := connectFrom(listener, "2001:db8::1")
	listener.offerOwner(gateway, "hostile")
	for i := range 2 * MaxOpenCount {
		hostile, _ := connectFrom(listener, netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 14: byte(i >> 8), 15: byte(i)}).String())
		if i%2 == 0 {
			listener.offerOwner(hostile, "hostile")
		}
		listener.startCall(hostile)
		listener.startCall(hostile)
		if i == 10 {
			listener.offerOwner(gateway, "honest")
		}
	}
	fresh, _ := connectFrom(listener, "2001:db8::2")
	for name, conn := range map[string]*Connection{"idle": idle, "gateway": gateway, "fresh": fresh} {
		if !listener.startCall(conn) || conn.lifetime.Err() != nil {
			t.Errorf("the %s connection cannot start a call", name)
		}
	}
	for range 2 * MaxOpenCount {
		connectFrom(listener, "192.0.2.2")
	}
	if listener.connectionCount != MaxOpenCount || listener.callCount > MaxOpenCount || idle.lifetime.Err() != nil || gateway.lifetime.Err() != nil {
		t.Errorf("%d connections and %d calls, expected %d at most; errors of the honest connections: %v, %v",
			listener.connectionCount, listener.callCount, MaxOpenCount, idle.lifetime.Err(), gateway.lifetime.Err())
	}
}

func TestEvictedConnectionLeavesTheQueues(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		conn, _ := connectFrom(newTestListener(), "192.0.2.1")
		ctx := addConnection(t.Context(), newPlaintextConn(conn, nil))
		time.AfterFunc(time.Second, func() { conn.Close() })
		if err := conn.Spend(ctx, 10*admission.UnsignedRate); err == nil {
			t.Error("a closed connection drew ten seconds of the shared budget")
		}
	})
}

func newReadCall(t *testing.T, accounts admission.Accounts, listener *Listener, principal string) *Call {
	conn, _ := connectFrom(listener, "192.0.2.1")
	conn.IsSigned.Store(true)
	created := &Call{ResponseWriter: httptest.NewRecorder(), Connection: conn, reader: accounts.Get(principal)}
	created.Context = context.WithValue(t.Context(), callKey{}, created)
	return created
}

func TestReadSlotsAreFairAndChargeForTime(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const readTime = 50 * time.Millisecond
		accounts, listener, slots := admission.NewAccounts(), newTestListener(), ReadSlots{newFairSemaphore(1)}
		read := func(principal string) bool {
			_, release, ok := slots.Acquire(newReadCall(t, accounts, listener, principal).Context)
			if ok {
				time.Sleep(readTime)
				release()
			}
			return ok
		}
		var flood sync.WaitGroup
		for range 200 {
			flood.Go(func() { read("hostile") })
		}
		synctest.Wait()
		startedAt := time.Now()
		if ok := read("honest"); !ok || time.Since(startedAt) > 3*readTime {
			t.Errorf("the read succeeded: %t, after %s; expected success within %s", ok, time.Since(startedAt), 3*readTime)
		}
		flood.Wait()

		startedAt = time.Now()
		for range 200 {
			read("sequential")
		}
		if busyFraction := 200 * readTime.Seconds() / time.Since(startedAt).Seconds(); busyFraction > 0.45 {
			t.Errorf("one principal held a slot for %.2f of the time, expected about 0.4", busyFraction)
		}
	})
}

func TestRemoteReadersShareAThirdOfTheLink(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const siteSize = 7
		accounts, listener := admission.NewAccounts(), newTestListener()
		listener.countSiteMembers = func() int { return siteSize }
		measureWrite := func(principal string, isRemote bool, size int) time.Duration {
			startedAt, current := time.Now(), newReadCall(t, accounts, listener, principal)
			current.Connection.isRemote, current.IsBulk = isRemote, true
			_, err := current.Write(make([]byte, size))
			require.NoError(t, err)
			return time.Since(startedAt)
		}
		const streamCount, streamSize = 16, 1 << 18
		startedAt := time.Now()
		var auditor sync.WaitGroup
		for range streamCount {
			auditor.Go(func() { measureWrite("auditor", true, streamSize) })
		}
		synctest.Wait()
		if local, small := measureWrite("auditor", false, streamSize), measureWrite("engineer", true, 3000); local > 0 || small > 100*time.Millisecond {
			t.Errorf("a local bulk read took %s and a small remote read %s, expected 0s and at most 100ms", local, small)
		}
		auditor.Wait()
		if megabits := float64(siteSize) * streamCount * streamSize * 8e-6 / time.Since(startedAt).Seconds(); megabits < 30 || megabits > 35 {
			t.Errorf("the %d members of the site would send %.1f Mbit/s, expected 30 to 35", siteSize, megabits)
		}
	})
}
