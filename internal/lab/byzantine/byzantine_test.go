package byzantine_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/byzantine"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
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
		message, err := wire.Decode(frame)
		if err != nil {
			t.Errorf("member %d got a malformed frame: %v", to, err)
		}
		receive(to, message)
	}))
	return behavior, chain
}

func newVote(chain *chaintest.Chain, signer certificate.MemberID) certificate.SignedStatement {
	block := chain.Append(time.Second, []byte("an entry that is longer than its framing"))
	return chain.Sign(signer, certificate.Statement{Kind: certificate.KindPrepare, Epoch: block.Epoch, Height: block.Height, Hash: block.Hash()})
}

func newRequest(principal string) []byte {
	request := certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(time.Now(), [10]byte{}), Principal: principal, Action: "open", Resource: "gate/1",
	}
	return request.Encode()
}

func newCut() *wire.Cut {
	return &wire.Cut{Height: 1, Inline: []wire.InlineGroup{{Inputs: wire.Inputs{newRequest("eng-0000")}}}}
}

// newBatch returns a batch of origin, which has another member's inputs unless that is 0.
func newBatch(origin certificate.MemberID) *wire.Batch {
	return wire.NewBatch(wire.ViewID{}, origin, wire.Inputs{newRequest("eng-0000"), newRequest("eng-0001")})
}

func isValidOrdering(chain *chaintest.Chain, hash certificate.Hash, signature certificate.Signature) bool {
	return certificate.VerifySignature(chain.Council.Membership().Members()[0].SigningKey, wire.GetOrderingBytes(chain.Council.ID(), hash), signature)
}

func hasValidSignature(chain *chaintest.Chain, cut *wire.Cut) bool {
	return certificate.VerifySignature(chain.Council.Membership().Members()[0].SigningKey, new(cut.GetStatement(cut.Hash())).SigningBytes(chain.Council.ID()), cut.Signature)
}

func TestEquivocatingLeaderSignsTwoCuts(t *testing.T) {
	received := map[certificate.MemberID]*wire.Cut{}
	behavior, chain := newBehavior(t, faults.Fault{Kind: faults.Equivocation}, func(to certificate.MemberID, message wire.Message) {
		received[to] = message.(*wire.Cut)
	})
	cut := newCut()
	if behavior.FilterOutgoing(1, cut) || behavior.FilterOutgoing(2, cut) || received[2].Hash() != cut.Hash() ||
		received[1].Hash() == cut.Hash() || !hasValidSignature(chain, received[1]) {
		t.Errorf("the members got %v, expected the original cut for member 2 and another valid one for member 1", received)
	}
}

func TestCensorshipDropsInlineInputsAndManifestQCs(t *testing.T) {
	behavior, _ := newBehavior(t, faults.Fault{Kind: faults.Censorship, Principal: "eng-0000"}, nil)
	censored, other := newBatch(1), wire.NewBatch(wire.ViewID{}, 2, wire.Inputs{newRequest("eng-0001")})
	forward := &wire.Forward{Inputs: slices.Clone(censored.Inputs)}
	if !behavior.FilterIncoming(1, forward) || len(forward.Inputs) != 1 || !bytes.Equal(forward.Inputs[0], censored.Inputs[1]) {
		t.Errorf("the forward has %d inputs, expected only that of eng-0001", len(forward.Inputs))
	}
	for batch, isAllowed := range map[*wire.Batch]bool{censored: false, other: true} {
		behavior.FilterIncoming(batch.Origin, batch)
		qc := &wire.ManifestQC{Manifest: wire.Manifest{Origin: batch.Origin, Batches: []wire.BatchID{batch.GetID()}}}
		require.Equal(t, "whether the QC is passed on", behavior.FilterIncoming(3, qc), isAllowed)
	}
	require.Equal(t, "whether an acknowledgement is sent", behavior.FilterOutgoing(1, &wire.Ack{}), false)
}

func TestBatchFloodCertifiesForgedRequests(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		received := make(chan wire.Message, 16)
		behavior, chain := newBehavior(t, faults.Fault{Kind: faults.BatchFlood, Rate: 1000}, func(to certificate.MemberID, message wire.Message) {
			if to == 1 {
				received <- message
			}
		})
		behavior.FilterIncoming(1, newCut())
		require.Equal(t, "whether the replica's manifest is sent", behavior.FilterOutgoing(1, &wire.Manifest{Sequence: 7}), false)
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
		defer cancel()
		behavior.Run(ctx)
		manifest, batch := (<-received).(*wire.Manifest), (<-received).(*wire.Batch)
		for _, signer := range []certificate.MemberID{3, 3, 1} {
			behavior.FilterIncoming(signer, &wire.Ack{ManifestHash: manifest.Hash()})
		}
		qc := (<-received).(*wire.ManifestQC)
		if qc.Sequence != 8 || qc.Batches[0] != batch.GetID() || len(batch.Inputs) != 100 || len(qc.Signatures) != 3 ||
			qc.Signatures[2].Signer != 3 || !isValidOrdering(chain, qc.Hash(), qc.Signatures[0].Signature) {
			t.Errorf("the QC is %+v for %d inputs, expected sequence 8, 100 inputs, and the signers 0, 1 and 3", qc, len(batch.Inputs))
		}
	})
}

func TestEquivocationGivesEachPeerOneOfTwoConflictingVotes(t *testing.T) {
	received := map[certificate.MemberID][]certificate.SignedStatement{}
	behavior, chain := newBehavior(t, faults.Fault{Kind: faults.Equivocation}, func(to certificate.MemberID, message wire.Message) {
		received[to] = append(received[to], message.(*wire.Votes).Votes...)
	})
	votes := &wire.Votes{Votes: []certificate.SignedStatement{newVote(chain, 0)}}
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
	own, other := newVote(chain, 0), newVote(chain, 2)
	behavior.FilterOutgoing(1, &wire.Votes{Votes: []certificate.SignedStatement{other, own}})
	if len(received) != 1 || received[0] != own || !behavior.FilterOutgoing(1, newBatch(0)) || behavior.FilterOutgoing(1, newBatch(2)) {
		t.Errorf("member 1 got the votes %v, expected only the sender's own vote and batch", received)
	}
}

func TestCorruptRelayedAltersAnotherMembersBatch(t *testing.T) {
	var received *wire.Batch
	behavior, _ := newBehavior(t, faults.Fault{Kind: faults.CorruptRelayed}, func(_ certificate.MemberID, message wire.Message) {
		received = message.(*wire.Batch)
	})
	original := newBatch(2)
	if behavior.FilterOutgoing(1, original) || received.Origin != original.Origin || received.GetID() == original.GetID() {
		t.Errorf("member 1 got %v, expected only another batch of the same origin", received)
	}
}

func TestSlowRelayedDelaysOnlyOtherMembersBatches(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var delay time.Duration
		start := time.Now()
		behavior, _ := newBehavior(t, faults.Fault{Kind: faults.SlowRelayed, DelayMilliseconds: 40}, func(certificate.MemberID, wire.Message) {
			delay = time.Since(start)
		})
		isOwnSent, isOtherSent := behavior.FilterOutgoing(1, newBatch(0)), behavior.FilterOutgoing(1, newBatch(2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		behavior.Run(ctx)
		if !isOwnSent || isOtherSent || delay != 40*time.Millisecond {
			t.Errorf("sent at once: own %t, other %t; delay %v; expected true, false and 40ms", isOwnSent, isOtherSent, delay)
		}
	})
}

func TestFloodSendsEveryKindWithinItsBandwidth(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const kindCount = 14
		var secondsWithMessages [kindCount]bool
		byteCount := 0
		behavior, chain := newBehavior(t, faults.Fault{Kind: faults.Flood, Rate: 100}, func(_ certificate.MemberID, message wire.Message) {
			secondsWithMessages[time.Now().Second()%kindCount], byteCount = true, byteCount+wire.EstimateSize(message)
		})
		behavior.FilterIncoming(1, newCut())
		behavior.FilterOutgoing(1, &wire.Votes{Votes: []certificate.SignedStatement{newVote(chain, 0)}})
		ctx, cancel := context.WithTimeout(t.Context(), kindCount*time.Second)
		defer cancel()
		behavior.Run(ctx)
		for second, hasMessages := range secondsWithMessages {
			if !hasMessages {
				t.Errorf("nothing was sent in second %d", second)
			}
		}
		if byteCount < 200e6 || byteCount > 300e6 {
			t.Errorf("sent %d bytes, expected two seconds at 1 Gbit/s and little more", byteCount)
		}
	})
}

func TestResponseFaultsAndClockSkew(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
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

func TestBadRelayPosesAsTheBestRelayOfItsSite(t *testing.T) {
	var sent []wire.Heartbeat
	behavior, _ := newBehavior(t, faults.Fault{Kind: faults.DropRelayed}, func(_ certificate.MemberID, message wire.Message) {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
			sent = append(sent, *heartbeat)
		}
	})
	isPassed := behavior.FilterOutgoing(2, &wire.Heartbeat{View: 3, Route: wire.Route{HasRelay: true, Relay: 2}, ResponseDelay: time.Second})
	if isPassed || len(sent) != 1 || sent[0] != (wire.Heartbeat{View: 3}) {
		t.Errorf("isPassed is %t and the sent heartbeats are %+v, expected false and one without a relay or a response delay", isPassed, sent)
	}
}
