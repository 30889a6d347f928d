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
// margin is their number minus the quorum size. These are the ready members. If too
// few vote for any to be ready, they are the voting ones.
func ListVoters(membership *certificate.Membership, statuses []MemberStatus) []MemberStatus {
	voters := slices.DeleteFunc(slices.Clone(statuses), func(status MemberStatus) bool { return status.Err != nil || status.State != StateVoting })
	if len(voters) < membership.QuorumSize() {
		return voters
	}
	return slices.DeleteFunc(voters, func(status MemberStatus) bool { return !status.IsReady() })
}
