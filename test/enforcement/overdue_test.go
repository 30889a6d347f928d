package enforcement

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOverdueBreakGlassIsPostedOnce(t *testing.T) {
	c := startCouncil(t, provision.Options{Policy: `@break_glass("true") @reviewers("1 engineer") @review_period("2s") permit (principal, action, resource);`})
	overdue := make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct {
			Type, Text string
			Data       struct{ Index uint64 }
		}
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == "break_glass.overdue" && strings.Contains(event.Text, "bulwark acknowledge") {
			overdue <- fmt.Sprint(event.Data.Index)
		}
	}))
	defer receiver.Close()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	startNotifier := func() func() {
		return startProcess(t, c.newCommand("auditor-0", "notify", "--webhook", receiver.URL, "--cursor", cursorPath), new(any))
	}
	useBreakGlass := func() *client.Result {
		return c.submit("responder-0", certificate.Request{Action: "firmware.push", Resource: "rtu/1", BreakGlass: true, Justification: "outage"}, certificate.OutcomeApproved)
	}
	checkNextPost := func(expected *client.Result) {
		t.Helper()
		select {
		case index := <-overdue:
			require.Equal(t, "the index of the next overdue use", index, fmt.Sprint(expected.Certificate.Index))
		case <-time.After(counciltest.Timeout):
			t.Fatalf("entry %d was not posted as overdue", expected.Certificate.Index)
		}
		if deadline := expected.Entry.GetAcknowledgmentDeadline().Time(); time.Now().Before(deadline) {
			t.Errorf("entry %d was posted before %v", expected.Certificate.Index, deadline)
		}
	}

	acknowledged, earlier := useBreakGlass(), useBreakGlass()
	require.Value(c.client.Acknowledge(counciltest.NewContext(t), c.signers["eng-0001"], acknowledged.Entry.Request, ""))
	kill := startNotifier()
	checkNextPost(earlier)
	require.WaitUntil(t, counciltest.Timeout, "the cursor records the post", func() bool {
		return strings.Contains(string(require.Value(os.ReadFile(cursorPath))), "overdue_indexes")
	})
	kill()
	startNotifier()
	checkNextPost(useBreakGlass())
}
