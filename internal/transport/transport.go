// Package transport connects the members of a council over mutual TLS 1.3,
// with the keys that the membership pins.
//
// Each pair of members shares one connection for frames. Either side dials, so
// a restarted member is reachable after one handshake and a member whose
// listener is flooded still connects. The member with the lower ID decides
// which of two concurrent connections stays. Bulk data uses streams: separate
// connections that cannot delay frames.
//
// Delivery is at most once. Between Connected and Disconnected, frames of one
// class arrive in order, and frames of class Consensus arrive without gaps.
//
// After the TLS handshake (ALPN "bulwark-peer/5") the member with the higher ID
// sends a 16-byte hello: a random process identifier and 8 zero bytes. The other
// answers with its own identifier and the sequence number of its choice, or
// closes the connection. Frames follow:
//
//	kind (1 byte) | payload length (3 bytes, big endian) | payload
//
//	1, data       one message, at most 4 MiB
//	2, keepalive  empty; sent after two 500 ms periods without a write
//	3, key proof  a transport key (32 bytes) and its signature (64 bytes)
//
// A key proof signs the label "EXPORTER-bulwark-transport-key-proof-v1" followed
// by 32 bytes of TLS keying material, exported with that label and with the
// sender's member ID as context.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// A Handler receives the events of all peers. The calls for one peer come from
// one goroutine, in the order Connected, Receive..., Disconnected. A call that
// blocks applies backpressure to that peer only, and must return once the
// context of Run is canceled.
type Handler interface {
	// Receive takes ownership of frame.
	Receive(from certificate.MemberID, frame []byte)
	Connected(id certificate.MemberID)
	Disconnected(id certificate.MemberID)
}

// Config configures a Transport.
type Config struct {
	Self certificate.MemberID
	// Keys is the transport keyring. The key that the membership names is used.
	Keys []ed25519.PrivateKey
	// Listener accepts peers. Run closes it.
	Listener net.Listener
	// Dial connects to a member. The default dials its PeerAddress over TCP.
	Dial    func(ctx context.Context, member certificate.Member) (net.Conn, error)
	Handler Handler
	// Logger defaults to one that discards.
	Logger *slog.Logger
}

// timing holds the intervals of a Transport, which tests shorten.
type timing struct {
	// tick is the period of keepalives and of the checks below.
	tick time.Duration
	// idleTickLimit ticks without a received byte mean a half-open connection.
	idleTickLimit int
	// retiredTickLimit ticks is how long a connection outlives its key's
	// membership, so that the peer still receives the sealing QC and can prove its next key.
	retiredTickLimit int
	handshakeTimeout time.Duration
}

var defaultTiming = timing{
	tick:             500 * time.Millisecond,
	idleTickLimit:    6,
	retiredTickLimit: 6,
	handshakeTimeout: 10 * time.Second,
}

// A Transport is one member's set of connections. Its methods are safe for concurrent use.
type Transport struct {
	config       Config
	timing       timing
	keyring      *auth.Keyring
	serverConfig *tls.Config
	// incarnation distinguishes this process from earlier ones of the same member.
	incarnation uint64
	handshakes  handshakeSet
	counters    counters

	membershipMutex sync.Mutex // serializes SetMembership
	membership      atomic.Pointer[certificate.Membership]
	// membershipChanged makes Run start the goroutines of new peers.
	membershipChanged wait.Signal
	// flushDue is set after the isFlushDue of any connection.
	flushDue wait.Signal
	// peers is indexed by member ID. A peer is never removed: it idles while no member has its ID.
	peers         [math.MaxUint8 + 1]atomic.Pointer[peer]
	streamHandler atomic.Pointer[StreamHandler]
	removedKeys   removedKeySelector
	offers        offerSet
}

// New returns a Transport that has no peers until SetMembership is called.
func New(config Config) (*Transport, error) {
	if config.Listener == nil || config.Handler == nil {
		return nil, errors.New("transport: Config.Listener and Config.Handler are required")
	}
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	keyring, err := auth.NewKeyring(config.Keys)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config:            config,
		timing:            defaultTiming,
		keyring:           keyring,
		incarnation:       rand.Uint64(),
		membershipChanged: wait.NewSignal(),
		flushDue:          wait.NewSignal(),
	}
	t.serverConfig = t.newServerConfig()
	return t, nil
}

// dialTCP is the default of Config.Dial.
func dialTCP(ctx context.Context, member certificate.Member) (net.Conn, error) {
	return resolver.DialTCP(ctx, member.PeerAddress)
}

// Run maintains the connections until ctx is canceled, and then returns nil
// after all its goroutines have ended. It fails if the listener is closed earlier.
func (t *Transport) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer t.offers.closeAll()
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = t.config.Listener.Close() })
	acceptError := make(chan error, 1)
	group.Go(func() { acceptError <- t.acceptConnections(ctx, &group) })
	group.Go(func() { t.flushQueues(ctx) })

	ticker := time.NewTicker(t.timing.tick)
	defer ticker.Stop()
	var started [len(t.peers)]bool
	for {
		select {
		case err := <-acceptError:
			return err
		case <-t.membershipChanged:
			for p := range t.iteratePeers {
				if !started[p.id] && p.id != t.config.Self {
					started[p.id] = true
					group.Go(func() { p.dialForever(ctx) })
					group.Go(func() { p.serveConnections(ctx) })
				}
			}
		case <-ticker.C:
			for p := range t.iteratePeers {
				p.checkConnections()
			}
		}
	}
}

func (t *Transport) iteratePeers(yield func(*peer) bool) {
	for id := range t.peers {
		if p := t.peers[id].Load(); p != nil && !yield(p) {
			return
		}
	}
}

// SetMembership installs membership unless a later one is installed. Peers
// that remain members keep their connections, also across a key rotation.
func (t *Transport) SetMembership(membership *certificate.Membership) {
	t.membershipMutex.Lock()
	defer t.membershipMutex.Unlock()
	if current := t.membership.Load(); current != nil && current.Sequence() >= membership.Sequence() {
		return
	}
	for _, member := range membership.Members() {
		if t.peers[member.ID].Load() == nil { // the peer with the ID Self only holds the streams of a successor
			t.peers[member.ID].Store(&peer{
				transport: t,
				id:        member.ID,
				limiter:   rate.NewLimiter(inboundByteRate, inboundByteBurst),
				installed: wait.NewSignal(),
				redial:    wait.NewSignal(),
				streams:   make(map[*stream]struct{}),
			})
		}
	}
	t.membership.Store(membership)
	t.membershipChanged.Notify()
	t.refreshPeers()
}

// GetProvenKey returns the latest transport key that the peer has proved on its present connection, or the zero key.
func (t *Transport) GetProvenKey(id certificate.MemberID) certificate.PublicKey {
	if p := t.peers[id].Load(); p != nil {
		if c := p.current.Load(); c != nil {
			return *c.provenKey.Load()
		}
	}
	return certificate.PublicKey{}
}

// SetKeys replaces the transport keyring.
func (t *Transport) SetKeys(keys []ed25519.PrivateKey) error {
	if err := t.keyring.SetKeys(keys); err != nil {
		return err
	}
	t.refreshPeers()
	return nil
}

// refreshPeers applies a change of the membership or the keyring to every peer.
func (t *Transport) refreshPeers() {
	for p := range t.iteratePeers {
		p.redial.Notify()
		if c := p.current.Load(); c != nil {
			c.requestKeyCheck()
		}
	}
}

// findMember returns member id of the installed membership.
func (t *Transport) findMember(id certificate.MemberID) (certificate.Member, bool) {
	membership := t.membership.Load()
	if membership == nil {
		return certificate.Member{}, false
	}
	member, ok := membership.Find(id)
	if !ok {
		return certificate.Member{}, false
	}
	return *member, true
}

// Send writes or queues frame for a peer, and never blocks. The caller must not modify
// frame afterwards, but may send it to several peers. It returns false if the
// frame is dropped: the peer is disconnected, the queue of class is full, or
// frame exceeds MaxFrameSize. A full Consensus queue also closes the
// connection, so that both sides observe the gap as a reconnection.
func (t *Transport) Send(to certificate.MemberID, class Class, frame []byte) bool {
	c := t.pushFrame(to, class, frame)
	if c != nil {
		c.flushQueue()
	}
	return c != nil
}

// Enqueue is Send without a system call on the caller's goroutine. One goroutine writes such
// frames for all peers, so a broadcast costs one wake-up, and consecutive frames share a write.
func (t *Transport) Enqueue(to certificate.MemberID, class Class, frame []byte) bool {
	c := t.pushFrame(to, class, frame)
	if c != nil && !c.isFlushDue.Swap(true) {
		t.flushDue.Notify()
	}
	return c != nil
}

// pushFrame returns the connection whose queue has taken frame, or nil if frame is dropped.
func (t *Transport) pushFrame(to certificate.MemberID, class Class, frame []byte) *connection {
	c := t.findConnection(to)
	if c == nil {
		return nil
	}
	if len(frame) <= MaxFrameSize {
		if c.queue.push(class, frame) {
			return c
		}
		if class == Consensus {
			c.abort(errQueueOverflow)
		}
	}
	t.counters.droppedFrameCount.Add(1)
	return nil
}

// SendDeferred is Send for a small frame that is neither urgent nor ordered. It joins the next write
// to the peer, at the latest a keepalive, and so costs neither side a system call or a wake-up.
func (t *Transport) SendDeferred(to certificate.MemberID, frame []byte) {
	c := t.findConnection(to)
	if c != nil && (len(frame) > maxDirectSize || !c.deferredFrame.CompareAndSwap(nil, &frame)) {
		t.Send(to, Consensus, frame)
	}
}

func (t *Transport) findConnection(id certificate.MemberID) *connection {
	if p := t.peers[id].Load(); p != nil {
		return p.current.Load()
	}
	return nil
}

// Statistics are totals since New, over frame connections.
type Statistics struct {
	SentByteCount, ReceivedByteCount uint64
	// WriteCount counts socket writes, each of which carries one or more frames.
	WriteCount uint64
	// DroppedFrameCount counts frames that were refused for a connected peer.
	DroppedFrameCount uint64
	// FailedHandshakeCount counts inbound connections that did not authenticate.
	FailedHandshakeCount uint64
}

type counters struct {
	sentByteCount, receivedByteCount, writeCount atomic.Uint64
	droppedFrameCount, failedHandshakeCount      atomic.Uint64
}

// Statistics returns the current totals.
func (t *Transport) Statistics() Statistics {
	return Statistics{
		SentByteCount:        t.counters.sentByteCount.Load(),
		ReceivedByteCount:    t.counters.receivedByteCount.Load(),
		WriteCount:           t.counters.writeCount.Load(),
		DroppedFrameCount:    t.counters.droppedFrameCount.Load(),
		FailedHandshakeCount: t.counters.failedHandshakeCount.Load(),
	}
}
