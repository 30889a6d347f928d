//go:build unix

package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	exitSuccess = 0
	exitError   = 1
	exitDenied  = 3
	exitUnknown = 4
	exitPending = 5

	memberCount           = 4
	firstUnit, secondUnit = "rtu/east/0001", "rtu/east/0002"
	thirdUnit             = "rtu/east/0003"
	leasedResource        = "floodgate/north/0002"
	// ambiguousResource can be registered only under rules version 1.
	ambiguousResource = "pump/north/0001 "
)

func extractArchive(t *testing.T, path string) (directory string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	// A key file must be private.
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Chmod(path, 0o700)
	}))
	return directory
}

// A release is numbered as the rules version at which its councils start.
type release certificate.RulesVersion

func (r release) String() string { return fmt.Sprintf("release-%d", r) }

// runForEachRelease runs test in parallel subtests.
func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, source := range []release{1, 2, 3, 4, 5} {
		t.Run(source.String(), func(t *testing.T) {
			t.Parallel()
			test(t, source)
		})
	}
}

// buildMutexes is indexed by release.
var buildMutexes [certificate.LatestRules]sync.Mutex

// buildRelease builds each release once for all tests, beside the current program.
func buildRelease(t *testing.T, built release) (executable string) {
	buildMutexes[built].Lock()
	defer buildMutexes[built].Unlock()
	executable = filepath.Join(filepath.Dir(counciltest.BuildBinary(t)), built.String(), "bulwark")
	if _, err := os.Stat(executable); err == nil {
		return executable
	}
	source := extractArchive(t, fmt.Sprintf("testdata/%s-source.zip", built))
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", executable, "./cmd/bulwark")
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", built, err, output)
	}
	return executable
}

// commandLine runs one release's program against the council in a directory.
type commandLine struct {
	t                     *testing.T
	executable, directory string
}

// report holds the keys of the commands' JSON output that the tests read.
type report struct {
	ID, Outcome, Reason string
	Index               uint64
	EntryCount          uint64 `json:"entry_count"`
	Rules               int    `json:"rules_version"`
	RulesNote           string `json:"rules_note"`
	Members             []memberReport
	// output holds all that the command printed.
	output string
}

type memberReport struct {
	ProgramVersion string `json:"program_version"`
}

func (c commandLine) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c commandLine) runOffline(expectedExitCode int, arguments ...string) (result report) {
	c.t.Helper()
	output := counciltest.RunCommand(c.t, c.executable, expectedExitCode, append(arguments, "--json")...)
	result.output = string(output)
	if expectedExitCode != exitError {
		require.NoError(c.t, json.NewDecoder(bytes.NewReader(output)).Decode(&result))
	}
	return result
}

func (c commandLine) runAs(principal string, expectedExitCode int, arguments ...string) report {
	c.t.Helper()
	return c.runOffline(expectedExitCode, c.addSessionFlags(principal, arguments...)...)
}

func (c commandLine) addSessionFlags(principal string, arguments ...string) []string {
	return append(arguments, "--council", provision.GetCouncilPath(c.directory), "--key", provision.GetKeyPath(c.directory, principal), "--timeout", "1m")
}

// requestFleet requests action on resources as eng-0000.
func (c commandLine) requestFleet(expectedExitCode int, action, certificateName string, resources ...string) report {
	c.t.Helper()
	listPath := c.getPath("fleet.txt")
	require.NoError(c.t, os.WriteFile(listPath, []byte(strings.Join(resources, "\n")), 0o600))
	return c.runAs("eng-0000", expectedExitCode, "request", "--action", action, "--resources-file", listPath, "--out", c.getPath(certificateName))
}

func (c commandLine) requireReason(actual report, expected certificate.Reason) {
	c.t.Helper()
	if actual.Reason != expected.String() {
		c.t.Fatalf("the reason is %q, expected %s:\n%s", actual.Reason, expected, actual.output)
	}
}

func (c commandLine) openGate(principal string, expectedExitCode int, resource, certificateName string) report {
	c.t.Helper()
	return c.runAs(principal, expectedExitCode, "request", "--action", "floodgate.open", "--resource", resource, "--context", "percent=20", "--out", c.getPath(certificateName))
}

func (c commandLine) approveRequest(reviewer, requester, id string) {
	c.t.Helper()
	c.runAs(reviewer, exitSuccess, "review", "--principal", requester, "--id", id, "--approve", "--yes")
}

func (c commandLine) proposeChange(arguments ...string) (id string) {
	c.t.Helper()
	return c.runAs("admin-0", exitPending, append([]string{"governance"}, arguments...)...).ID
}

func (c commandLine) approveGovernance(id string, expectedExitCode int) report {
	c.t.Helper()
	c.approveRequest("admin-1", "admin-0", id)
	return c.runAs("admin-0", expectedExitCode, "get", "--id", id)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(counciltest.Timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
