package doctor

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

const (
	// maxClockOffset is well below the skew at which members refuse a governance request.
	maxClockOffset = 250 * time.Millisecond
	// maxBlockAge is several times the interval between the blocks of an idle council.
	maxBlockAge = 5 * time.Second
)

// CheckStatuses diagnoses a running council from the reports that its members
// gave after the local time askedAt. It compares with medians, which f
// Byzantine members cannot move outside the honest range.
func CheckStatuses(membership *certificate.Membership, statuses []client.MemberStatus, askedAt time.Time) []Finding {
	reachability := check{name: "reachability"}
	var reachable []client.MemberStatus
	for _, status := range statuses {
		if status.Err != nil {
			reachability.add(LevelWarning, "member %d at %s is %s: %v", status.Member.ID, status.Member.APIAddress, status.State, status.Err)
		} else {
			reachable = append(reachable, status)
		}
	}
	for _, status := range reachable {
		if status.LivePeerCount < len(reachable)-1 {
			reachability.add(LevelWarning, "member %d reaches %d of its %d running peers", status.Member.ID, status.LivePeerCount, len(reachable)-1)
		}
	}
	findings := slices.Concat(checkQuorum(membership, reachable), reachability.finish("all %d members answer and reach each other", len(statuses)))
	if len(reachable) == 0 {
		return findings
	}
	return slices.Concat(findings, checkLogs(membership, reachable), checkProgress(reachable, askedAt), checkClocks(reachable), checkRules(membership, reachable),
		checkLeaderOrder(membership, reachable), checkConvictions(membership, reachable))
}

func checkQuorum(membership *certificate.Membership, statuses []client.MemberStatus) []Finding {
	quorum := check{name: "quorum"}
	votingCount := 0
	for _, status := range statuses {
		if status.State == client.StateVoting {
			votingCount++
		} else {
			quorum.add(LevelWarning, "member %d is %s: %s", status.Member.ID, status.State, status.Reason)
		}
	}
	voters := client.ListVoters(membership, statuses)
	level, readyCount, connectedCount := LevelOK, len(voters), client.CountConnectedMembers(voters)
	if readyCount < membership.QuorumSize() {
		level = LevelFailure
	} else if connectedCount <= membership.QuorumSize() {
		level = LevelWarning
	}
	quorum.add(level, "%s, and the quorum is %d", DescribeVoters(votingCount, readyCount, connectedCount, len(membership.Members())), membership.QuorumSize())
	return quorum.findings
}

// DescribeVoters says how many members vote, and how many of them are ready and reach each other if that is fewer.
func DescribeVoters(votingCount, readyCount, connectedCount, memberCount int) string {
	description := fmt.Sprintf("%d of %d members are voting", votingCount, memberCount)
	if readyCount < votingCount {
		description += fmt.Sprintf(", but only %d are ready", readyCount)
	}
	if connectedCount < readyCount {
		description += fmt.Sprintf(", and count as %d because of broken links", connectedCount)
	}
	return description
}

func computeMedian(statuses []client.MemberStatus, measure func(client.MemberStatus) time.Duration) time.Duration {
	values := make([]time.Duration, len(statuses))
	for i, status := range statuses {
		values[i] = measure(status)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func checkProgress(statuses []client.MemberStatus, askedAt time.Time) []Finding {
	progress := check{name: "progress"}
	measureAge := func(status client.MemberStatus) time.Duration {
		// BlockAge also grows in a log that is ahead of the clocks. Earlier releases do not report it.
		return max(status.BlockAge, askedAt.Add(status.ClockOffset).Sub(status.BlockTime.Time())).Round(time.Millisecond)
	}
	medianAge := computeMedian(statuses, measureAge)
	if medianAge > maxBlockAge {
		progress.add(LevelFailure, "the council has committed no block for %v", medianAge)
		return progress.findings
	}
	for _, status := range statuses {
		if age := measureAge(status); age > maxBlockAge {
			progress.add(LevelWarning, "the latest block of member %d is %v old", status.Member.ID, age)
		}
	}
	return progress.finish("every member has a block from the last %v", maxBlockAge)
}

func checkClocks(statuses []client.MemberStatus) []Finding {
	clocks := check{name: "clocks"}
	medianOffset := computeMedian(statuses, func(status client.MemberStatus) time.Duration { return status.ClockOffset })
	// An offset is known only to within half of the round trip that measured it.
	medianError := computeMedian(statuses, func(status client.MemberStatus) time.Duration { return status.RoundTrip / 2 })
	if medianOffset.Abs() > maxClockOffset+medianError {
		clocks.add(LevelWarning, "this machine's clock differs from the council's by %v", -medianOffset.Round(time.Millisecond))
	}
	now := time.Now()
	lead := computeMedian(statuses, func(status client.MemberStatus) time.Duration {
		return status.BlockTime.Time().Sub(now.Add(status.ClockOffset))
	})
	if lead > clock.MaxLogLead {
		clocks.add(LevelFailure, "the log's time is %v ahead of the members' clocks, so `bulwark verify` may refuse new approvals; see the runbook \"Log time is in the future\"", lead.Round(time.Second))
	}
	for _, status := range statuses {
		if offset := status.ClockOffset - medianOffset; offset.Abs() > maxClockOffset+medianError+status.RoundTrip/2 {
			clocks.add(LevelFailure, "the clock of member %d differs from the council's by %v", status.Member.ID, offset.Round(time.Millisecond))
		}
	}
	return clocks.finish("no clock is measurably more than %v from the median", maxClockOffset)
}

func checkConvictions(membership *certificate.Membership, statuses []client.MemberStatus) []Finding {
	convictions := check{name: "evidence"}
	for _, member := range membership.Members() {
		if IsConvicted(membership, statuses, member.ID) {
			convictions.add(LevelFailure, "member %d is convicted; see `bulwark evidence list`, and replace it", member.ID)
		} else if IsRolledBack(membership, statuses, member.ID) {
			convictions.add(LevelWarning, "member %d is faulty or lost part of its disk; see `bulwark evidence list`, and rotate its keys if a restore explains that, or else replace it", member.ID)
		}
	}
	return convictions.finish("no current member is convicted")
}

// IsRolledBack is IsConvicted for evidence that a rollback of the member's disk may explain.
func IsRolledBack(membership *certificate.Membership, statuses []client.MemberStatus, id certificate.MemberID) bool {
	return IsReportedByHonestMember(membership, statuses, func(status client.MemberStatus) bool { return slices.Contains(status.RolledBack, id) })
}

// IsConvicted reports whether more than f members, and so an honest one, say
// that the log convicts the member id.
func IsConvicted(membership *certificate.Membership, statuses []client.MemberStatus, id certificate.MemberID) bool {
	return IsReportedByHonestMember(membership, statuses, func(status client.MemberStatus) bool { return slices.Contains(status.Convicted, id) })
}
