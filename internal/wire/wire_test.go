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

	"github.com/bulwark-council/bulwark/certificate"
)

var updateFixtures = flag.Bool("update", false, "rewrite the golden fixtures in testdata")

// makeSamples returns a message of every type, with every encoded field set.
func makeSamples() []Message {
	sign := func(kind certificate.StatementKind) certificate.SignedStatement {
		statement := certificate.Statement{Kind: kind, Epoch: 1, View: 2, Height: 3, Hash: certificate.Hash{4}}
		return certificate.SignedStatement{Statement: statement, Signer: 5, Signature: certificate.Signature{6}}
	}
	vote, viewChange, watermark := sign(certificate.KindPrepare), sign(certificate.KindViewChange), sign(certificate.KindWatermark)
	cosignature := sign(certificate.KindCheckpoint)
	viewChange.LockView, cosignature.Epoch = 1, 0
	qc := &certificate.QC{Statement: vote.Statement, Signers: []certificate.MemberID{0, 9}, Signatures: []certificate.Signature{{7}, {8}}}
	block := &certificate.Block{Header: certificate.Header{Epoch: 1, Height: 3, Time: 9, Sealed: true}, Entries: [][]byte{{1, 2}, {3}}}
	view, inputs := ViewID{Epoch: 1, View: 2}, Inputs{{1, 2}, {3}}
	batch := NewBatch(view, 3, inputs)
	manifest := Manifest{ViewID: view, Origin: 3, Sequence: 4, Batches: []BatchID{batch.GetID()}}
	return []Message{
		&Heartbeat{
			State: StateObserver, Availability: AvailabilityStopping, Epoch: 1, View: 2, TargetView: 3, HasBase: true, CommittedHeight: 4, PreparedHeight: 5, Fence: 13,
			SentAt: 6, Echo: 7, ProcessingDelay: 8, WriteDelay: 9, CutHeight: 10, NextCutHash: certificate.Hash{14}, BlockCost: 11, Watermark: &watermark,
			Route: Route{HasRelay: true, Relay: 12}, ResponseDelay: 15, HasMissedDeadline: true,
		},
		&Cut{
			ViewID: view, Height: 3, Time: 4, DefersRejoins: true, DefersRedemptions: true, Entries: []Entry{manifest.GetEntry(), {Origin: 9, Sequence: 1}},
			Inline: []InlineGroup{{Origin: 1, Inputs: inputs}}, Overdue: []byte{7}, InheritedPart: []byte{5}, Signature: certificate.Signature{6},
		},
		&Votes{Votes: []certificate.SignedStatement{vote, sign(certificate.KindCommit)}, DefersCommit: true},
		&QC{QC: *qc},
		&ViewChange{Statement: viewChange, Lock: qc},
		&NewView{Statement: sign(certificate.KindNewView), ViewChanges: []certificate.SignedStatement{viewChange}, HighestLock: qc},
		&Gossip{Statements: []certificate.SignedStatement{vote}},
		&BlockRequest{Hash: certificate.Hash{1}, AboveHeight: 2},
		&Blocks{Blocks: []*certificate.Block{block}},
		&Forward{Inputs: inputs},
		&RecoveryRequest{Nonce: certificate.Hash{1}, Epoch: 2},
		&RecoveryReply{
			Nonce: certificate.Hash{1}, Statements: []certificate.SignedStatement{watermark}, CommitQC: qc,
			Position: &SignerPosition{Epoch: 2, View: 3, LockHeight: 4, IsFirstProcess: true},
		},
		&Cosignature{SignedStatement: cosignature},
		&QCRequest{Epoch: 1},
		&ClockRequest{RequestedAt: 1},
		&ClockReply{RequestedAt: 1, SteadyTime: 2, CouncilTime: 3},
		batch,
		&manifest,
		&Ack{ManifestHash: manifest.Hash(), Signature: certificate.Signature{1}},
		&ManifestQC{Manifest: manifest, Signatures: []MemberSignature{{Signer: 1, Signature: certificate.Signature{2}}}},
		&CutRequest{ViewID: view, AboveHeight: 3, DemandedHeight: 4, Timed: []Entry{{Origin: 2, Sequence: 5}}},
		&ManifestRequest{Entry: manifest.GetEntry()},
		&BatchRequest{Origin: 3, ID: batch.GetID()},
		&OverdueOffer{Input: []byte{1, 2}},
		&OverdueForward{Input: []byte{1, 2}, IsCostly: true},
	}
}

func TestEveryTypeRoundTripsAndMatchesFixture(t *testing.T) {
	const path = "testdata/messages-v6.txt"
	var listing strings.Builder
	for _, message := range makeSamples() {
		if decoded, err := Decode(Encode(message)); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%+v decodes to %+v, %v", message, decoded, err)
		}
		fmt.Fprintf(&listing, "*wire.%s %x\n", GetName(message), Encode(message))
	}
	if len(makeSamples()) != len(constructors) {
		t.Errorf("%d samples cover %d message types", len(makeSamples()), len(constructors))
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
	fullGroup := make(Inputs, MaxInlineSize)
	malformed := [][]byte{
		{version, 0}, {version, 255},
		Encode(&Heartbeat{State: StateObserver + 1}),
		Encode(&OverdueOffer{}), Encode(&OverdueOffer{Input: make([]byte, MaxOverdueSize+1)}),
		Encode(&OverdueForward{}), Encode(&OverdueForward{Input: make([]byte, MaxOverdueSize+1)}), Encode(&Cut{Overdue: make([]byte, MaxOverdueSize+1)}),
		Encode(&Heartbeat{Echo: -1}),
		Encode(&Forward{Inputs: make(Inputs, MaxInlineSize+1)}),
		Encode(&Batch{Inputs: Inputs{make([]byte, MaxBatchSize*UnitSize+1)}}),
		Encode(&Manifest{Batches: make([]BatchID, MaxBatchCount+1)}),
		Encode(&Manifest{Batches: slices.Repeat([]BatchID{{Size: MaxBatchSize}}, MaxManifestSize/MaxBatchSize+1)}),
		Encode(&Cut{Entries: make([]Entry, 2)}),
		Encode(&Cut{Inline: make([]InlineGroup, 2)}),
		Encode(&CutRequest{Timed: make([]Entry, 2)}),
		Encode(&Cut{Inline: []InlineGroup{{Origin: 0, Inputs: make(Inputs, MaxInlineSize+1)}}}),
		Encode(&Cut{Inline: []InlineGroup{{0, fullGroup}, {1, fullGroup}, {2, fullGroup}, {3, fullGroup}, {4, make(Inputs, 1)}}}),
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
		if message, err := Decode(frame); err == nil {
			t.Errorf("%.100x decodes to a %T", frame, message)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range makeSamples() {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if message, err := Decode(frame); err == nil && !bytes.Equal(Encode(message), frame) {
			t.Fatalf("a %T has two encodings: %x and %x", message, frame, Encode(message))
		}
	})
}
