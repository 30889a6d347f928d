package enforcement

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// BenchmarkEnforcement times one use of an approval at 31 members, and the way
// of a review from its submission to the receiver. The cases alternate, so that a change in load affects all alike.
func BenchmarkEnforcement(b *testing.B) {
	c := startCouncil(b, provision.Options{MemberCount: 31})
	p, eventTypes := c.startProxy(), make(chan string, 2)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ Type string }
		require.NoError(b, json.NewDecoder(request.Body).Decode(&event))
		eventTypes <- event.Type
	}))
	b.Cleanup(receiver.Close)
	startProcess(b, c.newCommand("auditor-0", "notify", "--webhook", receiver.URL, "--cursor", filepath.Join(b.TempDir(), "cursor")), new(any))

	latencies := map[string][]time.Duration{}
	measureCall := func(name string, call func(*certificate.Certificate)) {
		approval := c.approveOpening()
		time.Sleep(time.Duration(15+len(latencies[name])%7*3) * time.Millisecond) // out of step with blocks and polls
		startedAt := time.Now()
		call(approval)
		latencies[name] = append(latencies[name], time.Since(startedAt))
	}
	measureCommand := func(name string, arguments ...string) {
		measureCall(name, func(approval *certificate.Certificate) {
			command := c.newCommand("device-0", name, arguments...)
			command.Stdin = bytes.NewReader(approval.Encode())
			require.NoError(b, command.Run())
		})
	}
	for b.Loop() {
		measureCall("client", func(approval *certificate.Certificate) {
			require.Value(c.client.Redeem(counciltest.NewContext(b), c.signers["device-0"], approval, certificate.RequestID{}))
		})
		measureCall("proxy", func(approval *certificate.Certificate) { p.checkStatus(b, http.StatusOK, approval, openingPath) })
		measureCommand("redeem", "/dev/stdin")
		measureCommand("exec", "--action", "floodgate.open", "--resource", "floodgate/north/0001", "/dev/stdin", "--", "true")
		var cancel certificate.Request
		measureCall("notify", func(*certificate.Certificate) {
			cancel = certificate.Request{Kind: certificate.RequestCancel, Target: c.submit("eng-0000", firmwarePush, certificate.OutcomePending).Entry.Request.AsTarget()}
			<-eventTypes
		})
		c.submit("eng-0000", cancel, certificate.OutcomeAccepted)
		<-eventTypes
	}
	b.ReportMetric(0, "ns/op")
	for name, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(samples[len(samples)-1].Seconds()*1000, name+"-max-ms")
	}
}
