package cli_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// BenchmarkInterfaces times one request at a time at 31 members, from signing to
// the verified certificate; for the CLI, from process start to exit.
func BenchmarkInterfaces(b *testing.B) {
	for _, policy := range []struct{ ruleCount, actionCount int }{{10, 1}, {1000, 100}, {1000, 1}} {
		b.Run(fmt.Sprintf("policies=%d/actions=%d", policy.ruleCount, policy.actionCount), func(b *testing.B) {
			council := counciltest.Start(b, provision.Options{MemberCount: 31, Policy: buildPolicy(policy.ruleCount, policy.actionCount)})
			for _, noteSize := range []int{100, 16 << 10} {
				for _, api := range prepareInterfaces(b, council, strings.Repeat("x", noteSize)) {
					b.Run(fmt.Sprintf("bytes=%d/%s", noteSize, api.name), func(b *testing.B) { reportLatency(b, api.submit) })
				}
			}
		})
	}
}

// buildPolicy spreads rules over actions. Only the first permits percent=20 for action-0.
func buildPolicy(ruleCount, actionCount int) string {
	var text strings.Builder
	for i := range ruleCount {
		fmt.Fprintf(&text, "@id(\"rule-%d\") permit (principal in Role::\"engineer\", action == Action::\"action-%d\", resource in Resource::\"gate\")\n"+
			"when { context.percent >= %d && context.percent <= %d };\n", i, i%actionCount, 100*i, 100*i+99)
	}
	return text.String()
}

type timedInterface struct {
	name   string
	submit func() error
}

func prepareInterfaces(b *testing.B, council *counciltest.Council, note string) []timedInterface {
	parameters, err := certificate.NewContext(map[string]any{"percent": int64(20), "note": note})
	if err != nil {
		b.Fatal(err)
	}
	request := certificate.Request{Action: "action-0", Resource: "gate/1", Context: parameters}
	councilClient, signer := council.Connect("eng-0000")
	httpClient, url, err := councilClient.HTTPClient(nil, 8)
	if err != nil {
		b.Fatal(err)
	}
	verifier := certificate.NewVerifier(council.Pinned)
	submitJSON := func() error {
		signed, err := councilClient.Sign(signer, request)
		if err != nil {
			return err
		}
		body, err := json.Marshal(map[string][]byte{"request": signed.Encode()})
		if err != nil {
			return err
		}
		response, err := httpClient.Post(url+bulwarkv1connect.CouncilServiceSubmitProcedure, "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var decoded struct{ Certificate []byte }
		decodeErr := json.NewDecoder(response.Body).Decode(&decoded)
		parsed, err := certificate.ParseCertificate(decoded.Certificate)
		if err != nil {
			return errors.Join(decodeErr, err)
		}
		return verifier.Verify(parsed)
	}
	return []timedInterface{
		{"go", func() error {
			_, err := councilClient.Submit(b.Context(), signer, request)
			return err
		}},
		{"json", submitJSON},
		{"cli", func() error {
			return exec.Command(counciltest.BuildBinary(b), "request", "--council", filepath.Join(council.Directory, "council.json"),
				"--key", provision.GetKeyPath(council.Directory, "eng-0000"), "--action", request.Action, "--resource", request.Resource,
				"--context", "percent=20", "--context", "note="+note).Run()
		}},
	}
}

func reportLatency(b *testing.B, submit func() error) {
	// The pause lets the previous block finish everywhere, as for a person's request.
	const pause = 15 * time.Millisecond
	var latencies []time.Duration
	for b.Loop() {
		time.Sleep(pause)
		startedAt := time.Now()
		if err := submit(); err != nil {
			b.Fatal(err)
		}
		latencies = append(latencies, time.Since(startedAt))
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*95/100].Seconds()*1000, "p95-ms")
}
