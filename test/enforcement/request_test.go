package enforcement

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (c *council) newPumpRequestCommand(resource string, arguments ...string) *exec.Cmd {
	return c.newCommand("eng-0000", "request", append([]string{"--timeout", "1m", "--action", "pump.start", "--resource", resource}, arguments...)...)
}

func TestCertificateOnStandardOutputIsNotMixedWithReport(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	for _, outputPath := range []string{"/dev/stdout", "-"} {
		var report strings.Builder
		file := require.Value(os.Create(filepath.Join(t.TempDir(), "approval.cert")))
		command := c.newPumpRequestCommand("pump/east/0001", "--out", outputPath)
		command.Dir, command.Stdout, command.Stderr = t.TempDir(), file, &report
		require.NoError(t, command.Run())
		require.NoError(t, file.Close())
		require.NoError(t, c.newCommand("device-0", "redeem", "--timeout", "1m", file.Name()).Run())
		require.Equal(t, "standard error has the report", strings.Contains(report.String(), `"approved"`), true)

		id := c.client.NewRequestID().String()
		for _, command := range []*exec.Cmd{
			c.newPumpRequestCommand("pump/east/0001", "--id", id, "--out", outputPath),
			exec.CommandContext(t.Context(), counciltest.BuildBinary(t), "audit", "export", "--out", outputPath,
				"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0")),
			c.newCommand("eng-0000", "get", "--id", id, "--out", outputPath),
		} {
			if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "standard error goes to the same") {
				t.Errorf("%q with one pipe for both streams gave %v and %q, expected a refusal with exit code 1", command.Args, err, output)
			}
		}
	}
}

func TestDryRunWithLoggedIDPredictsTheRetry(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	id := c.submit("eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/east/0001"}, certificate.OutcomeApproved).ID
	for _, test := range []struct {
		id                 certificate.RequestID
		resource, expected string
		exitCode           int
	}{
		{id, "pump/east/0002", "already used for other content", 1},
		{id, "pump/east/0001", "already logged", 0},
		{c.client.NewRequestID(), "pump/east/0002", "Nothing was logged", 0},
		{certificate.NewRequestID(time.Now().Add(-time.Hour)), "pump/east/0002", "outside the time window", 1},
		{certificate.NewRequestID(time.Now().Add(time.Hour)), "pump/east/0002", "outside the time window", 1},
	} {
		command := c.newPumpRequestCommand(test.resource, "--dry-run", "--id", test.id.String())
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != test.exitCode || !strings.Contains(string(output), test.expected) {
			t.Errorf("%+v: got %v and %q", test, err, output)
		}
	}
}
