package doctor

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// ListDependableVoters is client.ListVoters without the convicted members, which are faults although their votes count.
func ListDependableVoters(membership *certificate.Membership, statuses []client.MemberStatus) []client.MemberStatus {
	return slices.DeleteFunc(client.ListVoters(membership, statuses), func(status client.MemberStatus) bool {
		return IsConvicted(membership, statuses, status.Member.ID)
	})
}

// ListWholeLogs returns the members that have caught up and whose logs have no gap. An empty
// disk has no gap either, so a member that does not vote must be as far as more than f voters.
func ListWholeLogs(membership *certificate.Membership, statuses []client.MemberStatus) []client.MemberStatus {
	return slices.DeleteFunc(slices.Clone(statuses), func(status client.MemberStatus) bool {
		hasCaughtUp := status.State == client.StateVoting || IsReportedByHonestMember(membership, statuses, func(other client.MemberStatus) bool {
			return other.State == client.StateVoting && other.LogSize <= status.LogSize
		})
		return status.Err != nil || !hasCaughtUp || status.DescribeLogGaps() != ""
	})
}

func checkLogs(membership *certificate.Membership, statuses []client.MemberStatus) []Finding {
	logs, wholeCount := check{name: "log"}, len(ListWholeLogs(membership, statuses))
	for _, status := range statuses {
		if gaps := status.DescribeLogGaps(); gaps != "" {
			logs.add(LevelWarning, "member %d: %s", status.Member.ID, gaps)
		}
	}
	if len(logs.findings) > 0 && wholeCount < membership.QuorumSize() {
		logs.add(LevelFailure, "only %d members have the whole log; delete no data and retire no machine until %d have", wholeCount, membership.QuorumSize())
	}
	return logs.finish("no member reports a gap in its log")
}
