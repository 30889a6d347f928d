package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func dialListener(t *testing.T, node *testNode) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", node.config.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func checkClosedByPeer(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the member did not close the connection")
	}
}

func TestUnauthenticatedConnectionsAreClosed(t *testing.T) {
	c := startCouncil(t, 4, fastTiming)
	_, unknownKey := generateKey()
	unknown, _ := auth.NewCertificate(unknownKey)
	own, _ := auth.NewCertificate(c.keys[0])
	valid, _ := auth.NewCertificate(c.keys[1])
	for name, test := range map[string]struct {
		certificates []tls.Certificate
		protocols    []string
	}{
		"no certificate":       {nil, []string{peerProtocol}},
		"unknown key":          {[]tls.Certificate{unknown}, []string{peerProtocol}},
		"the server's own key": {[]tls.Certificate{own}, []string{peerProtocol}},
		"no private key":       {[]tls.Certificate{{Certificate: valid.Certificate, PrivateKey: unknownKey}}, []string{peerProtocol}},
		"no protocol":          {[]tls.Certificate{valid}, nil},
		"unknown version":      {[]tls.Certificate{valid}, []string{"bulwark-peer/2"}},
	} {
		config := auth.NewClientConfig(c.members[0].TransportKey)
		config.Certificates, config.NextProtos = test.certificates, test.protocols
		conn := tls.Client(dialListener(t, c.nodes[0]), config)
		_ = hello{incarnation: 1}.write(conn)
		if _, err := readHello(conn); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: got %v, expected a refusal", name, err)
		}
	}
	plaintext := dialListener(t, c.nodes[0])
	_, _ = plaintext.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	checkClosedByPeer(t, plaintext)
	checkClosedByPeer(t, dialListener(t, c.nodes[0])) // It sends nothing.
	c.checkDelivery(1, 0)
}

func TestHandshakeFloodIsBoundedAndDoesNotExcludePeers(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	oldest := dialListener(t, c.nodes[0])
	for range maxOpenHandshakes + 20 {
		dialListener(t, c.nodes[0])
	}
	checkClosedByPeer(t, oldest)
	c.nodes[1].stop()
	c.startNode(1)
	c.waitForFullMesh()
}

type addressedConn struct {
	net.Conn
	address  net.Addr
	isClosed bool
}

func (c *addressedConn) RemoteAddr() net.Addr { return c.address }
func (c *addressedConn) Close() error         { c.isClosed = true; return nil }

func TestFullHandshakeSetEvictsTheBusiestHost(t *testing.T) {
	var set handshakeSet
	quiet := &addressedConn{address: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}}
	set.add(quiet)
	for port := range 2 * maxOpenHandshakes {
		set.add(&addressedConn{address: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2), Port: port}})
	}
	if quiet.isClosed || len(set.open) != maxOpenHandshakes {
		t.Errorf("quiet host closed: %v, open handshakes: %d", quiet.isClosed, len(set.open))
	}
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	unaffected := c.nodes[0].findConnection(2)
	for _, frame := range [][]byte{
		appendFrameHeader(nil, 0, 0),
		appendFrameHeader(nil, 9, 1),
		appendFrameHeader(nil, kindData, MaxFrameSize+1),
		appendFrameHeader(nil, kindKeepalive, 1),
		appendFrameHeader(nil, kindKeyProof, keyProofSize-1),
		append(appendFrameHeader(nil, kindKeyProof, keyProofSize), bytes.Repeat([]byte{7}, keyProofSize)...),
	} {
		disconnectCount := c.nodes[0].getDisconnectCount(1)
		sender := c.nodes[1].findConnection(0)
		sender.writeMutex.Lock()
		err := sender.writePlaintext(&frame, true)
		sender.writeMutex.Unlock()
		require.NoError(t, err)
		require.WaitUntil(t, testTimeout, "the connection closes", func() bool { return c.nodes[0].getDisconnectCount(1) > disconnectCount })
		c.waitForFullMesh()
	}
	if len(c.nodes[0].getFrames(1)) != 0 || c.nodes[0].findConnection(2) != unaffected {
		t.Error("a malformed frame was delivered or closed another connection")
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x04vote\x02\x00\x00\x00"))
	f.Add(append(appendFrameHeader(nil, kindKeyProof, keyProofSize), make([]byte, keyProofSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bytes.NewReader(data)}
		var encoded []byte
		for {
			kind, payload, err := reader.readFrame()
			if err != nil {
				break
			}
			encoded = append(appendFrameHeader(encoded, kind, len(payload)), payload...)
		}
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("frames encode to %x, which is not a prefix of the input %x", encoded, data)
		}
	})
}

// FuzzHello sends a hello as an authenticated peer, on both sides of the choice
// between connections. The member must stay connected to the others, and
// reconnect to that peer.
func FuzzHello(f *testing.F) {
	f.Add([]byte{}, true)
	f.Add(make([]byte, helloSize-1), false)
	f.Add(make([]byte, helloSize), true)
	f.Add(append(bytes.Repeat([]byte{0xff}, helloSize), "\x01\x00\x00\x04vote"...), false)
	f.Fuzz(func(t *testing.T, data []byte, isFromChooser bool) {
		c, from, to := startCouncil(t, 4, slowTiming), 1, certificate.MemberID(0)
		if isFromChooser {
			from, to = 0, 1
		}
		unaffected := c.nodes[to].findConnection(2)
		s := require.Value(c.nodes[from].peers[to].Load().dialSession(t.Context(), peerProtocol))
		defer s.socket.Close()
		_, _ = s.tls.Write(data) // the member may close first
		_ = s.tls.CloseWrite()
		require.NoError(t, s.socket.SetDeadline(time.Now().Add(testTimeout)))
		checkClosedByPeer(t, s.tls)
		c.waitForFullMesh()
		if c.nodes[to].findConnection(2) != unaffected {
			t.Error("a hello closed another peer's connection")
		}
	})
}
