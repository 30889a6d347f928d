package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/state"
)

// changeBuilder turns a command's arguments into changes.
type changeBuilder func(s *session, arguments []string) (certificate.ChangeSet, error)

// proposalFlags are the flags and the options of a command that proposes changes.
type proposalFlags struct {
	submitFlags
	changeChecks
	// omitsRevoked sets changeset.Current.OmitsRevoked.
	omitsRevoked bool
}

// newChangeCommand completes command, so that it proposes the changes that
// build returns.
func newChangeCommand(command *cobra.Command, build changeBuilder) *cobra.Command {
	return new(proposalFlags).completeCommand(command, build)
}

// newCheckedChangeCommand is newChangeCommand for a change of the policy or of a principal.
func newCheckedChangeCommand(command *cobra.Command, build changeBuilder) *cobra.Command {
	var flags proposalFlags
	flags.addProblemsFlag(command)
	return flags.completeCommand(command, build)
}

// completeResourceCommand is completeCommand for changes that may name resources.
func (f *proposalFlags) completeResourceCommand(command *cobra.Command, build changeBuilder) *cobra.Command {
	f.addProblemsFlag(command)
	f.addOverrideFlag(command)
	return f.completeCommand(command, build)
}

func (f *proposalFlags) completeCommand(command *cobra.Command, build changeBuilder) *cobra.Command {
	command.Long = strings.TrimSpace(command.Short+".\n\n"+command.Long) + decisionExitCodes
	command.RunE = f.wrapRun(func(s *session, arguments []string) error {
		changes, err := build(s, arguments)
		if err == nil {
			err = checkAttributeNames(changes)
		}
		if err != nil {
			return err
		}
		return f.proposeChanges(s, changes)
	})
	f.addTo(command)
	f.addReviewFlags(command)
	return command
}

func (f *proposalFlags) proposeChanges(s *session, changes certificate.ChangeSet) error {
	changes, isLogged, err := f.completeChanges(s, changes)
	if err != nil {
		return err
	}
	if len(changes) == 0 {
		return f.printUnchanged(s.command)
	}
	requests, err := certificate.NewGovernanceRequests(changes, f.justification)
	if err == nil {
		err = state.CheckChangeSetCost(changes)
	}
	if err != nil {
		return err
	}
	uploads, request := requests[:len(requests)-1], requests[len(requests)-1]
	if f.isDryRun {
		request.ID = f.id
		return f.previewChanges(s, changes, request)
	}
	if !isLogged { // a retry gets the logged answer
		if err := f.checkProposal(s, changes); err != nil {
			return err
		}
	}
	if f.id == (certificate.RequestID{}) && len(uploads) > 0 {
		f.id, err = s.newRequestID()
		if err != nil {
			return err
		}
	}
	if err := s.uploadParts(f.id, uploads); err != nil {
		return err
	}
	f.changes = changes
	return f.submitRequest(s, request)
}

// printUnchanged reports that nothing is proposed. A proposal that changed nothing would
// still need reviewers, and its acceptance would make the pending changes of its subjects stale.
func (f *proposalFlags) printUnchanged(command *cobra.Command) error {
	return printResult(command, struct {
		IsDryRun bool   `json:"dry_run,omitzero"`
		Outcome  string `json:"outcome"`
	}{f.isDryRun, "unchanged"}, func(output io.Writer) {
		fmt.Fprintln(output, "UNCHANGED: nothing would change, so nothing was proposed or logged.")
	})
}

func checkAttributeNames(changes certificate.ChangeSet) error {
	for _, change := range changes {
		for name := range change.Attributes.All() {
			if err := policy.CheckAttributeName(change.Kind, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// previewChanges prints changes, evaluates them if they fit one request, and exits 1 if they would
// make the policy and the registry disagree. If the ID of request is logged, it reports that decision.
func (f *proposalFlags) previewChanges(s *session, changes certificate.ChangeSet, request *certificate.Request) error {
	ctx, cancel := s.newContext()
	logged, err := s.client.CheckRequestID(ctx, s.signer, *request)
	cancel()
	if err != nil {
		return s.explainError(err)
	} else if logged != nil {
		report := newRetryReport(logged)
		report.Changes = changes
		report.addErrorNote(s.addChanges(report))
		return report.printWithExitCode(s.command)
	}
	if len(request.Parts) > 0 { // the changes alone may fit the one request of a dry run
		changesAlone, err := certificate.NewGovernanceRequests(removePrevious(changes), request.Justification)
		if err != nil {
			return err
		}
		request.Payload, request.Parts = changesAlone[len(changesAlone)-1].Payload, changesAlone[len(changesAlone)-1].Parts
	}
	var report *decisionReport
	entry := &certificate.Entry{}
	if len(request.Parts) == 0 {
		if report, err = s.runDryRun(request); err != nil {
			return err
		}
		entry.Decision.Requirements = report.entry.Decision.Requirements // the marks depend on them
	}
	diff := s.newChangeSetReader().Describe(entry, changes, true)
	if report != nil {
		report.Changes, report.Diff = changes, diff
		if report.Outcome == certificate.OutcomeDenied {
			return report.printWithExitCode(s.command)
		}
	}
	if diff.ReadErr != nil {
		return s.explainError(diff.ReadErr)
	}
	problems, err := f.listDryRunProblems(s, changes, diff.Overrides)
	if err != nil {
		return err
	}
	exitCode := exitUnknown
	if report == nil {
		err = printResult(s.command, struct {
			IsDryRun    bool   `json:"dry_run"`
			Outcome     string `json:"outcome"`
			ChangeCount int    `json:"change_count"`
			*changeset.Diff
			Problems []string `json:"problems,omitzero"`
		}{true, "unknown", len(changes), diff, problems}, func(output io.Writer) {
			fmt.Fprintf(output, "DRY RUN, outcome UNKNOWN: %d changes are well formed. They are too large for a member to evaluate before they are uploaded.\n%s", len(changes), diff.Text)
			printProblems(output, problems)
		})
	} else {
		exitCode, report.Problems = report.getExitCode(), problems
		err = printResult(s.command, report, func(output io.Writer) {
			report.print(output)
			printProblems(output, problems)
		})
	}
	if len(problems) > 0 {
		exitCode = exitFailure
	}
	return cmp.Or(err, exitWithCode(exitCode))
}

// newRequestID returns an ID with the council's time, even if the local clock is wrong.
func (s *session) newRequestID() (certificate.RequestID, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	err := s.client.CheckClock(ctx)
	return s.client.NewRequestID(), s.explainError(err)
}

// uploadParts signs one part at a time. ssh-agent confirms one signature at a time, so concurrent ones would time out in its queue.
func (s *session) uploadParts(requestID certificate.RequestID, uploads []*certificate.Request) error {
	if key, err := certificate.GetSignerKey(s.signer); err == nil && key.NeedsAssertion() && len(uploads) > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "This proposal needs %d touches of the key, all within %d minutes of its ID. If that is too many, split it.\n",
			len(uploads)+1, int(certificate.RequestWindow.Minutes()))
	}
	group, groupCtx := errgroup.WithContext(s.command.Context())
	group.SetLimit(changeset.PartConcurrency)
	for i, upload := range uploads {
		if groupCtx.Err() != nil && s.command.Context().Err() == nil { // a part has failed, so no further signature is of use
			break
		}
		describeFailure := func(err error) error {
			return fmt.Errorf("this command did not submit the proposal: upload part %d of %d: %w", i+1, len(uploads), err)
		}
		upload.ID = changeset.DeriveUploadID(requestID, i)
		signed, err := s.client.Sign(s.signer, *upload)
		if err != nil {
			group.Go(func() error { return describeFailure(err) })
			break
		}
		group.Go(func() error {
			ctx, cancel := s.newContext()
			defer cancel()
			result, err := s.client.SubmitSigned(ctx, signed)
			if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
				unknown.ID = certificate.RequestID{} // the outcome of a part is not that of the proposal
			}
			if err != nil {
				return describeFailure(err)
			}
			if decision := result.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
				return &exitError{exitDenied, fmt.Errorf("upload of part %d of %d was denied: %s", i+1, len(uploads), decision.Reason.Description())}
			}
			return nil
		})
	}
	return s.explainRequestError(group.Wait(), s.signer.Principal(), requestID)
}

func (s *session) newChangeSetReader() changeset.Reader {
	return changeset.Reader{Client: s.client, Signer: s.signer, NewContext: s.newContext}
}

// addChanges adds to report the changes of its request, if that is a governance request.
func (s *session) addChanges(report *decisionReport) (err error) {
	if report.Kind != certificate.RequestGovernance {
		return nil
	}
	reader := s.newChangeSetReader()
	if report.Changes == nil {
		report.Changes, err = reader.FetchChanges(report.Request)
		if err != nil {
			return fmt.Errorf("cannot show the proposed changes: %w", s.explainError(err))
		}
	}
	report.Diff = reader.Describe(report.entry, report.Changes, report.Outcome == certificate.OutcomePending)
	return nil
}
