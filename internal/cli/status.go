package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/doctor"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// statusTimeout is short because a paused member uses all of it.
const statusTimeout = 3 * time.Second

type statusReport struct {
	CouncilID   certificate.Hash `json:"council_id"`
	QuorumSize  int              `json:"quorum_size"`
	VotingCount int              `json:"voting_count"`
	// FaultMargin is how many more members can stop. It is negative without a quorum of ready members that reach each other.
	FaultMargin   int `json:"fault_margin"`
	WholeLogCount int `json:"whole_log_count"`
	// Rules is the highest version that f + 1 members report, and 0 if fewer answer.
	Rules certificate.RulesVersion `json:"rules_version"`
	// RulesNote says what the switch to the next version waits for.
	RulesNote string `json:"rules_note,omitempty"`
	// MembershipNote is set if Members are those of a retired membership, whose quorum says nothing about the council.
	MembershipNote string `json:"membership_note,omitempty"`
	// Verification says whether the disks of removed machines are still needed.
	Verification doctor.Verification `json:"verification"`
	// LeaderOrder is the order that f + 1 members report.
	LeaderOrder []string       `json:"leader_order"`
	Members     []memberReport `json:"members"`

	// voterCount is the length of client.ListVoters.
	voterCount, connectedCount int
}

type memberReport struct {
	ID             certificate.MemberID     `json:"id"`
	Site           string                   `json:"site"`
	State          string                   `json:"state"`
	IsLeader       bool                     `json:"leader"`
	LogSize        uint64                   `json:"log_size"`
	Epoch          uint64                   `json:"epoch"`
	View           uint64                   `json:"view"`
	Height         uint64                   `json:"height"`
	IsConvicted    bool                     `json:"convicted"`
	IsRolledBack   bool                     `json:"rolled_back,omitempty"`
	Rules          certificate.RulesVersion `json:"rules_version,omitempty"`
	ProgramVersion string                   `json:"program_version,omitempty"`
	Reason         string                   `json:"reason,omitempty"`
	// The gaps in the member's log.
	MissingEntryCount   uint64 `json:"missing_entry_count,omitzero"`
	DamagedSegmentCount int    `json:"damaged_segment_count,omitzero"`
}

func newStatusCommand() *cobra.Command {
	flags := sessionFlags{timeout: statusTimeout, cachesMemberships: true}
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every member",
		Long: `Show what each member reports about itself. These reports are not certified.
The exit code is 0 whatever the members' states; use "doctor" for a health check.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			statuses, err := s.fetchStatuses()
			if err != nil {
				return err
			}
			report := newStatusReport(s.client.Council(), statuses)
			if err := s.client.CheckRetirement(); err != nil {
				report.MembershipNote = err.Error()
			}
			if report.FaultMargin >= 0 {
				s.renewPin()
			}
			return printResult(s.command, report, report.print)
		}),
	}
	flags.addTo(command)
	return command
}

// fetchStatuses asks every member for its status. It fails only if the members refuse the principal, which is not an outage.
func (s *session) fetchStatuses() ([]client.MemberStatus, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	statuses := s.client.Status(ctx, s.signer)
	if refusal := findPrincipalRefusal(statuses, s.client.Council().Membership().FaultLimit()); refusal != nil {
		return statuses, s.explainError(refusal)
	}
	doctor.RemoveUnprovenKeys(s.command.Context(), s.client.Council(), statuses)
	return statuses, nil
}

// findPrincipalRefusal returns a refusal if no member gave its status and more than faultLimit refused the principal's key.
// Any other refusal may be that member's fault, such as a wrong clock or an old state.
func findPrincipalRefusal(statuses []client.MemberStatus, faultLimit int) error {
	keyReasons := []bulwarkv1.Reason{bulwarkv1.Reason_REASON_UNAUTHENTICATED, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED}
	var refusals []error
	for _, status := range statuses {
		if status.Err == nil {
			return nil
		}
		if refusal, isRefusal := errors.AsType[*client.RefusalError](status.Err); isRefusal && slices.Contains(keyReasons, refusal.Reason) {
			refusals = append(refusals, status.Err)
		}
	}
	if len(refusals) <= faultLimit {
		return nil
	}
	return refusals[len(refusals)-1]
}

func newStatusReport(council *certificate.Council, statuses []client.MemberStatus) *statusReport {
	membership := council.Membership()
	report := &statusReport{CouncilID: council.ID(), QuorumSize: membership.QuorumSize()}
	voters := client.ListVoters(membership, statuses)
	report.voterCount, report.connectedCount = len(voters), client.CountConnectedMembers(voters)
	report.FaultMargin = report.connectedCount - report.QuorumSize
	if report.FaultMargin > 0 { // a convicted member votes, but is a fault already
		report.FaultMargin = max(0, client.CountConnectedMembers(doctor.ListDependableVoters(membership, statuses))-report.QuorumSize)
	}
	report.WholeLogCount = len(doctor.ListWholeLogs(membership, statuses))
	report.Rules, report.RulesNote = doctor.DescribeRules(membership, statuses)
	report.Verification = doctor.FindVerification(council, statuses)
	report.LeaderOrder = append([]string{}, doctor.FindLeaderOrder(membership, statuses)...)
	for _, status := range statuses {
		member := memberReport{
			ID: status.Member.ID, Site: status.Member.Site, State: status.State, IsLeader: status.IsLeader,
			LogSize: status.LogSize, Epoch: status.Epoch, View: status.View, Height: status.Height, Reason: status.Reason,
			IsConvicted: doctor.IsConvicted(membership, statuses, status.Member.ID), IsRolledBack: doctor.IsRolledBack(membership, statuses, status.Member.ID),
			Rules: status.Rules, ProgramVersion: status.ProgramVersion,
			MissingEntryCount: status.MissingEntryCount, DamagedSegmentCount: status.DamagedSegmentCount,
		}
		if member.State == client.StateVoting {
			report.VotingCount++
		}
		report.Members = append(report.Members, member)
	}
	return report
}

func (r *statusReport) print(output io.Writer) {
	rows := newTable(output)
	rows.addRow("MEMBER", "SITE", "STATE", "EPOCH", "VIEW", "LOG SIZE", "PROGRAM", "NOTE")
	for _, member := range r.Members {
		note := member.formatNote()
		if member.State == client.StateUnreachable || member.State == client.StateRefusing {
			rows.addRow(member.ID, member.Site, member.State, "-", "-", "-", "-", note)
		} else {
			rows.addRow(member.ID, member.Site, member.State, member.Epoch, member.View, member.LogSize, cmp.Or(member.ProgramVersion, "unknown"), note)
		}
	}
	rows.flush()
	fmt.Fprintf(output, "\n%s\n", r.describeQuorum())
	if slices.ContainsFunc(r.Members, func(member memberReport) bool { return member.describeLogGaps() != "" }) {
		fmt.Fprintf(output, "%d members have the whole log; the others need them to fill their gaps\n", r.WholeLogCount)
	}
	if description := r.Verification.Describe(); description != "" {
		fmt.Fprintf(output, "Membership change: %s\n", description)
	}
	if len(r.LeaderOrder) > 0 {
		fmt.Fprintf(output, "Leader order: %s\n", strings.Join(r.LeaderOrder, ", "))
	}
	if r.RulesNote != "" {
		fmt.Fprintf(output, "Rules version %d is in force; %s\n", r.Rules, r.RulesNote)
	} else if r.Rules != 0 {
		fmt.Fprintf(output, "Rules version %d is in force\n", r.Rules)
	}
}

func (m *memberReport) formatNote() string {
	var notes []string
	if m.IsConvicted {
		notes = append(notes, "CONVICTED")
	}
	if m.IsRolledBack {
		notes = append(notes, "faulty or lost part of its disk")
	}
	if m.IsLeader {
		notes = append(notes, "leader")
	}
	if m.Reason != "" {
		notes = append(notes, m.Reason)
	}
	if gaps := m.describeLogGaps(); gaps != "" {
		notes = append(notes, gaps)
	}
	return strings.Join(notes, "; ")
}

func (m *memberReport) describeLogGaps() string {
	return describe.FormatLogGaps(m.MissingEntryCount, m.DamagedSegmentCount)
}

func (r *statusReport) describeQuorum() string {
	summary := doctor.DescribeVoters(r.VotingCount, r.voterCount, r.connectedCount, len(r.Members)) + fmt.Sprintf("; the quorum is %d", r.QuorumSize)
	if r.MembershipNote != "" {
		return summary + ", but " + r.MembershipNote
	}
	if r.VotingCount < r.QuorumSize || r.voterCount == 0 {
		return summary + ", so no request can be certified"
	}
	if r.FaultMargin < 0 {
		// A ready member has a recent commit: a leader needs no links between its followers.
		return summary + ", so none can stop, and requests may fail"
	}
	return fmt.Sprintf("%s, so %d more can stop", summary, r.FaultMargin)
}
