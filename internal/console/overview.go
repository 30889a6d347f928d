package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// maxLag is the lag beyond which a member no longer counts as healthy.
const maxLag = 5 * time.Second

type overview struct {
	Name      string           `json:"name"`
	CouncilID certificate.Hash `json:"council_id"`
	Principal string           `json:"principal"`
	// AgeMilliseconds is the time since the poll that gave the fields below began.
	AgeMilliseconds int64 `json:"age_ms"`
	// ReaderError says why the members do not tell the reader their state. The
	// fields from HealthyCount to Sites are then empty.
	ReaderError string `json:"reader_error"`

	MemberCount int `json:"member_count"`
	QuorumSize  int `json:"quorum_size"`
	// HealthyCount counts the members that vote, keep up and are not convicted.
	HealthyCount int `json:"healthy_count"`
	// FaultMargin is how many more can fail. It is negative without a quorum.
	FaultMargin int        `json:"fault_margin"`
	Sites       []siteView `json:"sites"`

	// IsDeciding means that a block was certified in the last few seconds. Height
	// and LogSize are that block's.
	IsDeciding bool   `json:"is_deciding"`
	Height     uint64 `json:"height"`
	LogSize    uint64 `json:"log_size"`

	Samples []sample `json:"samples"`
	// Evidence is nil until it has been listed.
	Evidence []entryView `json:"evidence"`
}

type siteView struct {
	Name         string       `json:"name"`
	HealthyCount int          `json:"healthy_count"`
	Members      []memberView `json:"members"`
}

type memberView struct {
	ID          int    `json:"id"`
	State       string `json:"state"`
	Reason      string `json:"reason"`
	IsLeader    bool   `json:"is_leader"`
	IsConvicted bool   `json:"is_convicted"`
	IsLagging   bool   `json:"is_lagging"`
	LagEntries  uint64 `json:"lag_entries"`
	// LogGaps says what the member's log lacks, or is empty.
	LogGaps string `json:"log_gaps"`
}

func newOverview(council *certificate.Council, observed observation) *overview {
	membership := council.Membership()
	view := &overview{
		Name: council.Genesis().Name, CouncilID: council.ID(), Sites: []siteView{},
		MemberCount: len(membership.Members()), QuorumSize: membership.QuorumSize(),
	}
	if observed.header != nil {
		view.IsDeciding, view.Height, view.LogSize = true, observed.header.Header.Height, observed.header.Header.LogSize
	}
	if observed.hasEvidence {
		view.Evidence = newEntryViews(observed.evidence)
		for i, result := range observed.evidence {
			if !result.Evidence().IsKeyCurrentAt(council, result.Certificate.Index) {
				view.Evidence[i].Resource += " (retired key; no conviction)"
			} else if result.Evidence().MayBeRollback() {
				view.Evidence[i].Resource += " (faulty or lost part of its disk; no conviction)"
			}
		}
	}
	view.ReaderError = findReaderError(observed.statuses, membership.FaultLimit())
	if view.ReaderError != "" {
		return view
	}
	reference := findReference(observed.statuses, membership.FaultLimit())
	voters := client.ListVoters(membership, observed.statuses)
	var healthy []client.MemberStatus
	for _, status := range observed.statuses {
		member := memberView{ID: int(status.Member.ID), State: status.State, Reason: status.Reason, LogGaps: status.DescribeLogGaps()}
		// Without a quorum nobody replaces a crashed leader, and the others keep naming it.
		isAlive := status.State == client.StateVoting || observed.header != nil && observed.header.Header.Proposer == status.Member.ID
		member.IsLeader = isAlive && countSupporters(observed.statuses, status.Member.ID) > membership.FaultLimit()
		member.IsConvicted = slices.ContainsFunc(observed.evidence, func(result *client.Result) bool {
			return result.Evidence().Key == status.Member.SigningKey && !result.Evidence().MayBeRollback()
		})
		if status.Err == nil && status.Height < reference.Height {
			member.LagEntries = reference.LogSize - min(status.LogSize, reference.LogSize)
			member.IsLagging = reference.BlockTime.Sub(status.BlockTime) > maxLag
		}
		site := view.findSite(codec.EscapeText(status.Member.Site))
		site.Members = append(site.Members, member)
		isVoter := slices.ContainsFunc(voters, func(voter client.MemberStatus) bool { return voter.Member.ID == status.Member.ID })
		if isVoter && !member.IsConvicted && !member.IsLagging {
			site.HealthyCount++
			healthy = append(healthy, status)
		}
	}
	view.HealthyCount, view.FaultMargin = len(healthy), client.CountConnectedMembers(healthy)-view.QuorumSize
	return view
}

// findReaderError returns the explanation for a key that more than faultLimit members refuse, or "".
func findReaderError(statuses []client.MemberStatus, faultLimit int) string {
	counts := map[string]int{}
	for _, status := range statuses {
		explanation := explainReaderError(status.Err)
		counts[explanation]++
		if explanation != "" && counts[explanation] > faultLimit {
			return explanation
		}
	}
	return ""
}

func (o *overview) findSite(name string) *siteView {
	index := slices.IndexFunc(o.Sites, func(site siteView) bool { return site.Name == name })
	if index < 0 {
		index, o.Sites = len(o.Sites), append(o.Sites, siteView{Name: name})
	}
	return &o.Sites[index]
}

// findReference returns the status with the highest height that faultLimit
// Byzantine members cannot have inflated.
func findReference(statuses []client.MemberStatus, faultLimit int) client.MemberStatus {
	if len(statuses) <= faultLimit {
		return client.MemberStatus{}
	}
	descending := slices.SortedFunc(slices.Values(statuses), func(a, b client.MemberStatus) int { return cmp.Compare(b.Height, a.Height) })
	reference := descending[faultLimit]
	// The member with that height may itself misreport the other fields.
	for _, status := range descending[:faultLimit] {
		reference.LogSize, reference.BlockTime = min(reference.LogSize, status.LogSize), min(reference.BlockTime, status.BlockTime)
	}
	return reference
}

// countSupporters counts the voting members that name leader as theirs.
func countSupporters(statuses []client.MemberStatus, leader certificate.MemberID) (count int) {
	for _, status := range statuses {
		if status.State == client.StateVoting && status.Leader == leader {
			count++
		}
	}
	return count
}
