package evidence

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// A member broadcasts gossipRate statements a second, shared equally between the backlogs.
	gossipRate  = 128
	gossipBurst = 256
	// settleTimeout is how long a statement may wait for its block to commit. It
	// also keeps the gossip of view changes out of the view change itself.
	settleTimeout = 2 * time.Second
	// passInterval is the least time between two passes over the backlogs.
	passInterval = 50 * time.Millisecond
	// A pass searches the hidden commit votes of maxSweepCount retained view changes,
	// and verifies at most maxSweepHitCount of them.
	maxSweepCount    = 1024
	maxSweepHitCount = 32
)

type gossipState struct {
	limiter    *rate.Limiter
	nextPassAt time.Duration
	// isDue reports that a statement waits only for the next pass.
	isDue bool
	// The cursors continue the round-robin of gossip, of lookups and of view changes.
	queueCursor, lookupCursor, sweepCursor int
	// archiveCursor counts the passes over the archives.
	archiveCursor uint
	// lookup is the vote whose stored QC the host is reading, or nil.
	lookup *certificate.SignedStatement
	// lookupCount is the total length of the members' lookups.
	lookupCount int
	// overflowResumeTimes has, for each sender, the time from which its overflow is retained again after an invalid signature.
	overflowResumeTimes [certificate.MaxMemberCount]time.Duration
}

func getBlockSlot(vote *certificate.Statement) slot {
	return slot{certificate.KindPrepare, vote.Rank()}
}

func getCommittedSlot(height uint64) slot {
	return slot{certificate.KindCommit, certificate.Rank{Height: height}}
}

// compareWithLog reports whether a statement is settled, or is known never to settle.
func (d *Detector) compareWithLog(held *group) (isSettled, isContradicted bool) {
	statement := &held.statement
	var keys []slot
	switch {
	case held.isSettled:
		return true, false
	case statement.Kind == certificate.KindViewChange:
		return false, false
	case statement.Kind == certificate.KindNewView:
		return false, true // no member can tell that another received a different one
	case statement.Kind == certificate.KindCheckpoint:
		keys = []slot{getSlot(statement)}
	default:
		keys = []slot{getBlockSlot(statement), getCommittedSlot(statement.Height)}
	}
	isSettled = true
	for _, key := range keys {
		hash, found := d.expected.Peek(key)
		isSettled = isSettled && found && hash == statement.Hash
		isContradicted = isContradicted || found && hash != statement.Hash
	}
	held.isSettled = isSettled
	return isSettled, isContradicted
}

// isDisputed reports whether a statement is to be broadcast without waiting for settleTimeout.
func (d *Detector) isDisputed(held record) bool {
	_, isContradicted := d.compareWithLog(held.group)
	return isContradicted
}

func (d *Detector) recordQueued(held record) {
	if held.index == 0 {
		d.gossip.isDue = d.gossip.isDue || d.isDisputed(held)
	}
}

// Deadline returns when TakeGossip must next be called. Besides that, the caller
// calls it several times a second.
func (d *Detector) Deadline() time.Duration {
	if d.gossip.isDue {
		return d.gossip.nextPassAt
	}
	return math.MaxInt64
}

// TakeGossip returns the verified statements to broadcast now, at most 256.
func (d *Detector) TakeGossip(now time.Duration) []certificate.SignedStatement {
	if now < d.gossip.nextPassAt {
		return nil
	}
	d.observeDeferred(now)
	d.pinUnsettled(now)
	d.store.expire(now)
	d.sweepViewChanges(now)
	d.sweepArchives(now)
	taken := d.takeDueRecords(now)
	d.gossip.nextPassAt = now + passInterval

	var statements []certificate.SignedStatement
	for _, held := range taken {
		// An invalid signature has used its turn, which limits how many a sender can queue.
		if held.getSignature().isDiscarded || !d.verifyRecord(now, held.record) {
			continue
		}
		statements = append(statements, held.getSigned())
		if held.statement.Kind == certificate.KindCommit && held.statement.Height <= d.committedHeight {
			held.sender.lookups = append(held.sender.lookups, held.record)
			d.gossip.lookupCount++
		}
	}
	return statements
}

type queuedRecord struct {
	record
	sender *member
}

// takeDueRecords removes settled records from the queues, and then due ones in
// round-robin order while the gossip limit allows.
func (d *Detector) takeDueRecords(now time.Duration) (taken []queuedRecord) {
	var senders []int
	for offset := range d.members {
		id := (d.gossip.queueCursor + offset) % len(d.members)
		state := &d.members[id]
		state.queue = slices.DeleteFunc(state.queue, func(held record) bool {
			isSettled, _ := d.compareWithLog(held.group)
			signature := held.getSignature()
			return isSettled && !signature.isDiscarded || !d.isWatched(signature.signer, held.statement.Kind) || now-held.createdAt >= retention
		})
		if len(state.queue) > 0 {
			senders = append(senders, id)
		}
	}
	for len(senders) > 0 {
		id := popFront(&senders)
		state := &d.members[id]
		index := slices.IndexFunc(state.queue, func(held record) bool { return now-held.createdAt >= settleTimeout || d.isDisputed(held) })
		if index < 0 {
			continue
		}
		if !d.gossip.limiter.AllowN(convertToTime(now), 1) {
			d.gossip.queueCursor, d.gossip.isDue = id, true
			return taken
		}
		taken = append(taken, queuedRecord{state.queue[index], state})
		state.queue = slices.Delete(state.queue, index, index+1)
		senders = append(senders, id)
	}
	d.gossip.isDue = false
	return taken
}

// sweepViewChanges finds commit votes that arrived after a view change that hides them.
func (d *Detector) sweepViewChanges(now time.Duration) {
	viewChanges, hitCount := d.store.viewChanges, 0
	for range min(len(viewChanges), maxSweepCount) {
		d.gossip.sweepCursor = (d.gossip.sweepCursor + 1) % len(viewChanges)
		for d.checkViewChange(now, viewChanges[d.gossip.sweepCursor]) {
			if hitCount++; hitCount == maxSweepHitCount {
				return
			}
		}
	}
}

// sweepArchives is sweepViewChanges for one record of each archive.
func (d *Detector) sweepArchives(now time.Duration) {
	d.gossip.archiveCursor++
	for _, archived := range &d.store.archives {
		if len(archived) == 0 {
			continue
		}
		if held := archived[d.gossip.archiveCursor%uint(len(archived))]; held.statement.Kind == certificate.KindViewChange {
			d.checkViewChange(now, held)
		}
	}
}

// TakeLookup returns the height of a commit vote to compare with the stored commit
// QC. The caller must then call FinishLookup. One lookup is in flight at a time.
func (d *Detector) TakeLookup() (height uint64, found bool) {
	if d.gossip.lookup != nil || d.gossip.lookupCount == 0 {
		return 0, false
	}
	for {
		d.gossip.lookupCursor = (d.gossip.lookupCursor + 1) % len(d.members)
		if state := &d.members[d.gossip.lookupCursor]; len(state.lookups) > 0 {
			d.gossip.lookup = new(popFront(&state.lookups).getSigned())
			d.gossip.lookupCount--
			return d.gossip.lookup.Height, true
		}
	}
}

// FinishLookup takes the stored commit QC for the height from TakeLookup, or nil if there is none.
func (d *Detector) FinishLookup(qc *certificate.QC) {
	vote := d.gossip.lookup
	d.gossip.lookup = nil
	if vote == nil || qc == nil || !d.isWatched(vote.Signer, vote.Kind) || !certificate.Conflicts(&qc.Statement, &vote.Statement) {
		return
	}
	if index := slices.Index(qc.Signers, vote.Signer); index >= 0 {
		d.accuse(qc.Vote(index), *vote)
	}
}
