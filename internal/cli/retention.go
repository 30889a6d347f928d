package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/state"
)

func newSetRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-retention DURATION",
		Short: "Let the members delete entries that are older than a duration",
		Long: fmt.Sprintf(`DURATION is a number of years or days, such as 7y or 400d, and at least %d days. 0 keeps
every entry, which is the default. Nothing is deleted until %d days after the change has been
accepted, or while a legal hold is in force. After that the members delete older entries for
good, also from their archive. Mirrors keep theirs.`, state.MinRetentionDays, state.DeletionNotice/(24*time.Hour)),
		Args: cobra.ExactArgs(1),
	}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		dayCount, err := parseRetention(arguments[0])
		return certificate.ChangeSet{{Kind: certificate.ChangeSetRetention, Value: dayCount}}, err
	})
}

// parseRetention rounds up to whole days. A year has 365.25, so that N of them hold any N calendar years.
func parseRetention(text string) (dayCount uint32, err error) {
	const day, year = 24 * time.Hour, 8766 * time.Hour
	duration, err := policy.ParseDuration(text)
	if digits, isYears := strings.CutSuffix(text, "y"); isYears {
		var yearCount uint64
		yearCount, err = strconv.ParseUint(digits, 10, 8)
		duration = time.Duration(yearCount) * year
	}
	if err != nil || duration != 0 && (duration < state.MinRetentionDays*day || duration > state.MaxRetentionDays*day) {
		return 0, newUsageError("retention %q is not 0, or a duration from %dd to 100y, such as 7y", text, state.MinRetentionDays)
	}
	return uint32((duration + day - 1) / day), nil
}

func newHoldCommand(kind certificate.ChangeKind, summary string) *cobra.Command {
	command := &cobra.Command{Use: kind.String() + " NAME", Short: summary, Args: cobra.ExactArgs(1)}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		return certificate.ChangeSet{{Kind: kind, LegalHold: arguments[0]}}, nil
	})
}

type retentionReport struct {
	RetentionDays uint32    `json:"retention_days"`
	LegalHolds    []string  `json:"legal_holds"`
	NoticeEndsAt  time.Time `json:"notice_ends_at,omitzero"`
	ExpiredUntil  time.Time `json:"expired_until,omitzero"`
}

func newRetentionCommand() *cobra.Command {
	var flags sessionFlags
	command := &cobra.Command{
		Use:   "retention",
		Short: "Show the log's retention and legal holds, as an administrator or auditor",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			ctx, cancel := s.newListingContext()
			defer cancel()
			settings, err := s.client.GetSettings(ctx, s.signer)
			if err != nil {
				return s.explainError(err)
			}
			retention := settings.Retention
			report := retentionReport{retention.DayCount, append([]string{}, retention.LegalHolds...), retention.NoticeEnd, retention.ExpiryTime}
			return printResult(s.command, report, report.print)
		}),
	}
	flags.addTo(command)
	return command
}

func (r retentionReport) print(output io.Writer) {
	if r.RetentionDays == 0 {
		fmt.Fprintln(output, "There is no retention, so no entry expires.")
	} else {
		fmt.Fprintf(output, "Entries expire after %d days.\n", r.RetentionDays)
	}
	for _, name := range r.LegalHolds {
		fmt.Fprintf(output, "The legal hold %q stops all deletion.\n", name)
	}
	if !r.NoticeEndsAt.IsZero() {
		fmt.Fprintf(output, "The notice period ends at %s. The entries up to %s expire then.\n",
			formatTime(r.NoticeEndsAt), formatTime(r.NoticeEndsAt.AddDate(0, 0, -int(r.RetentionDays))))
	}
	if !r.ExpiredUntil.IsZero() {
		fmt.Fprintf(output, "Any entries up to %s have expired.\n", formatTime(r.ExpiredUntil))
		fmt.Fprintln(output, "The members keep those that they have not deleted yet, as long as a legal hold, a notice period or a longer retention covers them.")
	}
}
