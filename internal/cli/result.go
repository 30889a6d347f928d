package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/supervisor"
)

func newResultCommand() *cobra.Command {
	var flags submitFlags
	var resource string
	var report certificate.ResultReport
	command := &cobra.Command{
		Use:   "result --redemption INDEX --exit-code CODE CERTIFICATE",
		Short: "Report how the action of your redemption ended",
		Long: `Report the result of a redemption that this principal has made with "redeem
--result-follows", or one that "exec" could not report. It is accepted once, within
24 hours. Any exit code but 0 is a failure, after which a permit with @attempts
allows another redemption. Report nothing if the outcome is unknown.` + decisionExitCodes,
		Args: cobra.ExactArgs(1),
		RunE: flags.wrapApprovalCall(func(ctx context.Context, s *session, approval *certificate.Certificate) (*client.Result, error) {
			entry, err := certificate.ParseEntry(approval.Entry)
			if err != nil {
				return nil, err
			}
			if !entry.IsApproval() {
				return nil, fmt.Errorf("entry %d is not an approval; pass the certificate that was redeemed", approval.Index)
			}
			report.HasSucceeded = report.ExitCode == 0
			return s.client.ReportResult(ctx, s.signer, entry.Request, resource, report)
		}),
	}
	flags.addTo(command)
	command.Flags().Uint64Var(&report.RedemptionIndex, "redemption", 0, "the log `index` of the redemption")
	command.Flags().Int32Var(&report.ExitCode, "exit-code", 0, "the exit `code` of the action")
	command.Flags().StringVar(&resource, "resource", "", "the redeemed `resource`; required for a fleet approval")
	requireFlags(command, "redemption", "exit-code")
	return command
}

// reportResult logs the result of an action that has ended with actionErr, which alone decides the exit code. It has a
// client of its own, so that no connection is open while the action runs. A further signal ends the report.
func (f *execFlags) reportResult(s *session, approval *enforce.Approval, actionErr error, orphanIDs []int) {
	if !approval.AwaitsResult() {
		return
	}
	result := enforce.Result{HasSucceeded: actionErr == nil}
	if exit, ok := errors.AsType[*exitError](actionErr); ok {
		result.ExitCode = exit.code
	} else if actionErr != nil {
		result.ExitCode = exitFailure
	}
	if len(orphanIDs) > 0 { // a failure would allow a further attempt beside them
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: no result is logged, because the command's processes %d still run.\n"+
			"Once they have ended, run `bulwark result --redemption %d --exit-code CODE` with the certificate and, for a fleet, --resource.\n", orphanIDs, approval.RedemptionIndex)
		return
	}
	ctx, cancel := s.newReportContext(f.timeout)
	defer cancel()
	reporter := client.New(s.client.Council(), client.Options{
		Site: f.getSite(), Logger: newCommandLogger(s.command), Confirmation: s.client.GetConfirmation(), MaxPinAge: f.maxPinAge,
	})
	defer reporter.Close()
	attemptsLeft, err := enforce.New(reporter, s.signer, f.councilPath).ReportResult(ctx, approval, result)
	if err != nil {
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: %s\nTo report it, run `bulwark result --redemption %d --exit-code %d` with the certificate and, for a fleet, --resource.\n",
			codec.EscapeLines(err.Error()), approval.RedemptionIndex, result.ExitCode)
	} else if attemptsLeft > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "bulwark: the failure is logged; attempts left for this resource: %d\n", attemptsLeft)
	}
}

// newReportContext returns a context that outlasts the first signal to this process, whenever that comes.
// A further one ends it, and any signature in progress.
func (s *session) newReportContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	signals, hadSignal := make(chan os.Signal, 2), s.command.Context().Err() != nil
	signal.Notify(signals, supervisor.ListHandledSignals()...)
	ctx, cancel := s.timedKey.newContext(context.WithoutCancel(s.command.Context()), timeout)
	go func() {
		defer s.key.InterruptSignatures()
		defer cancel()
		for ; ; hadSignal = true {
			select {
			case <-signals:
				if hadSignal {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, func() { cancel(); signal.Stop(signals) }
}

// reportAbandonedRedemption waits briefly until guard has logged the failure of a redemption that redeemErr has abandoned.
func (s *session) reportAbandonedRedemption(guard *enforce.Guard, redeemErr error) {
	abandoned, isAbandoned := errors.AsType[*enforce.AbandonedRedemptionError](redeemErr)
	if !isAbandoned {
		return
	}
	ctx, cancel := s.newReportContext(min(s.flags.timeout, hintTimeout))
	defer cancel()
	if guard.FlushResults(ctx) != nil {
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: the command did not run, but the redemption %s may use the approval.\n"+
			"If `bulwark get --id %[1]s` shows it at INDEX, run `bulwark result --redemption INDEX --exit-code %d` with the certificate and, for a fleet, --resource.\n",
			abandoned.ID, enforce.NotStartedExitCode)
	}
}
