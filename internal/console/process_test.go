//go:build unix

package console

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

func TestCopiedCommandAndFrozenProcessInChromium(t *testing.T) {
	b, council := startBrowser(t), counciltest.Start(t, provision.Options{})
	c, requester := council.Connect("eng-0000")
	pending := require.Value(c.Submit(counciltest.NewContext(t), requester, apitest.NewFirmwarePush()))

	// The key's path is relative, and needs quotes.
	const keyName = "it's $my key"
	require.NoError(t, os.Rename(filepath.Join(council.Directory, "keys", "eng-0001"), filepath.Join(council.Directory, keyName)))
	binary := counciltest.BuildBinary(t)
	process := exec.CommandContext(t.Context(), binary, "console", "--council", "council.json", "--key", keyName, "--json")
	process.Dir, process.Stderr = council.Directory, t.Output()
	output := require.Value(process.StdoutPipe())
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the context has killed it
	var printed struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&printed))
	defer func() {
		if t.Failed() { // the console prints its goroutines, and exits
			_, _ = process.Process.Signal(syscall.SIGCONT), process.Process.Signal(syscall.SIGQUIT)
			t.Logf("the console ended with %v", process.Wait())
		}
	}()
	b.runActions(chromedp.Navigate(printed.URL))

	b.waitForText("#pending code", pending.ID.String())
	b.clickElement("#pending .command button")
	b.waitUntil("document.querySelector('#pending .command button').textContent !== 'Copy'")
	review := exec.CommandContext(t.Context(), "sh", "-c", b.evaluate("getSelection()")+" --yes")
	review.Env = []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	if text, err := review.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", review.Args, err, text)
	}
	b.waitForText("#pending", "1 engineer")
	b.waitForText("#decisions", certificate.RequestReview.String(), "eng-0001")

	b.waitForText("#state", "Deciding")
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	b.waitForText("#alert", "out of date")
	b.waitForText("#state", "Unknown")
	b.checkLayout("frozen")
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	b.waitUntil("document.getElementById('alert').hidden && document.getElementById('state').textContent === 'Deciding'")
}

func TestSearchForAResourceMatchesAuditSearchInChromium(t *testing.T) {
	b, council := startBrowser(t), counciltest.Start(t, provision.Options{})
	var c *client.Client
	signers := map[string]client.Signer{}
	for _, principal := range []string{"eng-0000", "eng-0001", "eng-0002", "device-0", "admin-0", "admin-1", "auditor-0"} {
		c, signers[principal] = council.Connect(principal)
	}
	submit := func(principal string, request *certificate.Request, expected certificate.Outcome) *client.Result {
		t.Helper()
		result := require.Value(c.Submit(counciltest.NewContext(t), signers[principal], *request))
		if decision := result.Entry.Decision; decision.Outcome != expected {
			t.Fatalf("the %s of %s is %s (%s), expected %s", request.Kind, principal, decision.Outcome, decision.Reason, expected)
		}
		return result
	}
	review := func(principal string, pending *client.Result, expected certificate.Outcome) {
		t.Helper()
		submit(principal, &certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}, expected)
	}
	use := func(principal string, kind certificate.RequestKind, approval *client.Result, resource string, expected certificate.Outcome) {
		t.Helper()
		submit(principal, require.Value(certificate.NewUseRequest(kind, approval.Certificate, resource)), expected)
	}
	newFleet := func(action string, names ...string) *certificate.Request {
		return &certificate.Request{Action: action, Resources: require.Value(certificate.NewResourceSet(names))}
	}
	const accepted, approved, denied = certificate.OutcomeAccepted, certificate.OutcomeApproved, certificate.OutcomeDenied
	const redeem, revoke = certificate.RequestRedeem, certificate.RequestRevoke

	single := submit("eng-0000", &certificate.Request{Action: "pump.start", Resource: "pump/north/0002"}, approved)
	use("admin-0", revoke, single, "", denied)
	use("device-0", redeem, single, "", accepted)
	use("device-0", redeem, single, "", denied)
	use("eng-0000", revoke, submit("eng-0000", &certificate.Request{Action: "pump.start", Resource: "pump/north/0002"}, approved), "", accepted)
	submit("device-0", &certificate.Request{Action: "pump.start", Resource: "pump/north/0002"}, denied)

	fleet := submit("eng-0000", newFleet("pump.start", "pump/north/0001", "pump/north/0002", "pump/north/0003"), approved)
	use("device-0", redeem, fleet, "pump/north/0001", accepted)
	use("device-0", redeem, fleet, "pump/north/0002", accepted)
	use("device-0", redeem, fleet, "pump/north/0002", denied)
	use("admin-0", revoke, fleet, "", denied)
	use("eng-0000", revoke, fleet, "", accepted)
	use("eng-0000", revoke, fleet, "", denied)
	use("device-0", redeem, fleet, "pump/north/0003", denied)

	push := submit("eng-0000", newFleet("firmware.push", "rtu/north/0001", "rtu/north/0002", "rtu/north/0003"), certificate.OutcomePending)
	review("eng-0000", push, denied)
	review("eng-0001", push, accepted)
	review("eng-0002", push, accepted)
	review("eng-0002", push, denied)
	registration := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: "rtu/north/0002"}}, ""))[0]
	review("admin-1", submit("admin-0", registration, certificate.OutcomePending), accepted)
	last := submit("eng-0000", new(apitest.NewOpening(20)), approved)

	server := require.Value(Listen("127.0.0.1:0", c, signers["auditor-0"]))
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Serve(t.Context()) }) // the page would show a failure
	b.runActions(chromedp.Navigate(server.URL()))
	b.waitForText("#decisions", formatIndex(last))
	for resource, expectedCount := range map[string]int{"pump/north/0001": 5, "pump/north/0002": 13, "pump/north/0003": 5, "rtu/north/0002": 7} {
		output := counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, "audit", "search", "--json", "--resource", resource,
			"--council", provision.GetCouncilPath(council.Directory), "--key", provision.GetKeyPath(council.Directory, "auditor-0"))
		output, _, _ = bytes.Cut(output, []byte("The source is complete")) // standard error
		var expected []*client.Result
		for line := range bytes.Lines(output) {
			var record struct {
				Index    uint64
				Decision struct{ Outcome string }
			}
			// The console's row of a decision stands for its pending entry too.
			if require.NoError(t, json.Unmarshal(line, &record)); record.Decision.Outcome != "pending" {
				expected = slices.Insert(expected, 0, &client.Result{Certificate: &certificate.Certificate{Index: record.Index}})
			}
		}
		if len(expected) != expectedCount {
			t.Errorf("audit search lists %d requests for %s, expected %d", len(expected), resource, expectedCount)
		}
		b.search(resource)
		b.waitForRows(expected...)
		b.checkLayout(strings.ReplaceAll(resource, "/", "-"))
	}
}
