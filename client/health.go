package client

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// IsReady reports whether the member says that it can get a request certified.
func (s MemberStatus) IsReady() bool { return s.Err == nil && s.State == StateVoting && s.Reason == "" }

// DescribeLogGaps says what the member's log lacks, or returns "".
func (s MemberStatus) DescribeLogGaps() string {
	return describe.FormatLogGaps(s.MissingEntryCount, s.DamagedSegmentCount)
}

// ListVoters returns the members that count towards the quorum, so that the fault
// margin is their CountConnectedMembers minus the quorum size. These are the ready members.
// If too few vote for any to be ready, they are the voting ones.
func ListVoters(membership *certificate.Membership, statuses []MemberStatus) []MemberStatus {
	voters := slices.DeleteFunc(slices.Clone(statuses), func(status MemberStatus) bool { return status.Err != nil || status.State != StateVoting })
	if len(voters) < membership.QuorumSize() {
		return voters
	}
	return slices.DeleteFunc(voters, func(status MemberStatus) bool { return !status.IsReady() })
}

// CountConnectedMembers returns the largest k for which a subset of statuses exists in which each member has links
// to k - 1 others. That is len(statuses) if no link is broken. A member that stops, or misreports its links, lowers k by at most 1.
func CountConnectedMembers(statuses []MemberStatus) (connectedCount int) {
	for remaining := slices.Clone(statuses); len(remaining) > connectedCount; {
		linkCounts := make([]int, len(remaining))
		for i := range remaining {
			linkCounts[i] -= remaining[i].unlistedBrokenLinkCount
			for j := range i {
				if remaining[i].hasLivePeer(remaining[j].Member.ID) && remaining[j].hasLivePeer(remaining[i].Member.ID) {
					linkCounts[i]++
					linkCounts[j]++
				}
			}
		}
		minLinkCount := slices.Min(linkCounts)
		connectedCount = max(connectedCount, minLinkCount+1)
		index := slices.Index(linkCounts, minLinkCount)
		remaining = slices.Delete(remaining, index, index+1)
	}
	return connectedCount
}

// hasLivePeer reports whether the member receives heartbeats from id. It is true if the member lists no peers, as in the first release.
func (s MemberStatus) hasLivePeer(id certificate.MemberID) bool {
	_, isListed := s.PeerRoundTrips[id]
	return isListed || len(s.PeerRoundTrips) == 0
}

// markUnlistedBrokenLinks sets unlistedBrokenLinkCount. The other ends of those links are unknown, so they count in every subset.
func markUnlistedBrokenLinks(statuses []MemberStatus) {
	unreadyCount := len(slices.DeleteFunc(slices.Clone(statuses), MemberStatus.IsReady))
	peerCount := len(slices.DeleteFunc(slices.Clone(statuses), func(status MemberStatus) bool {
		// ListVoters omits a partitioned member, so its links must not count as a second fault.
		isPartitioned := !status.IsReady() && status.LivePeerCount < unreadyCount
		return status.State != StateVoting || isPartitioned
	})) - 1
	for i, status := range statuses {
		if status.State == StateVoting && len(status.PeerRoundTrips) == 0 {
			statuses[i].unlistedBrokenLinkCount = max(peerCount-status.LivePeerCount, 0)
		}
	}
}
