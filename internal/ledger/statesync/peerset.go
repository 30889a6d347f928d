package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// retryDelay is how long a peer is left alone after a failure, before backoff.
	retryDelay    = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// unknownRoundTrip ranks a peer that has not answered after those that have.
	unknownRoundTrip = time.Hour
	attemptsPerPeer  = 2
	// failureLifetime is the time without a failure after which expireFailures forgets one.
	failureLifetime = 30 * time.Second
)

// errNoSource means that the peers failed, as opposed to the local disk.
var errNoSource = errors.New("no peer served the data")

// A peerSet leases peers to downloads, one download for each peer at a time.
//
// It leases only among the peers with the fewest failures, and waits for one of
// those if all are busy. A faulty peer therefore costs one timeout, and gets
// another turn only after every other peer has failed too.
type peerSet struct {
	config *Config
	// archiveRetryTime is when repairs prefer the archive again. One goroutine repairs with a set.
	archiveRetryTime time.Time
	// passLimits holds, by a gap's first height, the limits that restoreWhileAdvancing has raised.
	passLimits map[uint64]int

	mutex   sync.Mutex
	records []*peerRecord
	// released is closed and replaced at the end of every lease.
	released chan struct{}
}

type peerRecord struct {
	peer
	isSource, isNearby, isLeased bool
	// refusalCount of the failureCount failures were answers that the peer lacks the data.
	failureCount, refusalCount int
	// failureTime is that of the last failure other than a refusal, plus failureLifetime for each that has expired since.
	retryTime, failureTime time.Time
	roundTrip              time.Duration
}

func newPeerSet(config *Config) *peerSet {
	set := &peerSet{config: config, passLimits: make(map[uint64]int), released: make(chan struct{})}
	set.updateMembers()
	return set
}

// updateMembers follows the latest membership that the ledger knows.
func (s *peerSet) updateMembers() {
	membership := s.config.Ledger.Council().Membership()
	self, isSelfMember := membership.Find(s.config.Self)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range membership.Members() {
		isKnown := slices.ContainsFunc(s.records, func(record *peerRecord) bool { return record.id == member.ID && !record.isRemoved() })
		if !isKnown && member.ID != s.config.Self {
			s.records = append(s.records, &peerRecord{peer: peer{id: member.ID, config: s.config}, roundTrip: unknownRoundTrip})
		}
	}
	for _, record := range s.records {
		if !record.isRemoved() {
			member, isMember := membership.Find(record.id)
			record.isSource, record.isNearby = isMember, isMember && isSelfMember && member.Site == self.Site
		}
	}
}

// tryPeers calls runWithBestPeer until use succeeds, at most attemptsPerPeer times for each source.
func (s *peerSet) tryPeers(ctx context.Context, use func(*peer) error) (err error) {
	attemptCount := attemptsPerPeer * (len(s.config.Ledger.Council().Membership().Members()) + s.countRemovedSources())
	for range attemptCount {
		if err = s.runWithBestPeer(ctx, use); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("%w in %d attempts, the last: %w", errNoSource, attemptCount, err)
}

// runWithBestPeer calls use with the lease of the best peer. An error counts as that peer's failure.
func (s *peerSet) runWithBestPeer(ctx context.Context, use func(*peer) error) error {
	for {
		record, released, retryTime := s.leaseBest()
		if record != nil {
			err := use(&record.peer)
			s.releaseLease(ctx, record, err)
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-released:
		case <-time.After(time.Until(retryTime)):
		}
	}
}

// leaseBest returns a leased peer, or else the two events after which there may be one.
func (s *peerSet) leaseBest() (best *peerRecord, released <-chan struct{}, retryTime time.Time) {
	leader := s.config.GetLeader()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	retryTime = now.Add(maxRetryDelay)
	// Ties are broken anew for each lease, so members that return together do not keep sharing a source.
	rand.Shuffle(len(s.records), func(i, j int) { s.records[i], s.records[j] = s.records[j], s.records[i] })
	for _, record := range s.listCandidates(leader) {
		switch {
		case record.isLeased:
		case record.retryTime.After(now):
			if record.retryTime.Before(retryTime) {
				retryTime = record.retryTime
			}
		case best == nil || compareDistance(record, best) < 0:
			best = record
		}
	}
	if best != nil {
		best.beginLease()
	}
	return best, s.released, retryTime
}

// listCandidates returns the sources with the fewest failures, without the leader unless it is the only one.
func (s *peerSet) listCandidates(leader certificate.MemberID) []*peerRecord {
	var candidates []*peerRecord
	for _, record := range s.records {
		switch {
		case !record.isSource:
		case len(candidates) == 0 || record.failureCount < candidates[0].failureCount:
			candidates = append(candidates[:0], record)
		case record.failureCount == candidates[0].failureCount:
			candidates = append(candidates, record)
		}
	}
	if len(candidates) == 1 {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(record *peerRecord) bool { return record.id == leader && !record.isRemoved() })
}

func compareDistance(a, b *peerRecord) int {
	switch {
	case a.isNearby && b.isNearby:
		return 0
	case a.isNearby:
		return -1
	case b.isNearby:
		return 1
	}
	return cmp.Compare(a.roundTrip, b.roundTrip)
}

// leaseAll leases every member that is not leased.
func (s *peerSet) leaseAll() []*peerRecord {
	return s.leaseMatching(func(source *peer) bool { return !source.isRemoved() })
}

// leaseMatching leases every source that is not leased and for which isMatch is true.
func (s *peerSet) leaseMatching(isMatch func(*peer) bool) []*peerRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var leased []*peerRecord
	for _, record := range s.records {
		if record.isSource && !record.isLeased && isMatch(&record.peer) {
			record.beginLease()
			leased = append(leased, record)
		}
	}
	return leased
}

func (r *peerRecord) beginLease() {
	r.isLeased, r.backoffExponent = true, min(r.failureCount, maxBackoffExponent)
}

// releaseLease ends a lease with the result of its use.
func (s *peerSet) releaseLease(ctx context.Context, record *peerRecord, err error) {
	if err != nil {
		record.closeStream()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record.isLeased = false
	if err != nil && ctx.Err() == nil {
		record.failureCount++
		if errors.Is(err, errUnavailable) {
			record.refusalCount++
		} else {
			record.failureTime = time.Now()
		}
		record.retryTime = time.Now().Add(wait.Backoff{Initial: retryDelay, Max: maxRetryDelay}.ComputeDelay(record.backoffExponent))
		s.config.Logger.Debug("sync source failed", "peer", record.id, "failure_count", record.failureCount, "error", err)
	}
	close(s.released)
	s.released = make(chan struct{})
}

// expireFailures is called before the download of other data. A refusal says nothing about that, and would
// otherwise lengthen the peer's timeouts and retry delays. The other failures expire one at a time, but only if
// more than f peers have refused: an honest one has then answered in time, so the timeouts fit the network.
func (s *peerSet) expireFailures() {
	faultLimit := s.config.Ledger.Council().Membership().FaultLimit()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refuserCount := 0
	for _, record := range s.records {
		if record.refusalCount > 0 && !record.isRemoved() {
			refuserCount++
		}
		record.failureCount = min(record.failureCount-record.refusalCount, maxBackoffExponent)
		record.refusalCount, record.retryTime = 0, time.Time{}
	}
	if refuserCount <= faultLimit {
		return
	}
	for _, record := range s.records {
		minCount := 0
		if record.isRemoved() {
			minCount = 1 // its machine may be gone, so the members are leased first
		}
		for record.failureCount > minCount && time.Since(record.failureTime) >= failureLifetime {
			record.failureCount--
			record.failureTime = record.failureTime.Add(failureLifetime)
		}
	}
}

func (s *peerSet) recordRoundTrip(record *peerRecord, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record.roundTrip = min(record.roundTrip, roundTrip)
}

// closeStreams must be called after the last lease has ended.
func (s *peerSet) closeStreams() {
	for _, record := range s.records {
		record.closeStream()
	}
}
