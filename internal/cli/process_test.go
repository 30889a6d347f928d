package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// startFullCouncil starts 31 members, or 7 with -short.
func startFullCouncil(t *testing.T) *counciltest.Council {
	t.Helper()
	options := provision.Options{MemberCount: provision.DefaultMemberCount}
	if testing.Short() {
		options.MemberCount = 7
	}
	return counciltest.Start(t, options)
}

func newPumpRequest(number int64) certificate.Request {
	return certificate.Request{Action: "pump.start", Resource: fmt.Sprintf("pump/east/%04d", number)}
}

// load is a closed-loop stream of requests.
type load struct {
	isStopped atomic.Bool
	workers   sync.WaitGroup

	mutex   sync.Mutex
	results []*client.Result
	errs    []error
}

// startLoad submits requests until stop is called or ctx ends.
func startLoad(ctx context.Context, councilClient *client.Client, signer client.Signer) *load {
	l := &load{}
	var requestCount atomic.Int64
	for range 16 {
		l.workers.Go(func() {
			for !l.isStopped.Load() && ctx.Err() == nil {
				result, err := councilClient.Submit(ctx, signer, newPumpRequest(requestCount.Add(1)))
				l.mutex.Lock()
				if err == nil {
					l.results = append(l.results, result)
				} else {
					l.errs = append(l.errs, err)
				}
				l.mutex.Unlock()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) countResults() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.results)
}

func (l *load) countErrors() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.errs)
}

// waitForResults waits until additionalCount more requests are certified.
func (l *load) waitForResults(t *testing.T, additionalCount int) {
	t.Helper()
	expectedCount := l.countResults() + additionalCount
	require.WaitUntil(t, counciltest.Timeout, fmt.Sprintf("%d requests are certified", expectedCount), func() bool { return l.countResults() >= expectedCount })
}

func (l *load) stop() {
	l.isStopped.Store(true)
	l.workers.Wait()
}

func TestCertificatesNeedExactlyAQuorum(t *testing.T) {
	council := startFullCouncil(t)
	membership := council.Pinned.Membership()
	leader := council.FindLeader()
	council.Kill(leader)
	council.Kill(council.ListRunning()[:membership.FaultLimit()-1]...)

	arguments := []string{"request", "--action", "floodgate.open", "--resource", "floodgate/north/0001", "--context", "percent=20"}
	approval := runBulwark(t, council, "eng-0000", 0, append(arguments, "--timeout", counciltest.Timeout.String())...)
	if approval.SignerCount != membership.QuorumSize() {
		t.Errorf("certificate has %d signers, expected %d", approval.SignerCount, membership.QuorumSize())
	}

	last := council.ListRunning()[0]
	council.Kill(last)
	unknown := runBulwark(t, council, "eng-0000", 4, append(arguments, "--timeout", "3s")...)
	councilClient, auditor := council.Connect(provision.AuditorName)
	for _, status := range councilClient.Status(t.Context(), auditor) {
		if status.LogSize > approval.Index+1 {
			t.Errorf("member %d has log size %d without a quorum, expected at most %d", status.Member.ID, status.LogSize, approval.Index+1)
		}
	}

	council.Restart(last)
	runBulwark(t, council, "eng-0000", 0, append(arguments, "--id", unknown.ID, "--timeout", counciltest.Timeout.String())...)
}

func TestDecisionsSurviveKillingAllMembersUnderLoad(t *testing.T) {
	council := startFullCouncil(t)
	councilClient, engineer := council.Connect("eng-0000")
	ctx, cancel := context.WithCancel(counciltest.NewContext(t))
	defer cancel()
	requests := startLoad(ctx, councilClient, engineer)
	requests.waitForResults(t, 300)
	ids := council.ListRunning()
	council.Kill()
	cancel()
	requests.stop()
	for _, err := range requests.errs {
		if !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("request failed with %v, expected only unknown outcomes", err)
		}
	}

	council.Restart(ids...)
	councilClient, auditor := council.Connect(provision.AuditorName)
	ctx = counciltest.NewContext(t)
	var group errgroup.Group
	group.SetLimit(16)
	for _, before := range requests.results {
		group.Go(func() error {
			retried, retryErr := councilClient.SubmitSigned(ctx, before.Entry.Request)
			stored, proveErr := councilClient.Prove(ctx, auditor, before.Certificate.Index)
			if err := errors.Join(retryErr, proveErr); err != nil {
				return err
			}
			for _, after := range []*client.Result{retried, stored} {
				if after.Certificate.Index != before.Certificate.Index || !bytes.Equal(after.Certificate.Entry, before.Certificate.Entry) {
					return fmt.Errorf("request %s was at index %d, but now index %d holds %s", before.ID, before.Certificate.Index, after.Certificate.Index, after.ID)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// commandResult holds the JSON keys that the tests read.
type commandResult struct {
	ID          string   `json:"id"`
	Index       uint64   `json:"index"`
	SignerCount int      `json:"signer_count"`
	Notes       []string `json:"notes"`
	stderr      string
}

func newBulwarkCommand(t *testing.T, council *counciltest.Council, principal string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"),
		"BULWARK_COUNCIL=" + provision.GetCouncilPath(council.Directory),
		"BULWARK_KEY=" + provision.GetKeyPath(council.Directory, principal),
	}
	return command
}

// runBulwark runs a command with --json as an example principal, and checks its exit code.
func runBulwark(t *testing.T, council *counciltest.Council, principal string, expectedCode int, arguments ...string) (result commandResult) {
	t.Helper()
	command := newBulwarkCommand(t, council, principal, append(arguments, "--json")...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("%v: %v, expected exit code %d\n%s%s", arguments, err, expectedCode, output, stderr.String())
	}
	// The member commands print a numeric id, which no test reads.
	if err := json.Unmarshal(output, &result); err != nil && arguments[0] != "member" {
		t.Fatalf("%v printed %s: %v", arguments, output, err)
	}
	result.stderr = stderr.String()
	return result
}

// approveChange proposes a governance change and has it approved.
func approveChange(t *testing.T, council *counciltest.Council, arguments ...string) (review commandResult) {
	t.Helper()
	timeout := "--timeout=" + counciltest.Timeout.String()
	proposal := runBulwark(t, council, "admin-0", 5, slices.Concat([]string{"governance"}, arguments, []string{timeout})...)
	review = runBulwark(t, council, "admin-1", 0, "review", "--principal", "admin-0", "--id", proposal.ID, "--approve", "--yes", timeout)
	runBulwark(t, council, "admin-0", 0, "get", "--id", proposal.ID, "--wait", timeout)
	return review
}
