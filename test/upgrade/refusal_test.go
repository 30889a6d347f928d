//go:build unix

package upgrade

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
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
