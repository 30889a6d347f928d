//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	loadPrincipal   = "eng-0000"
	loadWorkerCount = 3
	loadInterval    = 50 * time.Millisecond
)

// load runs a released `request` command repeatedly, as a script of an engineer does.
type load struct {
	released commandLine
	stop     func()

	mutex sync.Mutex
	// approvals are in the order of approvalTimes.
	approvals     []report
	approvalTimes []time.Time
	unknownCount  int
}

func startLoad(released commandLine) *load {
	ctx, cancel := context.WithCancel(released.t.Context())
	var group sync.WaitGroup
	l := &load{released: released, stop: func() { cancel(); group.Wait() }}
	released.t.Cleanup(l.stop)
	for range loadWorkerCount {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(loadInterval) {
				l.sendRequest()
			}
		})
	}
	return l
}

func (l *load) sendRequest() {
	t := l.released.t
	command := exec.CommandContext(t.Context(), l.released.executable,
		l.released.addSessionFlags(loadPrincipal, "request", "--action", "pump.start", "--resource", "pump/east/0001", "--json")...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var approval report
	switch {
	case err == nil && json.Unmarshal(output, &approval) == nil:
		l.approvals, l.approvalTimes = append(l.approvals, approval), append(l.approvalTimes, time.Now())
	case command.ProcessState.ExitCode() == exitUnknown:
		l.unknownCount++
	case t.Context().Err() == nil:
		t.Errorf("a request during the upgrade got %v, expected an approval or exit code %d\n%s%s", err, exitUnknown, output, &errorOutput)
	}
}

func (l *load) countApprovals() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.approvals)
}

func (l *load) waitForApprovals() {
	expectedCount := l.countApprovals() + 3*loadWorkerCount
	waitUntil(l.released.t, "the load has got more approvals", func() bool { return l.countApprovals() >= expectedCount })
}

// getOutage returns the longest time without an approval. The load must have stopped.
func (l *load) getOutage() (outage time.Duration) {
	for i := 1; i < len(l.approvalTimes); i++ {
		outage = max(outage, l.approvalTimes[i].Sub(l.approvalTimes[i-1]))
	}
	return outage
}

// checkApprovals requires every approval to keep its index. The load must have stopped.
func (l *load) checkApprovals(council *counciltest.Council) {
	t := l.released.t
	councilClient, signer := council.Connect(loadPrincipal)
	for _, approval := range l.approvals {
		result, err := councilClient.Get(counciltest.NewContext(t), signer, loadPrincipal, require.Value(certificate.ParseRequestID(approval.ID)))
		require.NoError(t, err)
		if result.Certificate.Index != approval.Index || !result.Entry.IsApproval() {
			t.Errorf("request %s is %s at index %d, expected it approved at index %d", approval.ID, result.Entry.Decision.Outcome, result.Certificate.Index, approval.Index)
		}
	}
}

// checkEarlyMemberIsRefused restarts one member with the current program while the others run a release.
// The member must report that they speak another protocol.
func checkEarlyMemberIsRefused(outgoing *counciltest.Council, current commandLine) {
	const id = memberCount - 1
	outgoing.Stop(id)
	logPath := filepath.Join(provision.GetMemberPath(current.directory, id), localcouncil.LogFile)
	logOffset := len(require.Value(os.ReadFile(logPath)))
	const expected = "runs another release"
	early := localcouncil.New(localcouncil.Options{Directory: current.directory, Command: localcouncil.NewMemberCommand(current.executable)})
	defer early.Close()
	require.NoError(current.t, early.StartMembers(id))
	waitUntil(current.t, "the upgraded member logs "+expected, func() bool {
		return bytes.Contains(require.Value(os.ReadFile(logPath))[logOffset:], []byte(expected))
	})
}

// upgradeUnderLoad follows docs/runbooks.md#upgrade, prints the outage, and returns the upgraded council.
func upgradeUnderLoad(source release, outgoing *counciltest.Council, released, current commandLine) *counciltest.Council {
	t := current.t
	checkEarlyMemberIsRefused(outgoing, current)
	policyPath := current.getPath("policy.cedar")
	policyText := counciltest.RunCommand(t, released.executable, exitSuccess, released.addSessionFlags("auditor-0", "policy", "show")...)
	require.NoError(t, os.WriteFile(policyPath, policyText, 0o600))
	switch source {
	case 1, 2:
		current.runOffline(exitSuccess, "policy", "check", policyPath)
	case 3:
		if refusal := current.runOffline(exitError, "policy", "check", policyPath); !strings.Contains(refusal.output, misspelledAnnotation) {
			t.Errorf("policy check does not name %s:\n%s", misspelledAnnotation, refusal.output)
		}
	}

	requests := startLoad(released)
	requests.waitForApprovals()
	outgoing.Close()
	council := counciltest.Open(t, current.directory, current.executable)
	waitUntilSwitched(current)
	requests.waitForApprovals()
	requests.stop()

	t.Logf("the outage was %s; %d requests were approved, and %d had an unknown outcome",
		requests.getOutage().Round(time.Millisecond), len(requests.approvals), requests.unknownCount)
	requests.checkApprovals(council)
	if status := current.runAs("auditor-0", exitSuccess, "status"); slices.ContainsFunc(status.Members, func(member memberReport) bool { return member.ProgramVersion == "" }) {
		t.Errorf("expected the program version of every member:\n%s", status.output)
	}
	return council
}
