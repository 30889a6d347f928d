package enforcement

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const receiverAddressVariable = "BULWARK_TEST_RECEIVER"

// runReceiver is a process that appends a line to the file "events" for each
// webhook with a valid signature. It refuses every fourth call.
func runReceiver(address string) {
	listener := require.Value(net.Listen("tcp", address))
	events := require.Value(os.OpenFile("events", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	fmt.Printf("%q\n", listener.Addr())
	var callCount atomic.Int64
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		verifier := require.Value(standardwebhooks.NewWebhook(strings.TrimSpace(string(require.Value(os.ReadFile("cursor.secret"))))))
		body, _ := io.ReadAll(request.Body) // a partial body has no valid signature
		var event struct {
			Type string
			Data struct{ Index uint64 }
		}
		if verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &event) != nil || callCount.Add(1)%4 == 0 {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		require.Value(fmt.Fprintln(events, event.Data.Index, event.Type))
	})))
}

var firmwarePush = certificate.Request{Action: "firmware.push", Resource: "rtu/north/0001"}

func TestReceiverGetsEveryEventWhileProcessesAreKilled(t *testing.T) {
	c, directory := startCouncil(t, provision.Options{}), t.TempDir()
	// A port outside the ephemeral range stays free while the receiver is down.
	address := fmt.Sprintf("127.0.0.1:%d", require.Value(provision.FindFreeBasePort(certificate.MinMemberCount)))
	startReceiver := func() func() {
		command := exec.Command(require.Value(os.Executable()))
		command.Dir, command.Env = directory, append(os.Environ(), receiverAddressVariable+"="+address)
		return startProcess(t, command, &address)
	}
	startNotifier := func() func() {
		return startProcess(t, c.newCommand("auditor-0", "notify", "--webhook", "http://"+address, "--cursor", filepath.Join(directory, "cursor"), "--timeout", "1s"), new(any))
	}
	var expected []string
	addExpected := func(result *client.Result, event string) *client.Result {
		expected = append(expected, fmt.Sprint(result.Certificate.Index, " ", event))
		return result
	}
	createEvents := func() {
		for range 3 {
			pending := addExpected(c.submit("eng-0000", firmwarePush, certificate.OutcomePending), "review.waiting")
			c.submit("eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/east/0001"}, certificate.OutcomeApproved)
			addExpected(c.submitReview(pending, false), "review.decided")
			emergency := firmwarePush
			emergency.BreakGlass, emergency.Justification = true, "outage"
			addExpected(c.submit("responder-0", emergency, certificate.OutcomeApproved), "break_glass.used")
		}
	}
	// Only the event in flight may be repeated.
	waitForDelivery := func() {
		t.Helper()
		var received []string
		require.WaitUntil(t, counciltest.Timeout, "the last event is delivered", func() bool {
			received = slices.Compact(strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile(filepath.Join(directory, "events"))))), "\n"))
			return slices.Contains(received, expected[len(expected)-1])
		})
		if !slices.Equal(received, expected) {
			t.Fatalf("got the events %q, expected %q", received, expected)
		}
	}

	c.submitReview(c.submit("eng-0000", firmwarePush, certificate.OutcomePending), false) // before the first cursor
	addExpected(c.submit("eng-0000", firmwarePush, certificate.OutcomePending), "review.waiting")
	killReceiver, killNotifier := startReceiver(), startNotifier()
	for id := range certificate.MemberID(4) {
		createEvents()
		killNotifier()
		createEvents()
		killNotifier = startNotifier()
		killReceiver()
		createEvents()
		killReceiver = startReceiver()
		c.Kill(id)
		createEvents()
		waitForDelivery()
		c.Restart(id)
	}

	killReceiver()
	createEvents()
	members := c.ListRunning()
	c.Kill(members...)
	killNotifier()
	startReceiver()
	startNotifier()
	c.Restart(members...)
	createEvents()
	waitForDelivery()
	t.Logf("%d events were delivered", len(expected))
}
