package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// Verification is the progress of the members' verification of their logs after a membership change.
type Verification struct {
	// VerifiedSequence is that of the latest membership whose members have verified an honest copy of every segment.
	VerifiedSequence uint64 `json:"verified_sequence"`
	// AwaitedIDs lists the members whose statement is not logged. It is empty once the latest membership is verified.
	AwaitedIDs []int `json:"awaited_members"`
	// Retiring lists the machines that have left since VerifiedSequence, and whose disks must be kept.
	Retiring []RetiringMachine `json:"retiring"`

	sequence uint64
	rules    certificate.RulesVersion
}

// RetiringMachine identifies a machine by what it had in its last membership.
type RetiringMachine struct {
	ID          certificate.MemberID `json:"id"`
	Site        string               `json:"site"`
	PeerAddress string               `json:"peer_address"`
}

// FindVerification returns the progress that more than f members report, or none if fewer do.
func FindVerification(council *certificate.Council, statuses []client.MemberStatus) Verification {
	membership := council.Membership()
	v := Verification{sequence: membership.Sequence(), VerifiedSequence: membership.Sequence(), AwaitedIDs: []int{}}
	v.rules, _ = DescribeRules(membership, statuses)
	for v.VerifiedSequence > 0 && !IsReportedByHonestMember(membership, statuses, func(status client.MemberStatus) bool {
		return status.VerifiedSequence >= v.VerifiedSequence
	}) {
		v.VerifiedSequence--
	}
	for _, member := range membership.Members() {
		isLogged := IsReportedByHonestMember(membership, statuses, func(status client.MemberStatus) bool {
			return status.VerifyingSequence == v.sequence && slices.Contains(status.LogVerifiers, member.ID)
		})
		if !isLogged && !v.isComplete() {
			v.AwaitedIDs = append(v.AwaitedIDs, int(member.ID))
		}
	}
	v.Retiring = listRetiringMachines(council, statuses, v.VerifiedSequence)
	return v
}

// listRetiringMachines goes by transport keys, since a new machine may have the address of an old one. A machine
// keeps its earlier transport keys after a rotation. One that is silent, or has pruned them, is listed too.
func listRetiringMachines(council *certificate.Council, statuses []client.MemberStatus, verifiedSequence uint64) []RetiringMachine {
	machines := []RetiringMachine{}
	for _, membership := range council.ListMemberships()[verifiedSequence:] {
		for _, member := range membership.Members() {
			current, isListed := council.Membership().Find(member.ID)
			isPresent := isListed && current.TransportKey == member.TransportKey || slices.ContainsFunc(statuses, func(status client.MemberStatus) bool {
				return status.Member.ID == member.ID && slices.Contains(status.PublicKeys, member.TransportKey) && slices.Contains(status.PublicKeys, status.Member.TransportKey)
			})
			if machine := (RetiringMachine{member.ID, member.Site, member.PeerAddress}); !isPresent && !slices.Contains(machines, machine) {
				machines = append(machines, machine)
			}
		}
	}
	return machines
}

func (v *Verification) isComplete() bool { return v.VerifiedSequence == v.sequence }

// Describe says what the verification waits for and which disks must be kept, or returns "" if it is complete.
func (v *Verification) Describe() string {
	var description string
	switch {
	case v.isComplete():
		return ""
	case v.rules == 0:
		description = fmt.Sprintf("too few members answer to tell whether they have verified the log for membership %d", v.sequence)
	case v.rules < certificate.Rules5:
		description = fmt.Sprintf("the members verify the log for membership %d once rules version %d is in force", v.sequence, certificate.Rules5)
	default:
		description = fmt.Sprintf("the members %v have not yet verified the log for membership %d", v.AwaitedIDs, v.sequence)
	}
	if len(v.Retiring) == 0 {
		return description
	}
	var names []string
	for _, machine := range v.Retiring {
		names = append(names, fmt.Sprintf("member %d at %s", machine.ID, machine.PeerAddress))
	}
	return description + "; do not dispose of the disks of the retiring machines: " + strings.Join(names, ", ")
}

// CheckVerification fails while the disk of a retiring machine may hold the last intact copy of a segment.
// It only warns under earlier rules, which record no verification however long ago a machine left.
func CheckVerification(council *certificate.Council, statuses []client.MemberStatus) []Finding {
	removal, v := check{name: "removal"}, FindVerification(council, statuses)
	switch {
	case v.sequence == 0:
		return nil
	case v.isComplete():
	case len(v.Retiring) > 0 && (v.rules == 0 || v.rules >= certificate.Rules5):
		removal.add(LevelFailure, "%s", v.Describe())
	default:
		removal.add(LevelWarning, "%s", v.Describe())
	}
	return removal.finish("the members have verified the log for membership %d, so the disks of removed machines are no longer needed", v.sequence)
}

// QualifyRemoval replaces a passed removal check of findings with a warning while retention keeps expired entries, unless no machine has ever left.
// A removed machine that had deleted less, and was down while the members verified their logs, may have the only copy of those.
func QualifyRemoval(findings []Finding, council *certificate.Council, statuses []client.MemberStatus, retention client.Retention, now time.Time) {
	isPaused := retention.DayCount == 0 || len(retention.LegalHolds) > 0 || !retention.NoticeEnd.IsZero()
	// The extra day allows for a clock that is behind the log.
	isRaised := retention.ExpiryTime.After(now.AddDate(0, 0, 1-int(retention.DayCount)))
	if retention.ExpiryTime.IsZero() || !isPaused && !isRaised || len(listRetiringMachines(council, statuses, 0)) == 0 {
		return
	}
	for i, finding := range findings {
		if finding.Check == "removal" && finding.Level == LevelOK {
			findings[i].Level = LevelWarning
			findings[i].Message = "the members have verified their logs, but a legal hold, a notice or a longer retention covers expired entries that they may have deleted; " +
				"if a removed machine had a lower bulwark_log_start_index than theirs, run it until they have fetched its segments"
		}
	}
}
