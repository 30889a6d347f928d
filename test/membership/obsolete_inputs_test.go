package membership

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// networkInterceptor filters nothing, and passes the member's network to the test.
type networkInterceptor struct{ networks chan member.Network }

func (i networkInterceptor) Attach(network member.Network)                        { i.networks <- network }
func (networkInterceptor) FilterOutgoing(certificate.MemberID, wire.Message) bool { return true }
func (networkInterceptor) FilterIncoming(certificate.MemberID, wire.Message) bool { return true }
func (networkInterceptor) FilterSubmitted(*state.Input) bool                      { return true }

// Two of seven members forward validly signed inputs that can never be ordered. Expired requests
// are the control: their signatures are verified only on the peer's goroutine.
func TestForwardedObsoleteInputsDoNotDelayRequests(t *testing.T) {
	for _, kind := range []string{"expired_requests", "obsolete_rejoins"} {
		t.Run(kind, func(t *testing.T) {
			c := counciltest.Start(t, provision.Options{MemberCount: 7})
			councilClient, signer := c.Connect("eng-0000")
			c.Stop(5, 6)
			var senders []func()
			for _, id := range []certificate.MemberID{5, 6} {
				path := provision.GetMemberPath(c.Directory, id)
				ctx, cancel := context.WithCancel(context.Background())
				interceptor, exited := networkInterceptor{make(chan member.Network, 1)}, make(chan struct{})
				go func() {
					defer close(exited)
					_ = member.Run(ctx, member.Options{Directory: path, Logger: slog.New(slog.DiscardHandler), Interceptor: interceptor})
				}()
				defer func() { cancel(); <-exited }()
				network := <-interceptor.networks

				statement := certificate.Statement{Kind: certificate.KindRejoin, Epoch: 0}
				signature := ed25519.Sign(require.Value(memberdir.Load(path)).SigningKeys[0], statement.SigningBytes(c.Pinned.ID()))
				input := state.NewRejoinInput(certificate.SignedStatement{Statement: statement, Signer: id, Signature: certificate.Signature(signature)})
				if kind == "expired_requests" {
					request := newActionRequest()
					request.ID = certificate.NewRequestID(time.Now().Add(-time.Hour))
					input = require.Value(state.NewRequestInput(require.Value(councilClient.Sign(signer, request)).Encode()))
				}
				frame := wire.Encode(&mempool.Forward{Mode: wire.ForwardToLeader, Inputs: slices.Repeat([]*state.Input{input}, 32_000/(2+len(input.Bytes())))})
				senders = append(senders, func() {
					for target := range certificate.MemberID(5) {
						network.SendFrame(target, transport.Requests, frame)
					}
				})
			}
			time.Sleep(3 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			go func() {
				for ticks := time.Tick(8 * time.Millisecond); ctx.Err() == nil; <-ticks { // 4 MB/s to each member
					for _, send := range senders {
						send()
					}
				}
			}()
			var latencies []time.Duration
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				startedAt := time.Now()
				_, _ = councilClient.Submit(ctx, signer, newActionRequest())
				latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
			}
			slices.Sort(latencies)
			longest := latencies[len(latencies)-1]
			t.Logf("%d sequential requests in 8s, median %s, longest %s", len(latencies), latencies[len(latencies)/2], longest)
			if longest > 2*time.Second {
				t.Errorf("the longest wait is %s, expected at most 2s", longest)
			}
		})
	}
}
