// Package checkpoint cosigns a member's committed log and collects the
// cosignatures of its peers into the C2SP checkpoint that the member serves.
//
// Every member cosigns the same blocks: the first of each second of block time,
// and each one that seals an epoch. A cosignature is a pure function of a committed
// header, so only the latest complete checkpoint is stored. Cosignatures are
// verified when a checkpoint is read or stored, since most never are.
package checkpoint

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxRoundCount is the number of recent checkpoints that accept cosignatures.
	maxRoundCount = 16
	// maxEarlyCount bounds, per peer, the cosignatures that wait for this member
	// to commit their block.
	maxEarlyCount = 32
)

// Config connects a Collector to its member. The callbacks may be called
// concurrently, never under the collector's lock, and must not block.
type Config struct {
	CouncilID certificate.Hash
	// Sign cosigns a committed header under membership. It returns false if this
	// member has no key in that membership.
	Sign func(header *certificate.Header, membership *certificate.Membership) (certificate.SignedStatement, bool)
	// Broadcast sends a cosignature to every peer.
	Broadcast func(cosignature certificate.SignedStatement)
}

// round collects the cosignatures of one block.
type round struct {
	header     certificate.Header
	statement  certificate.Statement
	membership *certificate.Membership
	// lines holds the verified cosignatures of exactly statement.
	lines map[certificate.MemberID]certificate.SignedStatement
	// unverified holds the latest cosignature of statement that each signer has sent.
	unverified map[certificate.MemberID]certificate.SignedStatement
}

// Collector is safe for concurrent use, except where noted.
type Collector struct {
	config    Config
	newRounds chan *round
	// previous is the last header given to Commit.
	previous certificate.Header

	// verifyMutex makes a reader wait for the verifications that another has begun.
	verifyMutex sync.Mutex

	mutex  sync.Mutex
	rounds []*round // oldest first
	early  map[certificate.MemberID][]certificate.SignedStatement
	own    *certificate.SignedStatement
	latest *round // the newest round with a quorum of lines
	note   []byte // encoding of latest, or nil if it is out of date
}

// NewCollector returns a collector. Call Run to start it.
func NewCollector(config Config) *Collector {
	return &Collector{
		config:    config,
		newRounds: make(chan *round, maxRoundCount),
		early:     make(map[certificate.MemberID][]certificate.SignedStatement),
	}
}

// Commit takes each header, in order, after its block is readable in the log
// store. membership is the one that voted on it. Commit neither blocks nor
// signs, and must be called from one goroutine.
func (c *Collector) Commit(header *certificate.Header, membership *certificate.Membership) {
	statement := certificate.CheckpointStatement(header)
	// After a gap the parent's time is unknown, and the next second is awaited.
	startsSecond := header.Height == c.previous.Height+1 && statement.View > certificate.CheckpointStatement(&c.previous).View
	c.previous = *header
	if !startsSecond && !header.Sealed {
		return
	}
	select {
	case c.newRounds <- &round{
		header:     *header,
		statement:  statement,
		membership: membership,
		lines:      make(map[certificate.MemberID]certificate.SignedStatement),
		unverified: make(map[certificate.MemberID]certificate.SignedStatement),
	}:
	default: // Catch-up outruns signing, and peers have no use for old checkpoints.
	}
}

// Run cosigns the blocks that Commit selects, until ctx is done.
func (c *Collector) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-c.newRounds:
			c.startRound(next)
		}
	}
}

func (c *Collector) startRound(next *round) {
	own, signed := c.config.Sign(&next.header, next.membership)
	c.mutex.Lock()
	mayLoseLatest := len(c.rounds) == maxRoundCount && c.isAhead(c.rounds[0])
	c.mutex.Unlock()
	if mayLoseLatest {
		c.verifyRounds()
	}

	c.mutex.Lock()
	c.rounds = appendBounded(c.rounds, next, maxRoundCount)
	early := c.early
	c.early = make(map[certificate.MemberID][]certificate.SignedStatement)
	if signed {
		c.own = &own
	}
	c.mutex.Unlock()

	if signed {
		c.config.Broadcast(own)
		c.Receive(own.Signer, own)
	}
	for from, cosignatures := range early {
		for _, cosignature := range cosignatures {
			c.Receive(from, cosignature)
		}
	}
}

// Receive takes the cosignature of the peer from, and holds back one that is ahead
// of this member. Package evidence finds conflicting ones.
func (c *Collector) Receive(from certificate.MemberID, cosignature certificate.SignedStatement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEarly(&cosignature.Statement) {
		c.early[from] = appendBounded(c.early[from], cosignature, maxEarlyCount)
		return
	}
	for _, target := range c.rounds { // a seal and its child can share a statement
		if _, hasLine := target.lines[from]; !hasLine && cosignature.Signer == from && target.statement == cosignature.Statement {
			target.unverified[from] = cosignature
		}
	}
}

func (c *Collector) isEarly(statement *certificate.Statement) bool {
	if len(c.rounds) == 0 {
		return true
	}
	newest := &c.rounds[len(c.rounds)-1].statement
	return statement.Height > newest.Height || statement.Hash == newest.Hash && statement.View > newest.View
}

// isAhead reports whether target is newer than the checkpoint that is served. It needs the mutex.
func (c *Collector) isAhead(target *round) bool {
	return c.latest == nil || target.header.Height > c.latest.header.Height
}

// verifyRounds updates latest. It verifies the newest rounds that may have a quorum, until one has.
func (c *Collector) verifyRounds() {
	c.verifyMutex.Lock()
	defer c.verifyMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, target := range slices.Backward(slices.Clone(c.rounds)) {
		if target != c.latest && !c.isAhead(target) {
			return
		}
		if len(target.unverified) == 0 || len(target.lines)+len(target.unverified) < target.membership.QuorumSize() {
			continue
		}
		batch := maps.Clone(target.unverified)
		clear(target.unverified)
		c.mutex.Unlock() // the readers of peers do not wait for this
		maps.DeleteFunc(batch, func(signer certificate.MemberID, cosignature certificate.SignedStatement) bool {
			member, isMember := target.membership.Find(signer)
			return !isMember || !certificate.VerifyCosignature(c.config.CouncilID, member.SigningKey, &cosignature)
		})
		c.mutex.Lock()
		maps.Copy(target.lines, batch)
		if len(batch) > 0 && len(target.lines) >= target.membership.QuorumSize() {
			c.latest, c.note = target, nil
		}
	}
}

// OwnCosignature returns this member's newest cosignature, to resend to a peer
// that reconnects.
func (c *Collector) OwnCosignature() (certificate.SignedStatement, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.own == nil {
		return certificate.SignedStatement{}, false
	}
	return *c.own, true
}

// LatestNote returns the newest checkpoint that has a quorum of verified
// cosignatures, or nil if there is none yet. The caller must not modify it.
func (c *Collector) LatestNote() []byte {
	c.verifyRounds()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.note == nil && c.latest != nil {
		lines := slices.SortedFunc(maps.Values(c.latest.lines), func(a, b certificate.SignedStatement) int {
			return cmp.Compare(a.Signer, b.Signer)
		})
		c.note = certificate.EncodeCheckpoint(c.config.CouncilID, c.latest.membership, lines)
	}
	return c.note
}

// appendBounded appends item, and drops the oldest item beyond maxCount.
func appendBounded[T any](items []T, item T, maxCount int) []T {
	if len(items) == maxCount {
		items = slices.Delete(items, 0, 1)
	}
	return append(items, item)
}
