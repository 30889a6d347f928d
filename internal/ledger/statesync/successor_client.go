package statesync

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// A stream is kept if its first answer has taken slowAnswerDuration, and is closed after maxIdleDuration without a request.
	slowAnswerDuration = 500 * time.Millisecond
	maxIdleDuration    = 3 * time.Second
)

// A SuccessorClient is FetchSuccessor for a member that asks again and again. A new stream takes three round trips, which on a
// congested network is most of the time for which an answer is valid. So it keeps a slow peer's stream for the next request.
// It is safe for concurrent use, and its zero value is ready to use.
type SuccessorClient struct {
	mutex sync.Mutex
	idle  map[idleKey]*idleSource
}

// idleKey includes the membership, by whose keys the stream was authenticated.
type idleKey struct {
	id             certificate.MemberID
	membershipHash certificate.Hash
}

type idleSource struct{ source *peer }

// FetchSuccessor is as the function of that name. openStream must authenticate the peer by the membership of council.
func (c *SuccessorClient) FetchSuccessor(ctx context.Context, openStream func(context.Context, certificate.MemberID) (net.Conn, error),
	id certificate.MemberID, council *certificate.Council,
) (PeerStatus, error) {
	key := idleKey{id, council.Membership().Hash()}
	if source := c.takeSource(key); source != nil {
		status, err := source.fetchSuccessor(ctx, council)
		if err == nil {
			c.keepSource(key, source)
			return status, nil
		}
		source.closeStream() // the peer may have restarted
	}
	source, startedAt := newSuccessorSource(openStream, id), time.Now()
	status, err := source.fetchSuccessor(ctx, council)
	if err == nil && time.Since(startedAt) >= slowAnswerDuration {
		c.keepSource(key, source)
	} else {
		source.closeStream()
	}
	return status, err
}

func (c *SuccessorClient) takeSource(key idleKey) *peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	kept := c.idle[key]
	if kept == nil {
		return nil
	}
	delete(c.idle, key)
	return kept.source
}

// keepSource keeps at most one open stream for each key, since a peer serves only a few.
func (c *SuccessorClient) keepSource(key idleKey, source *peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if source.stream == nil || c.idle[key] != nil {
		source.closeStream()
		return
	}
	if c.idle == nil {
		c.idle = make(map[idleKey]*idleSource)
	}
	kept := &idleSource{source}
	c.idle[key] = kept
	time.AfterFunc(maxIdleDuration, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.idle[key] == kept {
			delete(c.idle, key)
			source.closeStream()
		}
	})
}
