package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
)

// No member can dial a removed machine whose address another has taken. That machine dials the members instead,
// and offers each a stream on which the member asks and the machine answers.

// offerLifetime exceeds the time after which a machine replaces an unused stream.
const offerLifetime = 2 * time.Minute

// An offerSet holds at most one unused stream for each removed machine.
type offerSet struct {
	isAccepted atomic.Pointer[func(certificate.PublicKey) bool]

	mutex sync.Mutex
	byKey map[certificate.PublicKey]*offer
}

type offer struct {
	// streams has the capacity 1.
	streams    chan net.Conn
	receivedAt time.Time
}

func (o *offer) closeUnused() {
	select {
	case stream := <-o.streams:
		_ = stream.Close()
	default:
	}
}

func (s *offerSet) checkKey(key certificate.PublicKey) error {
	if isAccepted := s.isAccepted.Load(); isAccepted == nil || !(*isAccepted)(key) {
		return fmt.Errorf("%w: %x belongs to no retiring machine", auth.ErrKeyMismatch, key)
	}
	return nil
}

// put replaces the unused stream of the machine with key.
func (s *offerSet) put(key certificate.PublicKey, stream net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byKey == nil {
		s.byKey = make(map[certificate.PublicKey]*offer)
	}
	if s.byKey[key] == nil {
		s.byKey[key] = &offer{streams: make(chan net.Conn, 1)}
	}
	current := s.byKey[key]
	current.closeUnused()
	current.streams <- stream
	current.receivedAt = time.Now()
}

// take waits for a stream of the machine with key, which must have offered one before.
func (s *offerSet) take(ctx context.Context, key certificate.PublicKey) (net.Conn, error) {
	s.mutex.Lock()
	streams := s.byKey[key].streams
	s.mutex.Unlock()
	select {
	case stream := <-streams:
		return stream, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for a stream of the removed machine %x: %w", key, context.Cause(ctx))
	}
}

func (s *offerSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.byKey {
		current.closeUnused()
	}
}

// AcceptOffers sets the test of the transport keys whose offered streams are accepted. Without one, none is.
func (t *Transport) AcceptOffers(isAccepted func(certificate.PublicKey) bool) {
	t.offers.isAccepted.Store(&isAccepted)
}

// HasOffered reports whether the machine with the transport key has offered a stream recently.
// OpenRemovedMemberStream then returns such a stream.
func (t *Transport) HasOffered(key certificate.PublicKey) bool {
	t.offers.mutex.Lock()
	defer t.offers.mutex.Unlock()
	current := t.offers.byKey[key]
	return current != nil && time.Since(current.receivedAt) < offerLifetime
}

// HasKey reports whether the keyring holds the transport key.
func (t *Transport) HasKey(key certificate.PublicKey) bool {
	_, found := t.keyring.FindCertificate(key)
	return found
}

// OfferStream dials the member to with localKey, and calls the StreamHandler for that stream.
// It reports whether the member has sent anything, which it does not if it refuses the key.
func (t *Transport) OfferStream(ctx context.Context, to certificate.Member, localKey certificate.PublicKey) (isUsed bool, err error) {
	handler := t.streamHandler.Load()
	localCertificate, hasKey := t.keyring.FindCertificate(localKey)
	if handler == nil || !hasKey {
		return false, fmt.Errorf("an offer needs a StreamHandler and the transport key %x", localKey)
	}
	s, err := t.dialMember(ctx, func() certificate.Member { return to }, offerProtocol, dialOptions{localCertificate: localCertificate})
	if err != nil {
		return false, err
	}
	stream, err := s.startStream()
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	var hasData atomic.Bool
	(*handler)(ctx, to.ID, answerObserver{stream, func() { hasData.Store(true) }})
	return hasData.Load(), nil
}
