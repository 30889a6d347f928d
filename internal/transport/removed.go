package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

// A removed machine accepts only the keys of the last membership that it knows, and may be unable to learn of a
// later rotation. TLS 1.3 reports a refused client key only at the first read, so each stream tries one local key.

// removedKeySelector remembers which local key to present to each removed machine.
type removedKeySelector struct {
	mutex sync.Mutex
	// ordinals is keyed by the machine's transport key. An ordinal is an index into listLocalKeys, modulo its length.
	ordinals map[certificate.PublicKey]int
}

func (s *removedKeySelector) getOrdinal(machine certificate.PublicKey) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ordinals[machine]
}

func (s *removedKeySelector) setOrdinal(machine certificate.PublicKey, ordinal int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ordinals == nil {
		s.ordinals = make(map[certificate.PublicKey]int)
	}
	s.ordinals[machine] = ordinal
}

// answerObserver calls onAnswer after each read that returns data.
type answerObserver struct {
	net.Conn
	onAnswer func()
}

func (c answerObserver) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.onAnswer()
	}
	return count, err
}

// OpenRemovedMemberStream is OpenStream to a member of an earlier membership. Its key is retired and may have leaked,
// so the caller must authenticate all its data. After a stream that got no answer, the next one presents another local key.
func (t *Transport) OpenRemovedMemberStream(ctx context.Context, to certificate.Member) (net.Conn, error) {
	if t.HasOffered(to.TransportKey) {
		return t.offers.take(ctx, to.TransportKey)
	}
	_, current, ok := t.findLocalKey()
	if !ok {
		return nil, errNoLocalKey
	}
	keys, ordinal := t.listLocalKeys(*current), t.removedKeys.getOrdinal(to.TransportKey)
	s, err := t.dialMember(ctx, func() certificate.Member { return to }, streamProtocol, dialOptions{localCertificate: &keys[ordinal%len(keys)]})
	if err != nil {
		return nil, err
	}
	stream, err := s.startStream()
	if err != nil {
		return nil, err
	}
	t.removedKeys.setOrdinal(to.TransportKey, ordinal+1)
	return answerObserver{stream, sync.OnceFunc(func() { t.removedKeys.setOrdinal(to.TransportKey, ordinal) })}, nil
}

// listLocalKeys returns current, and then the other keys of the keyring in a fixed order.
func (t *Transport) listLocalKeys(current tls.Certificate) []tls.Certificate {
	keys := []tls.Certificate{current}
	for _, local := range t.keyring.ListCertificates() {
		if !bytes.Equal(local.Certificate[0], current.Certificate[0]) {
			keys = append(keys, *local)
		}
	}
	slices.SortFunc(keys[1:], func(a, b tls.Certificate) int { return bytes.Compare(a.Certificate[0], b.Certificate[0]) })
	return keys
}
