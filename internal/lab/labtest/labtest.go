// Package labtest runs the lab from a test binary.
package labtest

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/cli"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Main is a TestMain that lets the test binary be a child process of the lab.
func Main(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == auditor.Command {
		os.Exit(cli.Run(os.Args[2:]))
	}
	runChild := map[string]func(context.Context, io.Reader, io.Writer) error{
		harness.AgentCommand: harness.RunAgent, lab.FloodCommand: lab.RunFlood,
	}[strings.Join(os.Args[1:], " ")]
	if runChild == nil {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := runChild(ctx, os.Stdin, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// RunWithoutViolation runs the lab, and prints the members' logs if the test fails.
func RunWithoutViolation(t *testing.T, options lab.Options) *lab.Summary {
	t.Helper()
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("members' logs:\n" + CondenseLogs(options.Directory))
		}
	})
	summary, err := lab.Run(t.Context(), options)
	require.NoError(t, err)
	if len(summary.Violations) > 0 {
		t.Fatalf("violations: %q", summary.Violations)
	}
	return summary
}
