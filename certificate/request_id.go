package certificate

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// RequestWindow is the largest distance between the time in a request's ID and
// the time of the block that orders the request.
const RequestWindow = 5 * time.Minute

// ErrIDExpired means that the time in a request's ID is more than RequestWindow
// from the council's time, in either direction.
var ErrIDExpired = errors.New("request ID is outside the time window")

const requestKeyDomain = "bulwark/key/v1\x00"

// RequestID is a UUIDv7 (RFC 9562). With the principal, it identifies a request.
type RequestID [16]byte

// NewRequestID returns a random ID that holds the time now.
func NewRequestID(now time.Time) RequestID {
	var random [10]byte
	_, _ = rand.Read(random[:]) // never fails
	return MakeRequestID(now, random)
}

// MakeRequestID returns the ID that holds the time now and 74 bits of random.
func MakeRequestID(now time.Time, random [10]byte) (id RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	copy(id[6:], random[:])
	id[6] = id[6]&0x0f | 0x70
	id[8] = id[8]&0x3f | 0x80
	return id
}

// ParseRequestID parses the text form of a UUIDv7.
func ParseRequestID(text string) (RequestID, error) {
	parsed, err := uuid.Parse(text)
	if err != nil {
		return RequestID{}, fmt.Errorf("request ID %q is not a UUID: %w", text, err)
	}
	return RequestID(parsed), RequestID(parsed).Validate()
}

// Validate checks the version and variant bits.
func (id RequestID) Validate() error {
	if id[6]>>4 != 7 || id[8]>>6 != 2 {
		return fmt.Errorf("request ID %s is not a version 7 UUID", id)
	}
	return nil
}

// Time returns the time in the ID, which has millisecond resolution.
func (id RequestID) Time() Timestamp {
	return Timestamp(binary.BigEndian.Uint64(id[:])>>16) * 1000
}

// CheckTime returns ErrIDExpired if a block with the time now cannot order a request with id.
func (id RequestID) CheckTime(now Timestamp) error {
	if idTime := id.Time(); idTime < now.Add(-RequestWindow) || idTime > now.Add(RequestWindow) {
		const layout = "2006-01-02T15:04:05Z"
		return fmt.Errorf("%w: ID %s has the time %s, which is more than %s from the council's time %s",
			ErrIDExpired, id, idTime.Time().Format(layout), RequestWindow, now.Time().Format(layout))
	}
	return nil
}

func (id RequestID) String() string { return uuid.UUID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id RequestID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RequestID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseRequestID(string(text))
	return err
}

// RequestKey is a collision-resistant hash of a principal and a request ID.
type RequestKey [16]byte

// NewRequestKey returns the key of the request (principal, id).
func NewRequestKey[Name string | []byte](principal Name, id RequestID) RequestKey {
	var buffer [len(requestKeyDomain) + len(id) + MaxNameSize]byte
	hash := sha256.Sum256(append(append(append(buffer[:0], requestKeyDomain...), id[:]...), principal...))
	return RequestKey(hash[:16])
}

func (k RequestKey) String() string { return hex.EncodeToString(k[:]) }

// ActivationTolerance is the time by which a request's ID may precede the activation of its key. It lets a client
// whose clock is slightly behind use a new key at once, and delays the refusal of an unknown key by as much.
const ActivationTolerance = 2 * time.Second
