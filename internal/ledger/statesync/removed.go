package statesync

import (
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// A membership change may remove the machines with the last intact copy of a segment, or with the change's own
// block. So they stay sources until the members have verified their logs. Their keys are retired: their
// data passes the same verification as any peer's, and no count of f + 1 peers includes them.

// listRetiringMembers returns the machines that have left since the membership verifiedSequence, by a change at height
// or above. Each is described as in its last membership. A current member answers at any address that it has taken over.
func listRetiringMembers(council *certificate.Council, verifiedSequence, height uint64) (retiring []certificate.Member) {
	isListed, memberships := map[string]bool{}, council.ListMemberships()
	for _, member := range council.Membership().Members() {
		isListed[member.PeerAddress] = true
	}
	for sequence, change := range slices.Backward(council.Transitions()) {
		if uint64(sequence) < verifiedSequence || change.Header.Height < height {
			break
		}
		for _, member := range memberships[sequence].Members() {
			if !isListed[member.PeerAddress] {
				isListed[member.PeerAddress] = true
				retiring = append(retiring, member)
			}
		}
	}
	return retiring
}

// ListDisplacedMembers returns the members since the membership verifiedSequence whose address is in the latest one with another
// transport key. Each is either a machine that has lost its address, or the earlier key of one that has rotated it.
func ListDisplacedMembers(council *certificate.Council, verifiedSequence uint64) (displaced []certificate.Member) {
	memberships, isTaken, isListed := council.ListMemberships(), map[string]bool{}, map[certificate.PublicKey]bool{}
	for _, member := range council.Membership().Members() {
		isTaken[member.PeerAddress], isListed[member.TransportKey] = true, true
	}
	for _, membership := range slices.Backward(memberships[min(verifiedSequence, uint64(len(memberships))):]) {
		for _, member := range membership.Members() {
			if isTaken[member.PeerAddress] && !isListed[member.TransportKey] {
				isListed[member.TransportKey] = true
				displaced = append(displaced, member)
			}
		}
	}
	return displaced
}

// selectRemovedSources makes the retiring members that may hold height sources, and no other removed ones.
func (s *peerSet) selectRemovedSources(height uint64) {
	s.selectRemovedSourcesSince(s.config.Ledger.Machine.Directory().GetVerifiedSequence(), height)
}

// selectRemovedSourcesSince is selectRemovedSources as if verifiedSequence were the last verified membership.
func (s *peerSet) selectRemovedSourcesSince(verifiedSequence, height uint64) {
	if s.config.OpenRemovedMemberStream == nil {
		return
	}
	council := s.config.Ledger.Council()
	removed := listRetiringMembers(council, verifiedSequence, height)
	for _, member := range ListDisplacedMembers(council, verifiedSequence) {
		if s.config.HasOffered != nil && s.config.HasOffered(member.TransportKey) {
			removed = append(removed, member)
		}
	}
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
