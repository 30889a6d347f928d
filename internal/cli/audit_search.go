package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// filterFlags select entries by range and content.
type filterFlags struct {
	bulkAuditFlags
	filter  logrecord.Filter
	outcome string
}

func (f *filterFlags) addTo(command *cobra.Command) {
	f.bulkAuditFlags.addTo(command)
	flags := command.Flags()
	flags.StringVar(&f.filter.Principal, "principal", "", "only entries that this `principal` signed or decided as a reviewer, that cite its requests, or that change it")
	flags.StringVar(&f.filter.Action, "action", "", "only actions that match this `pattern`, such as 'floodgate.*'")
	flags.StringVar(&f.filter.Resource, "resource", "", "only resources that match this `pattern`, and their descendants, with the registrations, leases and freezes of their ancestors")
	flags.StringVar(&f.outcome, "outcome", "", "only this `outcome`: approved, denied, pending or accepted")
	flags.BoolVar(&f.filter.BreakGlass, "break-glass", false, "only break-glass requests, and the entries that cite one")
}

// wrapRun warns of a filter, such as one with a final slash or space, that only a name of rules version 1 can match.
func (f *filterFlags) wrapRun(run func(command *cobra.Command, reader *audit.Reader) error) func(*cobra.Command, []string) error {
	return f.bulkAuditFlags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
		for name, err := range map[string]error{
			"principal": certificate.ValidateCanonicalName("principal", f.filter.Principal),
			"action":    certificate.ValidateCanonicalAction(f.filter.Action),
			"resource":  certificate.ValidateCanonicalResource(f.filter.Resource),
		} {
			if err != nil && command.Flags().Changed(name) {
				printAuditWarning(command, fmt.Errorf("--%s matches nothing that was logged under rules version 2 or later: %w", name, err))
			}
		}
		return run(command, reader)
	})
}

func (f *filterFlags) buildFilter() (logrecord.Filter, error) {
	filter := f.filter
	filter.Range = f.selection
	for outcome := certificate.OutcomeApproved; outcome <= certificate.OutcomeAccepted; outcome++ {
		if outcome.String() == f.outcome {
			filter.Outcome = outcome
		}
	}
	if f.outcome != "" && filter.Outcome == 0 {
		return filter, newUsageError("--outcome %q is not approved, denied, pending or accepted", f.outcome)
	}
	if err := filter.Validate(); err != nil {
		return filter, &exitError{exitUsage, err}
	}
	return filter, nil
}

// maxListedChangesSize bounds the changes in a row of a table.
const maxListedChangesSize = 200

// listingFlags are the flags of a command that lists matches.
type listingFlags struct {
	filterFlags
	limit int
}

func (f *listingFlags) addTo(command *cobra.Command, defaultLimit int) {
	f.filterFlags.addTo(command)
	command.Flags().IntVar(&f.limit, "limit", defaultLimit, "stop after this many matches; 0 for no limit")
}

// printListing prints the matches that list yields, as JSON lines or as a table.
// It prints the table in pages, since alignment needs a whole page in memory.
func printListing[T any](command *cobra.Command, flags *listingFlags,
	list func(context.Context, logrecord.Filter, func(T) bool) (audit.Coverage, error), header []any, formatRow func(T, *logrecord.Filter) []any,
) error {
	const pageSize = 1000
	filter, err := flags.buildFilter()
	if err != nil {
		return err
	}
	rows, matchCount := newTable(command.OutOrStdout()), 0
	var printErr error
	coverage, err := list(command.Context(), filter, func(match T) bool {
		if matchCount++; flags.limit > 0 && matchCount > flags.limit {
			return false
		}
		if isJSON(command) {
			printErr = printJSON(command, match)
			return printErr == nil
		}
		if matchCount%pageSize == 1 {
			rows.flush()
			rows.addRow(header...)
		}
		rows.addRow(formatRow(match, &filter)...)
		return true
	})
	rows.flush()
	if flags.limit > 0 && matchCount > flags.limit {
		fmt.Fprintf(command.ErrOrStderr(), "There are more than %d matches; --limit 0 shows all.\n", flags.limit)
	} else if matchCount == 0 && err == nil {
		fmt.Fprintln(command.ErrOrStderr(), "No entry matches.")
	}
	if err == nil {
		printCoverage(command, coverage)
	}
	return errors.Join(err, printErr)
}

func newAuditSearchCommand() *cobra.Command {
	var flags listingFlags
	command := &cobra.Command{
		Use:   "search",
		Short: "Find entries by time, principal, resource and outcome",
		Long: `List the matching entries, oldest first. Every entry in the range is downloaded and
verified, so no member can hide a match; narrow a large log with --since and
--until. With --json, each entry is one line.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			var diffs strings.Builder
			isListed := map[uint64]bool{}
			err := printListing(command, &flags, reader.Search, recordColumns, func(record logrecord.Record, filter *logrecord.Filter) []any {
				// A decision repeats the changes of its pending entry.
				if record.Diff != nil && (record.Kind == certificate.EntryRequest || !isListed[record.Decision.RelatedIndex]) {
					fmt.Fprintf(&diffs, "\nEntry %d\n%s", record.Index, record.Text)
					isListed[record.Index] = true
				}
				return formatRecordRow(&record, filter)
			})
			fmt.Fprint(command.OutOrStdout(), diffs.String())
			return err
		}),
	}
	flags.addTo(command, 1000)
	return command
}

var recordColumns = []any{"INDEX", "TIME", "PRINCIPAL", "ACTION", "RESOURCE", "OUTCOME", "REASON", "SUBJECT"}

func formatRecordRow(record *logrecord.Record, filter *logrecord.Filter) []any {
	if !record.Kind.HasRequest() {
		return []any{record.Index, formatTime(record.BlockTime), "-", "(" + record.Kind.String() + ")", "-", "-", "-", filter.FormatInitialState(record, maxListedChangesSize)}
	}
	request := record.Request
	action, resource := "("+request.Kind.String()+")", filter.FormatResources(describe.NewSubject(request, nil))
	if request.Kind == certificate.RequestAction {
		action = request.Action
	} else if record.Verdict != "" {
		action = "(review: " + record.Verdict + ")"
	} else if request.Report != nil {
		action = "(result: " + request.Report.Describe() + ")"
	}
	if record.Subject != nil {
		resource = filter.FormatResources(record.Subject)
	}
	return []any{record.Index, formatTime(record.BlockTime), request.Principal, action, cmp.Or(resource, "-"),
		record.Decision.Outcome, record.Decision.Reason, describeReferences(record, filter)}
}

// describeReferences shows the request that a record cites, and the changes that either proposes.
func describeReferences(record *logrecord.Record, filter *logrecord.Filter) string {
	text := filter.FormatChanges(record.ListChanges(), record.ProposesDeniedChanges(), maxListedChangesSize)
	if target := record.Request.Target; record.Request.Kind.HasTarget() {
		if record.Subject != nil {
			text = cmp.Or(record.Subject.Action, text)
		}
		return strings.TrimSuffix(fmt.Sprintf("%s %s: %s", target.Principal, target.ID, text), ": ")
	}
	return text
}
