package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// maxInboundStreams is the number of streams that one peer may have open at this member.
const maxInboundStreams = 8

// A StreamHandler serves a stream that a peer opened. The stream is closed
// when the handler returns, and when ctx is canceled.
type StreamHandler func(ctx context.Context, from certificate.MemberID, stream net.Conn)

// A stream is an inbound stream that is being served.
type stream struct {
	key    certificate.PublicKey
	cancel context.CancelFunc
}

// streamConn closes without the TLS alert, whose write can block for seconds.
// A stream's protocol must therefore delimit its own messages.
type streamConn struct {
	net.Conn
	socket *socket
}

func (c streamConn) Close() error { return c.socket.Close() }

// HandleStream sets the handler of inbound streams. Without one they are closed.
func (t *Transport) HandleStream(handler StreamHandler) {
	t.streamHandler.Store(&handler)
}

// OpenStream opens an authenticated connection to a peer's StreamHandler. ctx
// bounds only the opening. The caller sets deadlines and closes the stream.
func (t *Transport) OpenStream(ctx context.Context, to certificate.MemberID) (net.Conn, error) {
	return t.dialStream(ctx, to, dialOptions{})
}

// IsKeyRefusal reports whether a stream failed with err because either side refused the other's key,
// or the membership names none of this machine's.
func IsKeyRefusal(err error) bool { return isAuthenticationError(err) || errors.Is(err, errNoLocalKey) }

// ListUnpinnedOpeners returns a variant of OpenStream for each local key, since a membership that this member
// has missed may name any of them. The variants do not authenticate the peer, so its data must prove itself.
func (t *Transport) ListUnpinnedOpeners() (openers []func(context.Context, certificate.MemberID) (net.Conn, error)) {
	for _, local := range t.keyring.ListCertificates() {
		openers = append(openers, func(ctx context.Context, to certificate.MemberID) (net.Conn, error) {
			return t.dialStream(ctx, to, dialOptions{localCertificate: local, isUnpinned: true})
		})
	}
	return openers
}

func (t *Transport) dialStream(ctx context.Context, to certificate.MemberID, options dialOptions) (net.Conn, error) {
	p := t.peers[to].Load()
	if p == nil || to == t.config.Self {
		return nil, fmt.Errorf("member %d is not a peer", to)
	}
	s, err := p.dialSessionWith(ctx, streamProtocol, options)
	if err != nil {
		return nil, err
	}
	return s.startStream()
}

// startStream turns a dialed session into a stream, or closes it.
func (s *session) startStream() (net.Conn, error) {
	if err := s.socket.SetDeadline(time.Time{}); err != nil {
		_ = s.socket.Close()
		return nil, err
	}
	return streamConn{s.tls, s.socket}, nil
}

func (s *session) serveStream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = s.socket.Close() })
	handler := s.peer.transport.streamHandler.Load()
	inbound := &stream{key: s.remoteKey, cancel: cancel}
	if handler == nil || !s.peer.addStream(inbound) {
		return
	}
	defer s.peer.removeStream(inbound)
	if s.socket.SetDeadline(time.Time{}) == nil {
		(*handler)(ctx, s.peer.id, streamConn{s.tls, s.socket})
	}
}

func (p *peer) addStream(inbound *stream) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.streams) >= maxInboundStreams {
		return false
	}
	p.streams[inbound] = struct{}{}
	return true
}

func (p *peer) removeStream(inbound *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.streams, inbound)
}

// closeRetiredStreams ends the streams that were opened with a key that has left the membership.
func (p *peer) closeRetiredStreams() {
	member, _ := p.transport.findMember(p.id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for inbound := range p.streams {
		if inbound.key != member.TransportKey {
			inbound.cancel()
		}
	}
}
