package statesync

import (
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Only the quorum that commits a membership change is certain to hold the blocks up to it, and the
// change may remove all its honest members. So those are sources too. Their keys are retired: their
// data passes the same verification as any peer's, and no count of f + 1 peers includes them.

// listRemovedMembers returns the members whose peer address the latest membership change
// removed, or none if height is above that change.
func listRemovedMembers(council *certificate.Council, height uint64) []certificate.Member {
	change := council.FindLastTransition(math.MaxUint64)
	if change == nil || height > change.Header.Height {
		return nil
	}
	outgoing, _ := council.FindMembership(change.Header.MembershipHash) // council has verified change with it
	return slices.DeleteFunc(slices.Clone(outgoing.Members()), func(member certificate.Member) bool {
		return slices.ContainsFunc(change.Next.Members(), func(next certificate.Member) bool { return next.PeerAddress == member.PeerAddress })
	})
}

// selectRemovedSources makes the removed members that may hold height sources, and no other removed ones.
func (s *peerSet) selectRemovedSources(height uint64) {
	if s.config.OpenRemovedMemberStream == nil {
		return
	}
	removed := listRemovedMembers(s.config.Ledger.Council(), height)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range removed {
		if !slices.ContainsFunc(s.records, func(record *peerRecord) bool { return record.isRemoved() && *record.removed == member }) {
			s.records = append(s.records, &peerRecord{peer: peer{id: member.ID, config: s.config, removed: &member}, roundTrip: unknownRoundTrip})
		}
	}
	minFailureCount := math.MaxInt32
	for _, record := range s.records {
		if record.isSource && !record.isRemoved() {
			minFailureCount = min(minFailureCount, record.failureCount)
		}
	}
	for _, record := range s.records {
		if !record.isRemoved() {
			continue
		}
		isSource := slices.Contains(removed, *record.removed)
		if isSource && !record.isSource {
			record.failureCount = minFailureCount + 1 // its machine may be gone, so the members are leased first
		}
		record.isSource = isSource
	}
}

func (s *peerSet) countRemovedSources() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range s.records {
		if record.isRemoved() && record.isSource {
			count++
		}
	}
	return count
}
