package latency

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var executableFlag = flag.String("executable", "", "the `path` of the bulwark binary to time (default: a new build)")

const (
	requester, reviewer, device = "eng-0000", "eng-0001", "device-0"
	action, resource            = "floodgate.open", "floodgate/north/0001"
	// pause lets the previous block finish at every site, as for a person's command.
	pause = 60 * time.Millisecond
)

var openingArguments = []string{"request", "--action", action, "--resource", resource}

func TestMain(m *testing.M) { counciltest.Main(m) }

// BenchmarkCommands reports the median time of each command from process start to exit, and
// of the same calls by a connected client, at the leader's site and at the farthest one.
func BenchmarkCommands(b *testing.B) {
	for _, registry := range []string{"small", "large"} {
		b.Run("registry="+registry, func(b *testing.B) {
			if *executableFlag == "" {
				*executableFlag = counciltest.BuildBinary(b)
			}
			c := startCouncil(b, *executableFlag)
			if registry == "large" {
				c.growRegistry(b)
			}
			for _, at := range []*site{c.sites[0], c.sites[len(c.sites)-1]} {
				u := &user{c, at, c.connectClient(b, at), c.loadSigner(b, requester), c.loadSigner(b, reviewer), c.loadSigner(b, device)}
				for _, name := range []string{"version", "approved", "denied", "get", "pending", "review", "redeem", "exec"} {
					b.Run(fmt.Sprintf("site=%s/%s", at.name, name), func(b *testing.B) { u.timeOperation(b, name) })
				}
			}
		})
	}
}

type user struct {
	council                     *council
	site                        *site
	client                      *client.Client
	requester, reviewer, device client.Signer
}

// operation is a command and its equivalent in package client. Only one of the two may be run.
type operation struct {
	principal string
	exitCode  int
	arguments []string
	call      func() error
	// pending is cancelled afterwards.
	pending *client.Result
}

func (u *user) timeOperation(b *testing.B, name string) {
	latencies := map[string][]time.Duration{}
	for b.Loop() {
		for _, kind := range []string{"cold", "warm"} {
			o := u.prepareOperation(b, name)
			if kind == "cold" {
				o.call = func() error { return u.council.runCommand(u.site, o.principal, o.exitCode, o.arguments...) }
			}
			time.Sleep(pause)
			startedAt := time.Now()
			require.NoError(b, o.call())
			latencies[kind] = append(latencies[kind], time.Since(startedAt))
			if o.pending != nil {
				_, err := u.client.Cancel(b.Context(), u.requester, o.pending.Entry.Request, "")
				require.NoError(b, err)
			}
		}
	}
	b.ReportMetric(0, "ns/op")
	for kind, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, kind+"-p50-ms")
		b.ReportMetric(samples[len(samples)*9/10].Seconds()*1000, kind+"-p90-ms")
	}
}

func requireOutcome(expected certificate.Outcome) func(*client.Result, error) error {
	return func(result *client.Result, err error) error {
		if err == nil && result.Entry.Decision.Outcome != expected {
			err = fmt.Errorf("the outcome is %s, expected %s", result.Entry.Decision.Outcome, expected)
		}
		return err
	}
}

// ignoreUnsupported allows for members of the first release, which serve no history.
func ignoreUnsupported[T any](_ T, err error) error {
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (u *user) prepareOperation(b *testing.B, name string) operation {
	ctx, c := b.Context(), u.client
	parameters, err := certificate.NewContext(map[string]any{"percent": int64(20)})
	require.NoError(b, err)
	request := certificate.Request{Action: action, Resource: resource, Context: parameters}
	switch name {
	case "version":
		return operation{arguments: []string{name}, call: func() error { return nil }}
	case "approved":
		return operation{principal: requester, arguments: slices.Concat(openingArguments, []string{"--context", "percent=20"}), call: func() error {
			return requireOutcome(certificate.OutcomeApproved)(c.Submit(ctx, u.requester, request))
		}}
	case "denied": // The policy fails without a percent.
		return operation{principal: requester, exitCode: exitDenied, arguments: openingArguments, call: func() error {
			return requireOutcome(certificate.OutcomeDenied)(c.Submit(ctx, u.requester, certificate.Request{Action: action, Resource: resource}))
		}}
	case "pending", "review":
		request = certificate.Request{Action: "firmware.push", Resource: "rtu/north/0001"}
	}
	target, err := c.Submit(ctx, u.requester, request)
	require.NoError(b, err)
	fetchHistory := func(signer client.Signer) error {
		_, history, err := c.GetWithHistory(ctx, signer, requester, target.ID)
		return ignoreUnsupported(history, err)
	}
	path := filepath.Join(u.council.directory, "approval.cert")
	require.NoError(b, os.WriteFile(path, target.Certificate.Encode(), 0o600))
	return map[string]operation{
		"get":     {requester, 0, []string{name, "--id", target.ID.String()}, func() error { return fetchHistory(u.requester) }, nil},
		"pending": {reviewer, 0, []string{name}, func() error { return ignoreUnsupported(c.ListPendingHistories(ctx, u.reviewer)) }, target},
		"review": {reviewer, 0, []string{name, "--principal", requester, "--id", target.ID.String(), "--approve", "--yes"}, func() error {
			return errors.Join(fetchHistory(u.reviewer), requireOutcome(certificate.OutcomeAccepted)(c.Review(ctx, u.reviewer, target.Entry.Request, true, "")))
		}, target},
		"redeem": {device, 0, []string{name, path}, func() error {
			return requireOutcome(certificate.OutcomeAccepted)(c.Redeem(ctx, u.device, target.Certificate, certificate.RequestID{}))
		}, nil},
		"exec": {device, 0, []string{name, "--action", action, "--resource", resource, path, "--", "true"}, func() error {
			_, err := enforce.New(c, u.device, provision.GetCouncilPath(u.council.directory)).Redeem(ctx, target.Certificate.Encode(), action, resource)
			return err
		}, nil},
	}[name]
}
