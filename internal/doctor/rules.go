package doctor

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// DescribeRules returns the highest rules version that more than f members
// report, or 0 if fewer answer. If a switch to the next version has begun, or
// this program implements one, note says what the switch waits for.
func DescribeRules(membership *certificate.Membership, statuses []client.MemberStatus) (rules certificate.RulesVersion, note string) {
	var versions []certificate.RulesVersion
	for _, status := range statuses {
		versions = append(versions, status.Rules)
	}
	if len(versions) <= membership.FaultLimit() {
		return 0, ""
	}
	slices.Sort(versions)
	rules = versions[len(versions)-1-membership.FaultLimit()]
	unready := listUnreadyMembers(membership, statuses, rules)
	switch {
	case rules == 0 || rules >= certificate.LatestRules && len(unready) == len(membership.Members()):
		return rules, ""
	case len(unready) == 0:
		return rules, fmt.Sprintf("every member is ready for version %d, but the policy does not compile under it; run `bulwark policy check`", rules+1)
	}
	return rules, fmt.Sprintf("version %d waits for the members %v to run a release that implements it", rules+1, unready)
}

// IsReadinessMissing reports whether statuses show neither that version is in force, nor that a quorum is ready for it.
func IsReadinessMissing(membership *certificate.Membership, statuses []client.MemberStatus, version certificate.RulesVersion) bool {
	rules, _ := DescribeRules(membership, statuses)
	return version > rules && len(membership.Members())-len(listUnreadyMembers(membership, statuses, version-1)) < membership.QuorumSize()
}

// listUnreadyMembers returns the members whose readiness for the version after rules at most f members report.
func listUnreadyMembers(membership *certificate.Membership, statuses []client.MemberStatus, rules certificate.RulesVersion) (unready []int) {
	for _, member := range membership.Members() {
		if !IsReportedByHonestMember(membership, statuses, func(status client.MemberStatus) bool {
			return status.Rules == rules && slices.Contains(status.Ready, member.ID)
		}) {
			unready = append(unready, int(member.ID))
		}
	}
	return unready
}

// IsReportedByHonestMember reports whether isReported holds for more than f of statuses.
func IsReportedByHonestMember(membership *certificate.Membership, statuses []client.MemberStatus, isReported func(client.MemberStatus) bool) bool {
	reportCount := 0
	for _, status := range statuses {
		if isReported(status) {
			reportCount++
		}
	}
	return reportCount > membership.FaultLimit()
}

func checkRules(membership *certificate.Membership, statuses []client.MemberStatus) []Finding {
	versions := check{name: "rules"}
	rules, note := DescribeRules(membership, statuses)
	if rules == 0 {
		return nil
	}
	if note != "" {
		versions.add(LevelWarning, "rules version %d is in force; %s", rules, note)
	}
	return versions.finish("rules version %d is in force", rules)
}
