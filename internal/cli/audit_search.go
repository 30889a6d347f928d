package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
)

// filterFlags select entries by range and content.
type filterFlags struct {
	bulkAuditFlags
	filter  audit.Filter
	outcome string
}

func (f *filterFlags) addTo(command *cobra.Command) {
	f.bulkAuditFlags.addTo(command)
	flags := command.Flags()
	flags.StringVar(&f.filter.Principal, "principal", "", "only entries in which this `principal` takes part, or that change it")
	flags.StringVar(&f.filter.Action, "action", "", "only actions that match this `pattern`, such as 'floodgate.*'")
	flags.StringVar(&f.filter.Resource, "resource", "", "only resources that match this `pattern`, and their descendants")
	flags.StringVar(&f.outcome, "outcome", "", "only this `outcome`: approved, denied, pending or accepted")
	flags.BoolVar(&f.filter.BreakGlass, "break-glass", false, "only break-glass requests")
}

func (f *filterFlags) buildFilter() (audit.Filter, error) {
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

func newAuditSearchCommand() *cobra.Command {
	var flags filterFlags
	var limit int
	command := &cobra.Command{
		Use:   "search",
		Short: "Find entries by time, principal, resource and outcome",
		Long: `List the matching entries, oldest first. Every entry in the range is downloaded and
verified, so no member can hide a match; narrow a large log with --since and
--until. With --json, each entry is one line.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			filter, err := flags.buildFilter()
			if err != nil {
				return err
			}
			rows, matchCount := newTable(command.OutOrStdout()), 0
			var diffs strings.Builder
			isListed := map[uint64]bool{}
			var printErr error
			err = reader.Search(command.Context(), filter, func(record audit.Record) bool {
				if matchCount++; limit > 0 && matchCount > limit {
					return false
				}
				if isJSON(command) {
					printErr = printJSON(command, record)
				} else {
					addRecordRow(rows, record, matchCount)
					// A decision repeats the changes of its pending entry.
					if record.Diff != nil && (record.Kind == certificate.EntryRequest || !isListed[record.Decision.RelatedIndex]) {
						fmt.Fprintf(&diffs, "\nEntry %d\n%s", record.Index, record.Text)
						isListed[record.Index] = true
					}
				}
				return printErr == nil
			})
			rows.flush()
			fmt.Fprint(command.OutOrStdout(), diffs.String())
			if limit > 0 && matchCount > limit {
				fmt.Fprintf(command.ErrOrStderr(), "There are more than %d matches; --limit 0 shows all.\n", limit)
			} else if matchCount == 0 && err == nil {
				fmt.Fprintln(command.ErrOrStderr(), "No entry matches.")
			}
			return errors.Join(err, printErr)
		}),
	}
	flags.addTo(command)
	command.Flags().IntVar(&limit, "limit", 1000, "stop after this many matches; 0 for no limit")
	return command
}

// addRecordRow adds the ordinal-th row, counting from 1. It prints the table in
// pages, since alignment needs a whole page in memory.
func addRecordRow(rows table, record audit.Record, ordinal int) {
	const pageSize = 1000
	if ordinal%pageSize == 1 {
		rows.flush()
		rows.addRow("INDEX", "TIME", "PRINCIPAL", "ACTION", "RESOURCE", "OUTCOME", "REASON", "SUBJECT")
	}
	if !record.Kind.HasRequest() {
		rows.addRow(record.Index, formatTime(record.BlockTime), "-", "("+record.Kind.String()+")", "-", "-", "-", "")
		return
	}
	request := record.Request
	action, resource := cmp.Or(request.Action, "("+request.Kind.String()+")"), request.Resource
	if record.Verdict != "" {
		action = "(review: " + record.Verdict + ")"
	}
	if record.Subject != nil {
		resource = record.Subject.Resource
	}
	rows.addRow(record.Index, formatTime(record.BlockTime), request.Principal, action, cmp.Or(resource, "-"),
		record.Decision.Outcome, record.Decision.Reason, describeReferences(&record))
}

// describeReferences shows the request that a record cites, and the changes that either proposes.
func describeReferences(record *audit.Record) string {
	const maxChangesSize = 200
	text := audit.FormatChanges(record.ListChanges(), maxChangesSize)
	if target := record.Request.Target; record.Request.Kind.HasTarget() {
		if record.Subject != nil {
			text = cmp.Or(record.Subject.Action, text)
		}
		return strings.TrimSuffix(fmt.Sprintf("%s %s: %s", target.Principal, target.ID, text), ": ")
	}
	return text
}
