package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

const testTimeout = 30 * time.Second

// A testNode is a Transport and the record of its Handler calls.
type testNode struct {
	*Transport
	stop func()
	// isBlackholed discards what this node sends and receives, without closing connections.
	isBlackholed atomic.Bool
	onReceive    atomic.Pointer[func(certificate.MemberID, []byte)]
	onDial       atomic.Pointer[func(certificate.MemberID)]

	mutex           sync.Mutex
	frames          map[certificate.MemberID][][]byte
	connected       map[certificate.MemberID]bool
	disconnectCount map[certificate.MemberID]int
	test            testing.TB
}

func (n *testNode) Receive(from certificate.MemberID, frame []byte) {
	if hook := n.onReceive.Load(); hook != nil {
		(*hook)(from, frame)
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.frames[from] = append(n.frames[from], frame)
}

func (n *testNode) Connected(id certificate.MemberID)    { n.setConnected(id, true) }
func (n *testNode) Disconnected(id certificate.MemberID) { n.setConnected(id, false) }

func (n *testNode) setConnected(id certificate.MemberID, isConnected bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connected[id] == isConnected {
		n.test.Errorf("member %d got the event connected=%v twice for peer %d", n.config.Self, isConnected, id)
	}
	n.connected[id] = isConnected
	if !isConnected {
		n.disconnectCount[id]++
	}
}

func (n *testNode) isConnected(id certificate.MemberID) bool { return n.findConnection(id) != nil }

func (n *testNode) getFrames(from certificate.MemberID) [][]byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.frames[from])
}

func (n *testNode) getDisconnectCount(id certificate.MemberID) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.disconnectCount[id]
}

// blackholeConn discards data while its node is blackholed, and stays broken afterwards.
type blackholeConn struct {
	nonblock.Conn
	node     *testNode
	isBroken atomic.Bool
}

func (c *blackholeConn) checkBroken() bool {
	if c.node.isBlackholed.Load() {
		c.isBroken.Store(true)
	}
	return c.isBroken.Load()
}

func (c *blackholeConn) Write(data []byte) (int, error) {
	if c.checkBroken() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *blackholeConn) TryWrite(data []byte) (int, error) {
	if c.checkBroken() {
		return len(data), nil
	}
	return c.Conn.TryWrite(data)
}

func (c *blackholeConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.checkBroken() {
			return count, err
		}
	}
}

// Close of a broken connection sends no FIN until the test ends.
func (c *blackholeConn) Close() error {
	if !c.checkBroken() {
		return c.Conn.Close()
	}
	c.node.test.Cleanup(func() { _ = c.Conn.Close() })
	return c.SetDeadline(time.Unix(1, 0))
}

type blackholeListener struct {
	net.Listener
	node *testNode
}

func (l blackholeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &blackholeConn{Conn: nonblock.Wrap(conn), node: l.node}, nil
}

// A testCouncil runs Transports on loopback.
type testCouncil struct {
	test     testing.TB
	timing   timing
	sequence uint64
	members  []certificate.Member
	keys     []ed25519.PrivateKey
	nodes    []*testNode
	// addresses overrides PeerAddress, so that a restarted node needs no fixed port.
	addresses sync.Map
}

// fastTiming expires connections within a second.
var fastTiming = timing{tick: 20 * time.Millisecond, idleTickLimit: 40, retiredTickLimit: 40, handshakeTimeout: time.Second}

// slowTiming expires nothing during a test.
var slowTiming = timing{tick: time.Hour, idleTickLimit: 2, retiredTickLimit: 2, handshakeTimeout: time.Hour}

func generateKey() (certificate.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil)
	return certificate.PublicKey(public), private
}

func startCouncil(t testing.TB, memberCount int, intervals timing) *testCouncil {
	c := &testCouncil{test: t, timing: intervals}
	for range memberCount {
		c.addMember()
	}
	for id := range memberCount {
		c.startNode(id)
	}
	c.waitForFullMesh()
	return c
}

func (c *testCouncil) addMember() {
	signingKey, _ := generateKey()
	transportKey, private := generateKey()
	c.members = append(c.members, certificate.Member{
		ID: certificate.MemberID(len(c.members)), Site: "site", SigningKey: signingKey, TransportKey: transportKey,
		PeerAddress: "unused.invalid:1", APIAddress: "unused.invalid:2",
	})
	c.keys, c.nodes = append(c.keys, private), append(c.nodes, nil)
}

func (c *testCouncil) buildMembership() *certificate.Membership {
	membership, err := certificate.NewMembership(c.sequence, c.members)
	if err != nil {
		c.test.Fatal(err)
	}
	return membership
}

func (c *testCouncil) publishMembership() {
	c.sequence++
	for _, node := range c.nodes {
		if node != nil {
			node.SetMembership(c.buildMembership())
		}
	}
}

func (c *testCouncil) startNode(id int) *testNode {
	return c.startNodeWith(id, c.buildMembership(), c.keys[id])
}

func (c *testCouncil) startNodeWith(id int, membership *certificate.Membership, keys ...ed25519.PrivateKey) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.test.Fatal(err)
	}
	self := certificate.MemberID(id)
	c.addresses.Store(self, listener.Addr().String())
	node := &testNode{
		test:            c.test,
		frames:          map[certificate.MemberID][][]byte{},
		connected:       map[certificate.MemberID]bool{},
		disconnectCount: map[certificate.MemberID]int{},
	}
	node.Transport, err = New(Config{
		Self: self, Keys: keys, Listener: blackholeListener{listener, node}, Handler: node,
		Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			if hook := node.onDial.Load(); hook != nil {
				(*hook)(member.ID)
			}
			address, ok := c.addresses.Load(member.ID)
			if !ok {
				return nil, net.ErrClosed
			}
			member.PeerAddress = address.(string)
			conn, err := dialTCP(ctx, member)
			if err != nil {
				return nil, err
			}
			return &blackholeConn{Conn: nonblock.Wrap(conn), node: node}, nil
		},
	})
	if err != nil {
		c.test.Fatal(err)
	}
	node.timing = c.timing
	node.SetMembership(membership)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.Run(ctx) }()
	node.stop = sync.OnceFunc(func() {
		c.addresses.CompareAndDelete(self, listener.Addr().String())
		cancel()
		if err := <-result; err != nil {
			c.test.Errorf("Run of member %d: %v", id, err)
		}
	})
	c.test.Cleanup(node.stop)
	c.nodes[id] = node
	return node
}

// waitForFullMesh waits until both ends of every pair use the same connection.
func (c *testCouncil) waitForFullMesh() {
	c.test.Helper()
	require.WaitUntil(c.test, testTimeout, "all members are connected", func() bool {
		for _, a := range c.members {
			for _, b := range c.members[:a.ID] {
				forward, reverse := c.nodes[a.ID].findConnection(b.ID), c.nodes[b.ID].findConnection(a.ID)
				if forward == nil || reverse == nil || forward.ctx.Err() != nil || reverse.ctx.Err() != nil ||
					forward.socket.LocalAddr().String() != reverse.socket.RemoteAddr().String() ||
					forward.socket.RemoteAddr().String() != reverse.socket.LocalAddr().String() {
					return false
				}
			}
		}
		return true
	})
}

// checkDelivery sends a frame and waits for it.
func (c *testCouncil) checkDelivery(from, to certificate.MemberID) {
	c.test.Helper()
	count := len(c.nodes[to].getFrames(from))
	if !c.nodes[from].Send(to, Consensus, []byte("probe")) {
		c.test.Fatalf("Send from %d to %d failed", from, to)
	}
	require.WaitUntil(c.test, testTimeout, "the frame arrives", func() bool { return len(c.nodes[to].getFrames(from)) > count })
}
