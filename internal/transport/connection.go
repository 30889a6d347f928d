package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// A peer may send inboundByteRate bytes a second, each frame costing
	// inboundFrameCost more: at most 16,384 frames a second. Beyond that its connection is read more slowly.
	inboundByteRate  = 64 << 20
	inboundByteBurst = 4 * MaxFrameSize
	inboundFrameCost = 4 << 10
	// keyProofCost limits the signature verifications that a peer can cause to 64 a second.
	keyProofCost = 1 << 20

	// keepaliveTickCount ticks without a write cause a keepalive. The heartbeats of idle members come sooner.
	keepaliveTickCount = 2

	keyProofSize  = ed25519.PublicKeySize + ed25519.SignatureSize
	keyProofLabel = "EXPORTER-bulwark-transport-key-proof-v1"
)

var (
	errQueueOverflow = errors.New("consensus queue is full: the peer reads too slowly")
	errIdle          = errors.New("idle timeout: no byte was received")
	errKeyRetired    = errors.New("transport key is no longer in the membership")
	errReplaced      = errors.New("replaced by a newer connection")
)

// A connection is an authenticated frame connection to a peer.
type connection struct {
	peer    *peer
	socket  *socket
	tls     *tls.Conn
	hello   hello // the peer's
	created time.Time
	queue   sendQueue
	// writeMutex orders the writes. The writer goroutine holds it while it waits for the peer, so a sender only tries it.
	writeMutex sync.Mutex
	// isFlushDue reports frames for Transport.flushQueues.
	isFlushDue atomic.Bool
	// deferredFrame waits for the next write, or is nil.
	deferredFrame atomic.Pointer[[]byte]

	// ctx is canceled, with the cause, when the connection must close.
	ctx   context.Context
	abort context.CancelCauseFunc

	// provenKey is the latest key that the peer proved to hold.
	provenKey atomic.Pointer[certificate.PublicKey]
	// localKey is the latest key that this side proved to hold. Only the writer uses it.
	localKey certificate.PublicKey
	// isReading is false while the reader waits for the Handler or the rate limit.
	isReading atomic.Bool
	// hasWritten is set by every write. The other two are requests to the writer.
	hasWritten, isKeepaliveDue, isKeyCheckDue atomic.Bool

	// Only check uses these.
	acceptedKey                                     certificate.PublicKey
	idleTickCount, quietTickCount, retiredTickCount int
}

// checkLiveness runs once a tick. Counting ticks, unlike a deadline, costs nothing for
// each frame, and does not expire while this process is paused.
func (c *connection) checkLiveness() {
	t := c.peer.transport
	c.idleTickCount++
	if c.socket.hasReceived.Swap(false) || !c.isReading.Load() {
		c.idleTickCount = 0
	}
	c.quietTickCount++
	if c.hasWritten.Swap(false) {
		c.quietTickCount = 0
	}
	c.retiredTickCount++
	if member, ok := t.findMember(c.peer.id); ok && (member.TransportKey == c.acceptedKey || member.TransportKey == *c.provenKey.Load()) {
		c.acceptedKey, c.retiredTickCount = member.TransportKey, 0
	}
	switch {
	case c.idleTickCount >= t.timing.idleTickLimit:
		c.abort(errIdle)
	case c.retiredTickCount >= t.timing.retiredTickLimit:
		c.abort(errKeyRetired)
	case c.quietTickCount >= keepaliveTickCount:
		c.isKeepaliveDue.Store(true)
		c.queue.ready.Notify()
	}
}

// readFrames delivers frames to the Handler until the connection fails.
func (c *connection) readFrames() error {
	t := c.peer.transport
	reader := frameReader{source: c.tls}
	for {
		c.isReading.Store(true)
		kind, payload, err := reader.readFrame()
		c.isReading.Store(false)
		if err != nil {
			return err
		}
		t.counters.receivedByteCount.Add(uint64(len(payload)) + frameHeaderSize)
		cost := len(payload) + inboundFrameCost
		if kind == kindKeyProof {
			cost = keyProofCost
		}
		if err := c.peer.waitForBudget(c.ctx, cost); err != nil {
			return err
		}
		switch kind {
		case kindData:
			t.config.Handler.Receive(c.peer.id, payload)
		case kindKeyProof:
			if err := c.verifyKeyProof(payload); err != nil {
				return err
			}
		case kindKeepalive:
		}
	}
}

// requestKeyCheck makes the writer call appendKeyProof.
func (c *connection) requestKeyCheck() {
	c.isKeyCheckDue.Store(true)
	c.queue.ready.Notify()
}

// appendKeyProof proves possession of this member's key if the membership has
// rotated it, which spares the connection a new handshake.
func (c *connection) appendKeyProof(plaintext []byte) ([]byte, error) {
	t := c.peer.transport
	key, tlsCertificate, ok := t.findLocalKey()
	if !ok || key == c.localKey {
		return plaintext, nil
	}
	message, err := c.buildKeyProofMessage(t.config.Self)
	if err != nil {
		return plaintext, err
	}
	c.localKey = key
	signature := ed25519.Sign(tlsCertificate.PrivateKey.(ed25519.PrivateKey), message)
	plaintext = appendFrameHeader(plaintext, kindKeyProof, keyProofSize)
	return append(append(plaintext, key[:]...), signature...), nil
}

func (c *connection) verifyKeyProof(proof []byte) error {
	message, err := c.buildKeyProofMessage(c.peer.id)
	if err != nil {
		return err
	}
	key := certificate.PublicKey(proof[:ed25519.PublicKeySize])
	if !ed25519.Verify(key[:], message, proof[ed25519.PublicKeySize:]) {
		return fmt.Errorf("%w: invalid proof of transport key %x", errMalformedFrame, key[:])
	}
	c.provenKey.Store(&key)
	return nil
}

// buildKeyProofMessage binds a proof to this TLS session and to its sender, so
// that it can be neither relayed nor reflected.
func (c *connection) buildKeyProofMessage(sender certificate.MemberID) ([]byte, error) {
	state := c.tls.ConnectionState()
	secret, err := state.ExportKeyingMaterial(keyProofLabel, []byte{byte(sender)}, 32)
	if err != nil {
		return nil, fmt.Errorf("export keying material: %w", err)
	}
	return append([]byte(keyProofLabel), secret...), nil
}
