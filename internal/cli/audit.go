package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// councilUpdateTimeout applies to each membership. It is short because a council with fewer than
// f + 1 survivors cannot confirm its membership, and must still be auditable.
const councilUpdateTimeout = 3 * time.Second

func newAuditCommand() *cobra.Command {
	return newParentCommand("audit", "Mirror, verify, search and export the log",
		newAuditProveCommand(), newAuditVerifyCommand(), newAuditCheckCommand(), newAuditMonitorCommand(),
		newAuditMirrorCommand(), newAuditReplayCommand(), newAuditSearchCommand(), newAuditReportCommand(), newAuditExportCommand(), newAuditKeysCommand())
}

// newAuditReader completes config with a connection. signer is nil for public reads.
func newAuditReader(command *cobra.Command, councilClient *client.Client, signer client.Signer, config audit.Config) *audit.Reader {
	config.Council = councilClient.Council
	var warnOnce sync.Once
	config.UpdateCouncil = func(ctx context.Context) {
		updateCtx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, councilUpdateTimeout) })
		defer cancel()
		// The client refuses the reads if any member has shown that the membership is retired.
		if council, err := councilClient.UpdateCouncil(updateCtx); err != nil && ctx.Err() == nil {
			warnOnce.Do(func() {
				printAuditWarning(command, fmt.Errorf("too few members confirm that membership %d is the latest; the result holds only if council.json is current", council.Membership().Sequence()))
			})
		}
	}
	config.Connect = func(id certificate.MemberID) (*http.Client, string, error) {
		return councilClient.HTTPClient(signer, id)
	}
	config.OnWarning = func(err error) { printAuditWarning(command, err) }
	// A stale council file would accept its retired keys. A preferred member has
	// already answered, with the transitions that it knows.
	if config.Preferred == nil {
		config.UpdateCouncil(command.Context())
	}
	return audit.NewReader(config)
}

func explainAuditError(err error) error {
	switch {
	case errors.Is(err, audit.ErrNoSource):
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
