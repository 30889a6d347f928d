package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitPending = 5
)

func TestMain(m *testing.M) { counciltest.Main(m) }

// faults holds the faults of one member, and is its file system and its interceptor.
type faults struct {
	disk.OS
	// stalledDirectory names the directory under data/ in which fsync blocks.
	stalledDirectory            atomic.Pointer[string]
	isIsolated, refusesBackfill atomic.Bool
}

type stallingFile struct {
	disk.File
	path   string
	faults *faults
}

func (f *faults) OpenFile(path string, flag int) (disk.File, error) {
	file, err := f.OS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return stallingFile{file, filepath.ToSlash(path), f}, nil
}

func (f stallingFile) Sync() error {
	for {
		if name := f.faults.stalledDirectory.Load(); name == nil || !strings.Contains(f.path, "/data/"+*name+"/") {
			return f.File.Sync()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (f *faults) Attach(member.Network)                                  {}
func (f *faults) FilterSubmitted(*state.Input) bool                      { return true }
func (f *faults) FilterOutgoing(certificate.MemberID, wire.Message) bool { return !f.isIsolated.Load() }
func (f *faults) FilterIncoming(certificate.MemberID, wire.Message) bool { return !f.isIsolated.Load() }

func (f *faults) wrapStream(stream net.Conn) net.Conn {
	if f.refusesBackfill.Load() {
		stream.Close()
	}
	return stream
}

// council is four members that run in the test's process.
type council struct {
	t         *testing.T
	directory string
	pinned    *certificate.Council
	layout    segment.Layout
	faults    [4]faults
	stoppers  [4]func()
}

func startCouncil(t *testing.T) *council { return startCouncilWithLayout(t, segment.DefaultLayout) }

func startCouncilWithLayout(t *testing.T, layout segment.Layout) *council {
	counciltest.BuildBinary(t)
	c := &council{t: t, directory: t.TempDir(), layout: layout}
	c.pinned = require.Value(provision.Init(provision.Options{Directory: c.directory, MemberCount: len(c.faults)}))
	c.startMembers(0, 1, 2, 3)
	t.Cleanup(func() { c.stopMembers(0, 1, 2, 3) })
	c.waitForOutput("so 1 more can stop", "status")
	return c
}

func (c *council) getMemberPath(id certificate.MemberID, names ...string) string {
	return filepath.Join(provision.GetMemberPath(c.directory, id), filepath.Join(names...))
}

func (c *council) startMembers(ids ...certificate.MemberID) {
	for _, id := range ids {
		ctx, cancel := context.WithCancel(context.Background())
		injected, exit := &c.faults[id], make(chan error, 1)
		go func() {
			exit <- member.Run(ctx, member.Options{
				Directory: c.getMemberPath(id), Logger: slog.New(slog.DiscardHandler), FS: injected, Interceptor: injected, WrapStream: injected.wrapStream,
				Ledger: ledger.Options{Store: logstore.Options{Layout: c.layout}},
			})
		}()
		c.stoppers[id] = sync.OnceFunc(func() {
			injected.stalledDirectory.Store(nil)
			cancel()
			if err := <-exit; err != nil {
				c.t.Errorf("member %d failed: %v", id, err)
			}
		})
	}
}

func (c *council) stopMembers(ids ...certificate.MemberID) {
	for _, id := range ids {
		c.stoppers[id]()
	}
}

func (c *council) runCommand(expectedExitCode int, arguments ...string) []byte {
	c.t.Helper()
	return counciltest.RunCommand(c.t, counciltest.BuildBinary(c.t), expectedExitCode, arguments...)
}

func (c *council) addSessionFlags(principal string, arguments []string) []string {
	return append(arguments, "--council", provision.GetCouncilPath(c.directory), "--key", provision.GetKeyPath(c.directory, principal))
}

func (c *council) runAs(principal string, expectedExitCode int, arguments ...string) []byte {
	c.t.Helper()
	return c.runCommand(expectedExitCode, append(c.addSessionFlags(principal, arguments), "--timeout", "1m")...)
}

// waitForOutput repeats a command as an administrator until its output matches pattern.
func (c *council) waitForOutput(pattern string, arguments ...string) {
	c.t.Helper()
	c.waitForMatch(pattern, func() []byte {
		output, _ := exec.CommandContext(c.t.Context(), counciltest.BuildBinary(c.t), c.addSessionFlags("admin-0", arguments)...).CombinedOutput()
		return output
	})
}

// waitForResponse waits until the status code, a space and the body from a member's metrics port match pattern.
func (c *council) waitForResponse(id certificate.MemberID, path, pattern string) {
	c.t.Helper()
	url := "http://" + require.Value(memberdir.LoadConfig(c.getMemberPath(id))).MetricsListen + path
	c.waitForMatch(pattern, func() []byte {
		response, err := http.Get(url)
		if err != nil {
			return []byte(err.Error())
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return fmt.Appendf(nil, "%d %s", response.StatusCode, body)
	})
}

func (c *council) waitForMatch(pattern string, read func() []byte) {
	c.t.Helper()
	deadline := time.Now().Add(counciltest.Timeout)
	for output := read(); !regexp.MustCompile(pattern).Match(output); output = read() {
		if time.Now().After(deadline) {
			c.checkMatch(pattern, output)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *council) checkMatch(pattern string, output []byte) {
	c.t.Helper()
	if !regexp.MustCompile(pattern).Match(output) {
		c.t.Fatalf("output does not match %q:\n%s", pattern, output)
	}
}

// proposeChange returns the ID of a pending governance request of admin-0.
func (c *council) proposeChange(arguments ...string) string {
	c.t.Helper()
	var proposal struct{ ID string }
	output := c.runAs("admin-0", exitPending, append([]string{"governance"}, append(arguments, "--json")...)...)
	require.NoError(c.t, json.NewDecoder(bytes.NewReader(output)).Decode(&proposal))
	return proposal.ID
}

func (c *council) approveProposal(id string, expectedExitCode int, flags ...string) []byte {
	c.t.Helper()
	return c.runAs("admin-1", expectedExitCode, append([]string{"review", "--principal", "admin-0", "--id", id, "--approve", "--yes"}, flags...)...)
}

// createReplacement returns the descriptor of a new machine with the ID and the addresses of a founder.
func (c *council) createReplacement(id certificate.MemberID) string {
	founder, _ := c.pinned.Membership().Find(id)
	directory := c.t.TempDir()
	c.runCommand(exitSuccess, "member", "keygen", "--dir", directory, "--id", strconv.Itoa(int(id)), "--site", founder.Site,
		"--peer-address", founder.PeerAddress, "--api-address", founder.APIAddress)
	return filepath.Join(directory, provision.DescriptorFile)
}

// rotateKeys returns the descriptor with a member's next keys.
func (c *council) rotateKeys(id certificate.MemberID) string {
	c.runCommand(exitSuccess, "member", "rotate", "--dir", c.getMemberPath(id))
	return c.getMemberPath(id, provision.DescriptorFile)
}

func (c *council) submitRequests(count int) {
	c.t.Helper()
	councilClient, signer, err := provision.Connect(c.directory, "eng-0000")
	require.NoError(c.t, err)
	defer councilClient.Close()
	for range count {
		_, err := councilClient.Submit(counciltest.NewContext(c.t), signer, certificate.Request{Action: "pump.start", Resource: "pump/east/0001"})
		require.NoError(c.t, err)
	}
}
