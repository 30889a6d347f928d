//go:build unix

package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	exitSuccess = 0
	exitError   = 1
	exitDenied  = 3
	exitPending = 5

	memberCount    = 4
	leasedResource = "floodgate/north/0002"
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

func buildRelease(t *testing.T) (executable string) {
	source := extractArchive(t, "testdata/release-1-source.zip")
	executable = filepath.Join(source, "bulwark")
	build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", executable, "./cmd/bulwark")
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build the first release: %v\n%s", err, output)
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
	EntryCount          uint64 `json:"entry_count"`
	Rules               int    `json:"rules_version"`
	RulesNote           string `json:"rules_note"`
	Members             []struct {
		ProgramVersion string `json:"program_version"`
	}
	// output holds all that the command printed.
	output string
}

func (c commandLine) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c commandLine) runOffline(expectedExitCode int, arguments ...string) (result report) {
	c.t.Helper()
	output := counciltest.RunCommand(c.t, c.executable, expectedExitCode, append(arguments, "--json")...)
	if result.output = string(output); expectedExitCode != exitError {
		require.NoError(c.t, json.NewDecoder(bytes.NewReader(output)).Decode(&result))
	}
	return result
}

func (c commandLine) runAs(principal string, expectedExitCode int, arguments ...string) report {
	c.t.Helper()
	return c.runOffline(expectedExitCode, append(arguments,
		"--council", provision.GetCouncilPath(c.directory), "--key", provision.GetKeyPath(c.directory, principal), "--timeout", "1m")...)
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

// pendingIDs are the requests that writeCouncil leaves pending.
type pendingIDs struct {
	// Firmware has one of its two reviews.
	Firmware string
	// Creation registers a new resource. Overwrite would undo a newer change.
	Creation, Overwrite string
}

// writeCouncil has the first release create a council, use it and stop it.
func writeCouncil(released commandLine, basePort int) (pending pendingIDs) {
	t := released.t
	released.runOffline(exitSuccess, "init", "--dir", released.directory, "--members", strconv.Itoa(memberCount), "--base-port", strconv.Itoa(basePort))
	council := counciltest.Open(t, released.directory, released.executable)
	released.approveGovernance(released.proposeChange("set-snapshot-period", "200ms"), exitSuccess)
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "used.cert")
	released.runAs("device-0", exitSuccess, "redeem", released.getPath("used.cert"))
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "unused.cert")
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "retired.cert")
	released.runAs("eng-0001", exitSuccess, "request", "--action", "lease.acquire", "--resource", leasedResource)
	released.openGate("eng-0000", exitSuccess, "floodgate/north//0001 ", "ambiguous.cert")
	released.approveGovernance(released.proposeChange("put-resource", ambiguousResource), exitSuccess)

	memberDirectory := provision.GetMemberPath(released.directory, 1)
	counciltest.RunCommand(t, released.executable, exitSuccess, "member", "rotate", "--dir", memberDirectory)
	released.approveGovernance(released.proposeChange("put-members", filepath.Join(memberDirectory, provision.DescriptorFile)), exitSuccess)

	pending.Firmware = released.runAs("eng-0000", exitPending, "request", "--action", "firmware.push", "--resource", "rtu/north/0001").ID
	released.approveRequest("eng-0001", "eng-0000", pending.Firmware)
	pending.Creation = released.proposeChange("put-resource", "pump/north/0002")
	pending.Overwrite = released.proposeChange("put-resource", "pump/north/0003", "--attribute", "critical=false")
	released.approveGovernance(released.proposeChange("put-resource", "pump/north/0003", "--attribute", "critical=true"), exitSuccess)

	// The first release can halt if all members stop just after a membership change.
	waitUntil(t, "every member has stored a snapshot and the membership change", func() bool {
		for id := range certificate.MemberID(memberCount) {
			data := filepath.Join(provision.GetMemberPath(released.directory, id), "data")
			stored, err := certificate.LoadCouncil(filepath.Join(data, "council.json"))
			if _, statErr := os.Stat(filepath.Join(data, "snapshot")); err != nil || statErr != nil || len(stored.Transitions()) == 0 {
				return false
			}
		}
		return true
	})
	council.WaitUntilReady()
	council.Close()
	for id := range certificate.MemberID(memberCount) {
		require.NoError(t, os.Remove(filepath.Join(provision.GetMemberPath(released.directory, id), localcouncil.LogFile)))
	}
	return pending
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(counciltest.Timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
