package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/provision"
)

func newDoctorCommand() *cobra.Command {
	flags := sessionFlags{timeout: statusTimeout, cachesMemberships: true}
	var directory string
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check site placement, reachability, clocks and disk space",
		Long: `Check the site placement of the council. With --key, also check the quorum and every
member's reachability, lag and clock, whether the disks of removed machines are
still needed, and which access expires within 14 days. With --dir, on a member's
machine, also check its keys, its disk space and its route to each peer.

Exits 1 if a check fails, and 0 if there are only warnings.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var stored *certificate.Council
			if directory != "" {
				if stored, err = loadMemberCouncil(directory); err != nil {
					return printFindings(command, []doctor.Finding{{Check: "directory", Level: doctor.LevelFailure, Message: err.Error()}})
				}
			}
			var council *certificate.Council
			var findings []doctor.Finding
			if directory != "" && flags.councilPath == "" {
				council, findings, err = checkCouncilOfMember(command, &flags, directory, stored)
			} else {
				council, findings, err = checkRunningCouncil(command, &flags, stored)
			}
			if err != nil {
				return err
			}
			findings = append(findings, doctor.CheckPlacement(council.Membership())...)
			if directory != "" {
				findings = append(findings, doctor.CheckMember(command.Context(), directory, council.Membership(), flags.timeout)...)
				findings = append(findings, doctor.CheckRetiredKeys(directory, council, time.Now())...)
				findings = append(findings, doctor.CheckNewKeys(directory, council)...)
			}
			return printFindings(command, findings)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&directory, "dir", "", "also check this member `directory`")
	return command
}

// checkCouncilOfMember is checkRunningCouncil with the council file of the member in directory. That file has no confirmation, so it
// is stale in most councils. BULWARK_COUNCIL then takes its place. The checks of the machine trust no answer, and go on without either.
func checkCouncilOfMember(command *cobra.Command, flags *sessionFlags, directory string, stored *certificate.Council) (*certificate.Council, []doctor.Finding, error) {
	flags.councilPath = provision.GetCouncilPath(directory)
	council, findings, err := checkRunningCouncil(command, flags, stored)
	if !errors.Is(err, pinfile.ErrStale) {
		return council, findings, err
	}
	if !flags.hasKey() {
		return stored, []doctor.Finding{keylessFinding}, nil
	}
	flags.councilPath = os.Getenv("BULWARK_COUNCIL")
	if flags.councilPath != "" {
		council, findings, err = checkRunningCouncil(command, flags, stored)
	}
	if errors.Is(err, pinfile.ErrStale) {
		return stored, []doctor.Finding{{Check: "quorum", Level: doctor.LevelWarning, Message: "not checked: " + err.Error()}}, nil
	}
	return council, findings, err
}

var keylessFinding = doctor.Finding{
	Check: "quorum", Level: doctor.LevelWarning, Message: "not checked without --key; run `bulwark doctor --key KEY` on a machine that has an administrator's key",
}

func (f *sessionFlags) hasKey() bool { return f.keyPath != "" || os.Getenv("BULWARK_KEY") != "" }

// checkRunningCouncil returns the latest known council and, if there is a key,
// the findings from the members' reports. stored is a member's own copy, or nil.
func checkRunningCouncil(command *cobra.Command, flags *sessionFlags, stored *certificate.Council) (*certificate.Council, []doctor.Finding, error) {
	if !flags.hasKey() {
		council, err := flags.loadCouncil()
		if err == nil && stored != nil {
			council, err = council.Follow(stored.Transitions()...)
		}
		return council, []doctor.Finding{keylessFinding}, err
	}
	s, err := flags.openSession(command)
	if err != nil {
		return nil, nil, err
	}
	defer s.close()
	if stored != nil {
		if err := s.client.Follow(stored); err != nil {
			return nil, nil, err
		}
	}
	_, _ = s.updateCouncil() // the statuses explain a failure
	askedAt := time.Now()
	statuses, err := s.fetchStatuses()
	council := s.client.Council()
	findings := doctor.CheckStatuses(council.Membership(), statuses, askedAt)
	findings = append(findings, doctor.CheckVerification(council, statuses)...)
	if err == nil && !slices.ContainsFunc(findings, isFailure) { // the listing needs a quorum
		ctx, cancel := s.newListingContext()
		defer cancel()
		findings = append(findings, doctor.CheckExpiries(s.client.ListExpiries(ctx, s.signer, doctor.ExpiryLeadTime))...)
		if settings, err := s.client.GetSettings(ctx, s.signer); err == nil { // only an administrator or an auditor may read them
			doctor.QualifyRemoval(findings, council, statuses, settings.Retention, time.Now())
		}
	}
	if retirement := s.client.CheckRetirement(); retirement != nil {
		// The other findings stay, because a council that halts at a membership change also gets here.
		findings = slices.DeleteFunc(findings, func(finding doctor.Finding) bool {
			return finding.Check == "quorum" && finding.Level != doctor.LevelWarning
		})
		findings = slices.Insert(findings, 0, doctor.Finding{Check: "quorum", Level: doctor.LevelFailure, Message: retirement.Error()})
	}
	return council, findings, err
}

func isFailure(finding doctor.Finding) bool { return finding.Level == doctor.LevelFailure }

func printFindings(command *cobra.Command, findings []doctor.Finding) error {
	isHealthy := !slices.ContainsFunc(findings, isFailure)
	err := printResult(command, map[string]any{"healthy": isHealthy, "findings": findings}, func(output io.Writer) {
		rows := newTable(output)
		for _, finding := range findings {
			rows.addRow(finding.Level, finding.Check, finding.Message)
		}
		rows.flush()
	})
	if err == nil && !isHealthy {
		return exitWithCode(exitFailure)
	}
	return err
}

// printPlacementWarnings tells the author of a membership about its weaknesses.
func printPlacementWarnings(command *cobra.Command, membership *certificate.Membership) {
	for _, finding := range doctor.CheckPlacement(membership) {
		if finding.Level != doctor.LevelOK {
			fmt.Fprintf(command.ErrOrStderr(), "bulwark: warning: %s\n", finding.Message)
		}
	}
}
