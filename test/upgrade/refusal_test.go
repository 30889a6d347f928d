//go:build unix

package upgrade

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRefusalOfAReleasedProgramIsFinal(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	released := commandLine{t, buildRelease(t, 4), council.Directory}
	keyPath := provision.GetKeyPath(council.Directory, "ada")
	counciltest.RunCommand(t, released.executable, exitSuccess, "keygen", "--no-passphrase", "--out", keyPath, "ada")
	proposalID := released.proposeChange("put-principal", "ada", "--role", "engineer", "--public-key", keyPath+".pub")
	request := func(expectedExitCode int, arguments ...string) report {
		t.Helper()
		return released.runAs("ada", expectedExitCode, append([]string{"request", "--as", "ada", "--action", "pump.start", "--resource", "pump/east/0001"}, arguments...)...)
	}

	refusedID := certificate.NewRequestID(time.Now()).String()
	if refusal := request(exitError, "--id", refusedID); !strings.Contains(refusal.output, "unknown principal") {
		t.Errorf("the refusal does not name the unknown principal:\n%s", refusal.output)
	}
	released.approveRequest("admin-1", "admin-0", proposalID)
	// This is what a member that has kept the request would submit.
	if refusal := request(exitError, "--id", refusedID); !strings.Contains(refusal.output, "with a new ID") {
		t.Errorf("the refusal does not ask for a new ID:\n%s", refusal.output)
	}
	request(exitSuccess)
}

// A released program corrects its clock only after the reason EXPIRED, and reports that reason as final.
func TestReleasedProgramReportsNoRefusalOfAFutureID(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	released := commandLine{t, buildRelease(t, 4), council.Directory}
	futureID := certificate.NewRequestID(time.Now().Add(2 * certificate.RequestWindow)).String()
	arguments := released.addSessionFlags("eng-0000", "request", "--id", futureID, "--action", "pump.start", "--resource", "pump/east/0001")
	command := exec.CommandContext(counciltest.NewContext(t), released.executable, arguments...)
	output, _ := command.CombinedOutput()
	var err error
	if exitCode := command.ProcessState.ExitCode(); exitCode != exitUnknown {
		err = fmt.Errorf("the exit code is %d, expected %d: %s", exitCode, exitUnknown, output)
	}
	require.ExpectFailure(t, "refused (expired)", err)
}
