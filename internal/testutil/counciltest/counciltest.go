// Package counciltest runs councils of real member processes in tests. A
// package that uses it needs:
//
//	func TestMain(m *testing.M) { counciltest.Main(m) }
package counciltest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Timeout bounds any wait for something that must happen. It is generous, so
// that tests pass on a busy machine.
const Timeout = 2 * time.Minute

const logTailSize = 2000

// buildDirectory holds the binary while Main runs.
var buildDirectory string

// Main runs the tests, and then removes the binary that they built.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "bulwark-test-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDirectory) }() // the result is already reported
	m.Run()
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain must call counciltest.Main")
	}
	path := filepath.Join(buildDirectory, "bulwark")
	if runtime.GOOS == "windows" {
		path += ".exe"
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/bulwark-council/bulwark/cmd/bulwark")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%v: %w\n%s", build, err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the bulwark binary, which it builds once. The
// test cache does not know about that build: use -count=1 after changing code
// that the test package does not import.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Council is a council of member processes that stop when the test ends.
type Council struct {
	*localcouncil.Council
	Directory string
	// Pinned is the trust root at genesis.
	Pinned *certificate.Council

	t testing.TB
}

// Start creates a council and waits until it is ready. By default it has four
// members and a temporary directory. A failed test logs the members' output.
func Start(t testing.TB, options provision.Options) *Council {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.MemberCount == 0 && options.Sites == nil {
		options.MemberCount = certificate.MinMemberCount
	}
	executable := BuildBinary(t)
	if _, err := provision.Init(options); err != nil {
		t.Fatal(err)
	}
	return Open(t, options.Directory, executable)
}

// Open is Start for an existing council. The program at executable runs the
// members ids, or all if none is given.
func Open(t testing.TB, directory, executable string, ids ...certificate.MemberID) *Council {
	t.Helper()
	council := Launch(t, localcouncil.Options{Directory: directory, Command: localcouncil.NewMemberCommand(executable)}, ids...)
	council.WaitUntilReady()
	return council
}

// Launch is Open with the caller's own command for a member. It does not wait until the members are ready.
func Launch(t testing.TB, options localcouncil.Options, ids ...certificate.MemberID) *Council {
	t.Helper()
	pinned, err := certificate.LoadCouncil(provision.GetCouncilPath(options.Directory))
	if err == nil && len(ids) == 0 {
		ids, err = provision.ListMembers(options.Directory)
	}
	require.NoError(t, err)
	council := &Council{localcouncil.New(options), options.Directory, pinned, t}
	t.Cleanup(func() {
		if council.Close(); t.Failed() {
			council.logOutput()
		}
	})
	require.NoError(t, council.StartMembers(ids...))
	return council
}

// RunCommand runs a program, and returns its standard output followed by its standard error.
func RunCommand(t testing.TB, executable string, expectedExitCode int, arguments ...string) []byte {
	t.Helper()
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(NewContext(t), executable, arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	if err := command.Run(); command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("bulwark %q: got %v, expected exit code %d\n%s%s", arguments, err, expectedExitCode, &output, &errorOutput)
	}
	return append(output.Bytes(), errorOutput.Bytes()...)
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntilReady fails the test unless all running members come to vote.
func (c *Council) WaitUntilReady() {
	c.t.Helper()
	if err := c.WaitReady(NewContext(c.t)); err != nil {
		c.t.Fatal(err)
	}
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func (c *Council) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.WaitUntil(c.t, Timeout, description, func() bool {
		if c.t.Failed() {
			c.t.Fatalf("stopped waiting until %s, because the test has failed", description)
		}
		return condition()
	})
}

// Restart starts stopped members and waits until all running members vote.
func (c *Council) Restart(ids ...certificate.MemberID) {
	c.t.Helper()
	if err := c.StartMembers(ids...); err != nil {
		c.t.Fatal(err)
	}
	c.WaitUntilReady()
}

// Connect returns a new client, and the signer of an example principal.
func (c *Council) Connect(principal string) (*client.Client, client.Signer) {
	c.t.Helper()
	councilClient, signer, err := provision.Connect(c.Directory, principal)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(councilClient.Close)
	return councilClient, signer
}

// FindLeader returns the member that says it leads.
func (c *Council) FindLeader() certificate.MemberID {
	c.t.Helper()
	leader, err := c.Council.FindLeader(NewContext(c.t))
	if err != nil {
		c.t.Fatal(err)
	}
	return leader.ID
}

func (c *Council) logOutput() {
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "members", "*", localcouncil.LogFile))
	for _, path := range paths[:min(len(paths), 8)] {
		output, _ := os.ReadFile(path)
		c.t.Logf("end of %s:\n%s", path, output[max(0, len(output)-logTailSize):])
	}
}
