package byzantine_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/byzantine"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// fakeNetwork forwards what member 0 sends unfiltered.
type fakeNetwork func(to certificate.MemberID, frame []byte)

func (n fakeNetwork) SendUnfiltered(to certificate.MemberID, message wire.Message) {
	n(to, wire.Encode(message))
}
func (n fakeNetwork) SendFrame(to certificate.MemberID, _ transport.Class, frame []byte) {
	n(to, frame)
}
func (n fakeNetwork) Status() replica.Status { return replica.Status{} }

func newBehavior(t *testing.T, fault faults.Fault, receive func(certificate.MemberID, wire.Message)) (*byzantine.Behavior, *chaintest.Chain) {
	chain := chaintest.New(t, 4, []byte("genesis"))
	behavior, err := byzantine.New(&memberdir.Directory{
		Council: chain.Council, SigningKeys: []ed25519.PrivateKey{chain.PrivateKey(chain.Council.Membership().Members()[0].SigningKey)},
	})
	if err != nil {
		t.Fatal(err)
	}
	behavior.SetFaults([]faults.Fault{fault})
	behavior.Attach(fakeNetwork(func(to certificate.MemberID, frame []byte) {
		message, err := mempool.DecodeMessage(frame)
		if err != nil {
			t.Errorf("member %d got a malformed frame: %v", to, err)
		}
		receive(to, message)
	}))
	return behavior, chain
}

func newProposal(chain *chaintest.Chain, signer certificate.MemberID) *wire.Proposal {
	block := chain.Append(time.Second, []byte("an entry that is longer than its framing"))
	vote := chain.Sign(signer, certificate.Statement{Kind: certificate.KindPrepare, Epoch: block.Epoch, Height: block.Height, Hash: block.Hash()})
	return &wire.Proposal{Vote: vote, Block: block}
}

func TestEquivocationGivesEachPeerOneOfTwoConflictingVotes(t *testing.T) {
	received := map[certificate.MemberID][]certificate.SignedStatement{}
	behavior, chain := newBehavior(t, faults.Fault{Kind: faults.Equivocation}, func(to certificate.MemberID, message wire.Message) {
		received[to] = append(received[to], message.(*wire.Votes).Votes...)
	})
	votes := &wire.Votes{Votes: []certificate.SignedStatement{newProposal(chain, 0).Vote}}
	for to := certificate.MemberID(1); to < 4; to++ {
		if behavior.FilterOutgoing(to, votes) || len(received[to]) != 1 {
			t.Fatalf("member %d got the original vote or %d votes, expected 1", to, len(received[to]))
		}
	}
	evidence := certificate.Evidence{Key: chain.Council.Membership().Members()[0].SigningKey, First: received[1][0], Second: received[2][0]}
	if err := evidence.Verify(chain.Council); err != nil || !behavior.HasEquivocated() {
		t.Errorf("the two votes are no evidence: %v", err)
	}
}

func TestDropRelayedKeepsOnlyOwnMessages(t *testing.T) {
	var received []certificate.SignedStatement
	behavior, chain := newBehavior(t, faults.Fault{Kind: faults.DropRelayed}, func(_ certificate.MemberID, message wire.Message) {
		received = append(received, message.(*wire.Votes).Votes...)
	})
	own, other := newProposal(chain, 0), newProposal(chain, 2)
	behavior.FilterOutgoing(1, &wire.Votes{Votes: []certificate.SignedStatement{other.Vote, own.Vote}})
	if len(received) != 1 || received[0] != own.Vote || !behavior.FilterOutgoing(1, own) || behavior.FilterOutgoing(1, other) {
		t.Errorf("member 1 got the votes %v, expected only the sender's own vote and proposal", received)
	}
}

func TestCorruptRelayedAltersACopyUnderTheLeadersVote(t *testing.T) {
	var received *wire.Proposal
	behavior, chain := newBehavior(t, faults.Fault{Kind: faults.CorruptRelayed}, func(_ certificate.MemberID, message wire.Message) {
		received = message.(*wire.Proposal)
	})
	original := newProposal(chain, 2)
	if behavior.FilterOutgoing(1, original) || received.Vote != original.Vote || bytes.Equal(received.Block.Entries[0], original.Block.Entries[0]) {
		t.Errorf("member 1 got %v, expected only the original vote with another entry", received)
	}
}

func TestSlowRelayedDelaysOnlyOtherMembersProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		start := time.Now()
		behavior, chain := newBehavior(t, faults.Fault{Kind: faults.SlowRelayed, DelayMilliseconds: 40}, func(certificate.MemberID, wire.Message) {
			delay = time.Since(start)
		})
		isOwnSent, isOtherSent := behavior.FilterOutgoing(1, newProposal(chain, 0)), behavior.FilterOutgoing(1, newProposal(chain, 2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		behavior.Run(ctx)
		if !isOwnSent || isOtherSent || delay != 40*time.Millisecond {
			t.Errorf("sent at once: own %t, other %t; delay %v; expected true, false and 40ms", isOwnSent, isOtherSent, delay)
		}
	})
}

func TestFloodSendsEveryKindWithinItsBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var secondsWithMessages [10]bool
		byteCount := 0
		behavior, chain := newBehavior(t, faults.Fault{Kind: faults.Flood, Rate: 100}, func(_ certificate.MemberID, message wire.Message) {
			secondsWithMessages[time.Now().Second()%10], byteCount = true, byteCount+wire.EstimateSize(message)
		})
		behavior.FilterIncoming(1, newProposal(chain, 1))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		behavior.Run(ctx)
		for second, hasMessages := range secondsWithMessages {
			if !hasMessages {
				t.Errorf("nothing was sent in second %d", second)
			}
		}
		if byteCount < 100e6 || byteCount > 200e6 {
			t.Errorf("sent %d bytes, expected one second at 1 Gbit/s and little more", byteCount)
		}
	})
}

func TestResponseFaultsAndClockSkew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		behavior, _ := newBehavior(t, faults.Fault{}, nil)
		behavior.SetFaults([]faults.Fault{
			{Kind: faults.CorruptResponses}, {Kind: faults.SlowResponses, DelayMilliseconds: 2000}, {Kind: faults.ClockSkew, SkewMilliseconds: -5000},
		})
		body, response, start := make([]byte, 100), httptest.NewRecorder(), time.Now()
		behavior.WrapAPI(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(body) })).
			ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
		if zeroCount := bytes.Count(response.Body.Bytes(), []byte{0}); zeroCount != 99 || time.Since(start) != 2*time.Second {
			t.Errorf("%d bytes are intact after %v, expected 99 after 2s", zeroCount, time.Since(start))
		}
		if skew := time.Until(behavior.ReadWallClock()); skew != -5*time.Second {
			t.Errorf("the skew is %v, expected -5s", skew)
		}
	})
}
