package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	peerProtocol   = "bulwark-peer/5"
	streamProtocol = "bulwark-stream/1"
	offerProtocol  = "bulwark-offer/1"

	// An unanswered dial is repeated after dialInterval, so that a lost SYN does not delay the recovery from
	// a partition. It stays open until dialTimeout, since a congested network may take longer to answer it.
	dialInterval = 2 * time.Second
	dialTimeout  = 2 * dialInterval
	helloSize    = 16
)

var errNoLocalKey = errors.New("the membership names no transport key of this member's keyring")

// A hello opens a frame connection.
type hello struct {
	incarnation uint64
	// sequence numbers the choices of the side with the lower ID. The other side sends zero.
	sequence uint64
}

func (h hello) write(destination io.Writer) error {
	_, err := destination.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, h.incarnation), h.sequence))
	return err
}

func readHello(source io.Reader) (hello, error) {
	var data [helloSize]byte
	if _, err := io.ReadFull(source, data[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	return hello{binary.BigEndian.Uint64(data[:8]), binary.BigEndian.Uint64(data[8:])}, nil
}

// A session is a TLS connection whose handshake has authenticated a peer.
type session struct {
	socket *socket
	tls    *tls.Conn
	peer   *peer
	// remoteKey and localKey were presented in the handshake.
	// localKey is zero if the peer chose one that the membership does not name.
	remoteKey, localKey certificate.PublicKey
}

// findLocalKey returns the key that the membership names for this member, if the keyring holds it.
func (t *Transport) findLocalKey() (certificate.PublicKey, *tls.Certificate, bool) {
	self, _ := t.findMember(t.config.Self)
	tlsCertificate, ok := t.keyring.FindCertificate(self.TransportKey)
	return self.TransportKey, tlsCertificate, ok
}

// identifyPeer returns the peer whose transport key the other side presented. A machine
// that has been replaced serves streams, and nothing else, to the one that now has its member ID.
// An offered stream has no peer.
func (t *Transport) identifyPeer(state tls.ConnectionState) (*peer, certificate.PublicKey, error) {
	key, err := auth.GetPeerKey(state)
	if err != nil {
		return nil, key, err
	}
	if state.NegotiatedProtocol == offerProtocol {
		return nil, key, t.offers.checkKey(key)
	}
	_, _, isMember := t.findLocalKey()
	mayBeSuccessor := !isMember && state.NegotiatedProtocol == streamProtocol
	if membership := t.membership.Load(); membership != nil {
		for _, member := range membership.Members() {
			if member.TransportKey == key && (member.ID != t.config.Self || mayBeSuccessor) {
				return t.peers[member.ID].Load(), key, nil
			}
		}
	}
	return nil, key, fmt.Errorf("%w: %x belongs to no peer", auth.ErrKeyMismatch, key)
}

func (t *Transport) newServerConfig() *tls.Config {
	config := t.keyring.NewServerConfig(func() [32]byte {
		key, _, _ := t.findLocalKey()
		return key
	})
	config.NextProtos = []string{peerProtocol, streamProtocol, offerProtocol}
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, _, err := t.identifyPeer(state)
		return err
	}
	return config
}

// dialSession connects to p and authenticates it. The socket is left with the handshake's deadline.
func (p *peer) dialSession(ctx context.Context, protocol string) (*session, error) {
	return p.dialSessionWith(ctx, protocol, dialOptions{})
}

// dialOptions changes the keys of a handshake. The zero value uses those that the membership names.
type dialOptions struct {
	localCertificate *tls.Certificate
	// isUnpinned accepts any key of the other side.
	isUnpinned bool
}

func (p *peer) dialSessionWith(ctx context.Context, protocol string, options dialOptions) (*session, error) {
	member, ok := p.transport.findMember(p.id)
	if !ok {
		return nil, fmt.Errorf("member %d is not in the membership", p.id)
	}
	s, err := p.transport.dialMember(ctx, func() certificate.Member {
		if current, ok := p.transport.findMember(p.id); ok {
			return current
		}
		return member
	}, protocol, options)
	if err == nil {
		s.peer = p
	}
	return s, err
}

// dialMember is dialSession for the address and the key that getMember returns. It leaves the session's peer nil.
func (t *Transport) dialMember(ctx context.Context, getMember func() certificate.Member, protocol string, options dialOptions) (*session, error) {
	member := getMember()
	localKey, localCertificate, ok := t.findLocalKey()
	switch {
	case options.localCertificate != nil:
		localCertificate = options.localCertificate
	case !ok:
		return nil, errNoLocalKey
	}
	conn, err := t.dialSocket(ctx, getMember)
	if err != nil {
		return nil, fmt.Errorf("dial member %d: %w", member.ID, err)
	}
	// A key that was rotated during the dial would make the connection close after retiredTickLimit.
	member = getMember()
	config := auth.NewClientConfig(member.TransportKey)
	config.Certificates = []tls.Certificate{*localCertificate}
	config.NextProtos = []string{protocol}
	config.DynamicRecordSizingDisabled = true
	if options.isUnpinned {
		config.VerifyConnection = nil
	}
	s := &session{socket: newSocket(conn), remoteKey: member.TransportKey, localKey: localKey}
	s.tls = tls.Client(s.socket, config)
	if err := t.runHandshake(ctx, s); err != nil {
		_ = conn.Close()
		if strings.Contains(err.Error(), "no application protocol") { // crypto/tls does not export a peer's alert
			err = fmt.Errorf("it does not speak %q, so it runs another release; upgrade all members together, as CHANGELOG.md describes: %w", protocol, err)
		}
		return nil, fmt.Errorf("handshake with member %d: %w", member.ID, err)
	}
	return s, nil
}

// dialSocket returns the first result of up to two overlapping dials.
func (t *Transport) dialSocket(ctx context.Context, getMember func() certificate.Member) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return resolver.DialStaggered(ctx, int(dialTimeout/dialInterval), dialInterval, func(ctx context.Context, _ int) (net.Conn, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		conn, err := t.config.Dial(ctx, getMember())
		if err != nil {
			cancel() // the caller paces the dials after a refusal
		}
		return conn, err
	})
}

// acceptSession authenticates an inbound connection. The socket is left with the handshake's deadline.
func (t *Transport) acceptSession(ctx context.Context, conn *socket) (*session, error) {
	s := &session{socket: conn}
	s.tls = tls.Server(s.socket, t.serverConfig)
	if err := t.runHandshake(ctx, s); err != nil {
		return nil, err
	}
	state := s.tls.ConnectionState()
	if key, _, ok := t.findLocalKey(); ok && state.ServerName == auth.ServerName(key) {
		s.localKey = key
	}
	var err error
	s.peer, s.remoteKey, err = t.identifyPeer(state)
	return s, err
}

func (t *Transport) runHandshake(ctx context.Context, s *session) error {
	if err := s.socket.SetDeadline(time.Now().Add(t.timing.handshakeTimeout)); err != nil {
		return err
	}
	if err := s.tls.HandshakeContext(ctx); err != nil {
		return err
	}
	if s.tls.ConnectionState().NegotiatedProtocol == "" {
		return fmt.Errorf("no application protocol was negotiated, expected %q or %q", peerProtocol, streamProtocol)
	}
	return nil
}

func (p *peer) dialConnection(ctx context.Context) error {
	s, err := p.dialSession(ctx, peerProtocol)
	if err != nil {
		return err
	}
	return s.startConnection(ctx)
}

// startConnection turns s into the peer's frame connection, or closes it.
func (s *session) startConnection(ctx context.Context) error {
	c := &connection{
		peer:        s.peer,
		socket:      s.socket,
		tls:         s.tls,
		created:     time.Now(),
		queue:       sendQueue{ready: wait.NewSignal()},
		localKey:    s.localKey,
		acceptedKey: s.remoteKey,
	}
	c.provenKey.Store(&s.remoteKey)
	c.ctx, c.abort = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() {
		// Closing the socket, not the TLS connection, cannot block on a peer that does not read.
		_ = c.socket.Close()
		c.queue.ready.Notify()
		c.peer.redial.Notify()
	})
	if err := c.exchangeHello(); err != nil {
		c.abort(err)
		return err
	}
	c.socket.StartBuffering(maxOutputSize)
	c.peer.activateConnection(c)
	return nil
}

// exchangeHello installs c on both sides or on neither. The side with the
// higher ID sends its hello first. The other side answers only if it keeps c.
func (c *connection) exchangeHello() error {
	local := hello{incarnation: c.peer.transport.incarnation}
	var err error
	if !c.peer.isChooser() {
		if err = local.write(c.tls); err != nil {
			return err
		}
	}
	c.hello, err = readHello(c.tls)
	if err != nil {
		return err
	}
	local.sequence, err = c.peer.installConnection(c)
	if err != nil {
		return err
	}
	if c.peer.isChooser() {
		if err = local.write(c.tls); err != nil {
			return err
		}
	}
	return c.socket.SetDeadline(time.Time{})
}

// isAuthenticationError reports whether either side refused the other's key,
// which an operator must see, as opposed to a peer that is down.
func isAuthenticationError(err error) bool {
	var operationError *net.OpError
	return errors.Is(err, auth.ErrKeyMismatch) || errors.As(err, &operationError) && operationError.Op == "remote error"
}
