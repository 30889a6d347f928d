package wire

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

var updateFixtures = flag.Bool("update", false, "rewrite the golden fixtures in testdata")

// makeSamples returns a message of every type, with every encoded field set.
func makeSamples() []Message {
	sign := func(kind certificate.StatementKind) certificate.SignedStatement {
		statement := certificate.Statement{Kind: kind, Epoch: 1, View: 2, Height: 3, Hash: certificate.Hash{4}}
		return certificate.SignedStatement{Statement: statement, Signer: 5, Signature: certificate.Signature{6}}
	}
	vote, viewChange, watermark := sign(certificate.KindPrepare), sign(certificate.KindViewChange), sign(certificate.KindWatermark)
	rejoin, cosignature := sign(certificate.KindRejoin), sign(certificate.KindCheckpoint)
	viewChange.LockView, cosignature.Epoch, rejoin.View, rejoin.Height = 1, 0, 0, 0
	qc := &certificate.QC{Statement: vote.Statement, Signers: []certificate.MemberID{0, 9}, Signatures: []certificate.Signature{{7}, {8}}}
	block := &certificate.Block{Header: certificate.Header{Epoch: 1, Height: 3, Time: 9, Sealed: true}, Entries: [][]byte{{1, 2}, {3}}}
	return []Message{
		&Heartbeat{
			State: StateObserver, Availability: AvailabilityStopping, Epoch: 1, View: 2, TargetView: 3, HasBase: true, CommittedHeight: 4, PreparedHeight: 5, Fence: 13,
			SentAt: 6, Echo: 7, ProcessingDelay: 8, WriteDelay: 9, UnitDelay: 10, BlockCost: 11, Watermark: &watermark,
			Route: Route{HasRelay: true, Relay: 12, TakesBundles: true}, NeedsPrepareVotes: true, NeedsCommitVotes: true,
		},
		&Proposal{Vote: vote, Block: block, Relayed: []certificate.MemberID{8, 9}},
		&Votes{Votes: []certificate.SignedStatement{vote, sign(certificate.KindCommit)}, DefersCommit: true},
		&QC{QC: *qc},
		&ViewChange{Statement: viewChange, Lock: qc},
		&NewView{Statement: sign(certificate.KindNewView), ViewChanges: []certificate.SignedStatement{viewChange}, HighestLock: qc},
		&Gossip{Statements: []certificate.SignedStatement{vote}},
		&BlockRequest{Hash: certificate.Hash{1}, AboveHeight: 2},
		&Blocks{Blocks: []*certificate.Block{block}},
		&Forward[*state.Input]{Mode: ForwardTimed, Inputs: []*state.Input{state.NewRejoinInput(rejoin)}},
		&RecoveryRequest{Nonce: certificate.Hash{1}, Epoch: 2},
		&RecoveryReply{
			Nonce: certificate.Hash{1}, Statements: []certificate.SignedStatement{watermark}, CommitQC: qc,
			Position: &SignerPosition{Epoch: 2, View: 3, LockHeight: 4, IsFirstProcess: true},
		},
		&Cosignature{SignedStatement: cosignature},
		&QCRequest{Epoch: 1},
		&Bundle{QC: *qc},
		&ClockRequest{RequestedAt: 1},
		&ClockReply{RequestedAt: 1, SteadyTime: 2, CouncilTime: 3},
	}
}

func TestEveryTypeRoundTripsAndMatchesFixture(t *testing.T) {
	const path = "testdata/messages-v4.txt"
	var listing strings.Builder
	for _, message := range makeSamples() {
		if decoded, err := Decode(Encode(message), state.ParseInput); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%+v decodes to %+v, %v", message, decoded, err)
		}
		fmt.Fprintf(&listing, "*wire.%s %x\n", GetName(message), Encode(message))
	}
	if len(makeSamples()) != len(constructors)+1 { // Forward has no constructor
		t.Errorf("%d samples cover %d message types", len(makeSamples()), len(constructors)+1)
	}
	if *updateFixtures {
		if err := os.WriteFile(path, []byte(listing.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if fixture, err := os.ReadFile(path); err != nil || string(fixture) != listing.String() {
		t.Errorf("the encodings differ from %s (read error: %v)", path, err)
	}
}

func TestDecodeRejectsMalformedFrames(t *testing.T) {
	malformed := [][]byte{
		{version, 0}, {version, 255},
		Encode(&Heartbeat{State: StateObserver + 1}),
		Encode(&Heartbeat{Echo: -1}),
		Encode(&Forward[*state.Input]{Mode: ForwardTimed + 1}),
		Encode(&Votes{Votes: make([]certificate.SignedStatement, 1)}),
		Encode(&Votes{Votes: slices.Repeat([]certificate.SignedStatement{{Statement: certificate.Statement{Kind: certificate.KindCommit}}}, MaxStatementCount+1)}),
		Encode(&Blocks{Blocks: slices.Repeat([]*certificate.Block{{}}, MaxBlockCount+1)}),
	}
	for _, message := range makeSamples() {
		frame := Encode(message)
		malformed = append(malformed, slices.Concat(frame, []byte{0}), slices.Concat([]byte{version + 1}, frame[1:]))
		for length := range frame {
			malformed = append(malformed, frame[:length])
		}
	}
	for _, frame := range malformed {
		if message, err := Decode(frame, state.ParseInput); err == nil {
			t.Errorf("%.100x decodes to a %T", frame, message)
		}
	}
}

// A member keeps inputs for seconds, and must not keep their large frames with them.
func TestForwardedInputDoesNotAliasFrame(t *testing.T) {
	input := state.NewRejoinInput(certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1}})
	request := certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(time.UnixMilli(1), [10]byte{}), Principal: "eng-0000", Action: "a", Resource: "r",
	}
	requestInput, err := state.NewRequestInput(request.Encode())
	if err != nil {
		t.Fatal(err)
	}
	frame := Encode(&Forward[*state.Input]{Inputs: []*state.Input{input, requestInput}})
	original := bytes.Clone(frame)
	decoded, err := Decode(frame, state.ParseInput)
	if clear(frame); err != nil || !bytes.Equal(Encode(decoded), original) {
		t.Fatalf("the inputs changed with their frame (decode error: %v)", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range makeSamples() {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if message, err := Decode(frame, state.ParseInput); err == nil && !bytes.Equal(Encode(message), frame) {
			t.Fatalf("a %T has two encodings: %x and %x", message, frame, Encode(message))
		}
	})
}
