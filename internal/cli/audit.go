package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// councilUpdateTimeout applies to each membership if --membership is set. It is short because
// that flag is for a council with too few survivors to confirm its membership.
const councilUpdateTimeout = 3 * time.Second

func newAuditCommand() *cobra.Command {
	return newParentCommand("audit", "Mirror, verify, search and export the log",
		newAuditProveCommand(), newAuditVerifyCommand(), newAuditCheckCommand(), newAuditMonitorCommand(),
		newAuditMirrorCommand(), newAuditReplayCommand(), newAuditJoinCommand(), newAuditSearchCommand(), newAuditReportCommand(), newAuditExportCommand(), newAuditKeysCommand())
}

// newAuditReader completes config with a connection. signer is nil for public reads.
func (f *councilFlags) newAuditReader(command *cobra.Command, councilClient *client.Client, signer client.Signer, config audit.Config) *audit.Reader {
	config.Council = councilClient.Council
	config.UpdateCouncil = func(ctx context.Context) error { return f.confirmMembership(ctx, councilClient, config.Timeout) }
	config.FetchLatestHeader = councilClient.GetLatestHeader
	config.Connect = func(id certificate.MemberID) (*http.Client, string, error) {
		return councilClient.HTTPClient(signer, id)
	}
	config.OnWarning = func(err error) { printAuditWarning(command, err) }
	reader := audit.NewReader(config)
	// A stale council file would accept its retired keys. A preferred member has just answered, usually under a confirmation.
	if config.Preferred == nil || councilClient.GetConfirmation().MembershipHash != councilClient.Council().Membership().Hash() {
		reader.UpdateCouncil(command.Context())
	}
	return reader
}

// confirmMembership follows the membership changes, with timeout for each. It fails unless the members confirm
// the latest or --membership names it: the last survivor of a council sends the same bytes as a holder of its retired keys.
func (f *councilFlags) confirmMembership(ctx context.Context, councilClient *client.Client, timeout time.Duration) error {
	timeout = max(timeout, councilUpdateTimeout)
	if councilClient.Council().Membership().Hash() == f.membershipHash {
		timeout = councilUpdateTimeout
	}
	updateCtx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, timeout) })
	defer cancel()
	council, err := councilClient.UpdateCouncil(updateCtx)
	_, isNamedKnown := council.FindMembership(f.membershipHash)
	switch {
	case council.Membership().Hash() == f.membershipHash:
		return nil // the client still refuses the reads if any member has shown a successor
	case f.hasMembershipHash() && (err != nil || !isNamedKnown):
		return f.checkMembershipHash(council)
	case errors.Is(err, client.ErrUnknownOutcome):
		return fmt.Errorf("%w: too few members confirm that membership %d is the latest (%w); to audit a halted council, get the hash of its last membership from the administrators, and pass it as --membership",
			audit.ErrNoSource, council.Membership().Sequence(), err)
	}
	return err
}

func explainAuditError(err error) error {
	switch {
	case errors.Is(err, audit.ErrNoSource), errors.Is(err, audit.ErrDeleted):
		return &exitError{exitUnknown, err}
	case errors.Is(err, audit.ErrPermission):
		return fmt.Errorf("%w\nreading entries in bulk needs the role %s; check --key and --as", err, certificate.RoleAuditor)
	}
	return err
}

func printAuditWarning(command *cobra.Command, err error) {
	fmt.Fprintf(command.ErrOrStderr(), "warning: %s\n", codec.EscapeText(err.Error()))
}

// waitForNextPass reports outage, if not nil, and sleeps. It returns false if
// the command was interrupted.
func waitForNextPass(command *cobra.Command, outage error, interval time.Duration) bool {
	if outage != nil {
		printAuditWarning(command, outage)
	}
	return wait.Sleep(command.Context(), interval) == nil
}

// ignoreInterrupt lets a signal end a command that runs until it gets one.
func ignoreInterrupt(command *cobra.Command, err error) error {
	if cause := context.Cause(command.Context()); cause != nil && (errors.Is(err, cause) || errors.Is(err, context.Canceled)) {
		return nil
	}
	return err
}
