package api

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinning"
	"github.com/bulwark-council/bulwark/internal/require"
)

func TestHandshakesArePacedAndFairBetweenHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		keyring, err := pinning.NewKeyring([]ed25519.PrivateKey{key})
		require.NoError(t, err)
		listener := newLimitedListener(nil, prometheus.NewGauge(prometheus.GaugeOpts{Name: "connections"}))
		config := keyring.NewServerConfig(nil)
		config.GetConfigForClient, config.SessionTicketsDisabled = listener.paceHandshake, true
		runHandshake := func(address string) {
			clientSide, serverSide := net.Pipe()
			defer clientSide.Close()
			conn := &limitedConn{Conn: serverSide, host: listener.adjustCount(netip.MustParseAddr(address), 1)}
			go func() { _ = tls.Server(conn, config).Handshake() }() // the client reports a failure
			if err := tls.Client(clientSide, pinning.NewClientConfig(certificate.PublicKeyOf(key))).Handshake(); err != nil {
				t.Errorf("handshake from %s: %v", address, err)
			}
		}

		const stormCount = handshakeBurst + handshakesPerSecond/2
		start := time.Now()
		var storm sync.WaitGroup
		for range stormCount {
			storm.Go(func() { runHandshake("192.0.2.1") })
		}
		synctest.Wait()
		runHandshake("192.0.2.2")
		if waited, limit := time.Since(start), (maxHostHandshakeCount+2)*time.Second/handshakesPerSecond; waited > limit {
			t.Errorf("another host waited %s, expected at most %s", waited, limit)
		}
		storm.Wait()
		if elapsed := time.Since(start); elapsed < time.Second/2 {
			t.Errorf("%d handshakes took %s, expected at least 500ms", stormCount, elapsed)
		}
	})
}
