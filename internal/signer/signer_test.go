package signer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wal"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const testDataPath = "/data"

var (
	testKey        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testSeal       = BlockID{Hash: certificate.Hash{1}}
	testWALOptions = wal.Options{FileSize: 16 << 10}
)

func openSigner(t testing.TB, fileSystem *memdisk.Disk) (*Signer, *Stored) {
	t.Helper()
	signer, stored, err := Open(fileSystem, testDataPath, NewKeyring(certificate.Hash{}, 0, []ed25519.PrivateKey{testKey}), 0, testWALOptions)
	require.NoError(t, err)
	signer.SelectKey(certificate.PublicKeyOf(testKey))
	return signer, stored
}

// createSigner returns a voting signer in view 0 of epoch 1.
func createSigner(t testing.TB, fileSystem *memdisk.Disk) *Signer {
	t.Helper()
	require.NoError(t, InitializeWith(fileSystem, testDataPath, testWALOptions))
	signer, _ := openSigner(t, fileSystem)
	require.NoError(t, signer.EnterEpoch(1, testSeal))
	releaseStatements(t, signer)
	return signer
}

// releaseStatements writes the next batch and returns the statements released.
func releaseStatements(t testing.TB, signer *Signer) (statements []certificate.SignedStatement) {
	t.Helper()
	batch := signer.TakeBatch()
	if batch == nil {
		return nil
	}
	require.NoError(t, batch.Write(0))
	for _, message := range signer.Release(batch) {
		switch message := message.(type) {
		case *wire.Votes:
			statements = append(statements, message.Votes...)
		case *wire.ViewChange:
			statements = append(statements, message.Statement)
		case *wire.NewView:
			statements = append(statements, message.Statement)
		}
	}
	return statements
}

// makeChild returns a child of parent. Different variants have different hashes.
func makeChild(parent BlockID, variant int) (*certificate.Block, BlockID) {
	block := &certificate.Block{Header: certificate.Header{Epoch: 1, Height: parent.Height + 1, Parent: parent.Hash, Time: certificate.Timestamp(variant)}}
	return block, BlockID{block.Height, block.Hash()}
}

// makePrepareQC returns a QC without valid signatures: the caller of a Signer verifies them.
func makePrepareQC(view uint64, block BlockID) *certificate.QC {
	return &certificate.QC{
		Statement: certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, View: view, Height: block.Height, Hash: block.Hash},
		Signers:   []certificate.MemberID{1}, Signatures: make([]certificate.Signature, 1),
	}
}

func makeNewView(view uint64, base BlockID) *wire.NewView {
	return &wire.NewView{Statement: certificate.SignedStatement{
		Statement: certificate.Statement{Kind: certificate.KindNewView, Epoch: 1, View: view, Height: base.Height, Hash: base.Hash},
	}}
}

func TestVotingRulesHoldAcrossPowerLoss(t *testing.T) {
	first, firstID := makeChild(testSeal, 0)
	sibling, siblingID := makeChild(testSeal, 1)
	second, secondID := makeChild(firstID, 0)
	siblingChild, _ := makeChild(siblingID, 0)
	third, _ := makeChild(secondID, 0)
	steps := []struct {
		description string
		isAllowed   bool
		run         func(*Signer) error
	}{
		{"prepare that skips a height", false, func(s *Signer) error { return s.SignPrepare(second, nil) }},
		{"prepare of the seal's child", true, func(s *Signer) error { return s.SignPrepare(first, nil) }},
		{"second prepare at one height", false, func(s *Signer) error { return s.SignPrepare(sibling, nil) }},
		{"prepare on another branch", false, func(s *Signer) error { return s.SignPrepare(siblingChild, nil) }},
		{"prepare above a QC of another view", false, func(s *Signer) error { return s.SignPrepare(third, makePrepareQC(1, secondID)) }},
		{"prepare above a QC of this view", true, func(s *Signer) error { return s.SignPrepare(third, makePrepareQC(0, secondID)) }},
		{"commit", true, func(s *Signer) error { return s.SignCommit(makePrepareQC(0, secondID)) }},
		{"commit that lowers the lock", false, func(s *Signer) error { return s.SignCommit(makePrepareQC(0, firstID)) }},
		{"commit in a later view", false, func(s *Signer) error { return s.SignCommit(makePrepareQC(1, secondID)) }},
		{"view change", true, func(s *Signer) error { return s.SignViewChange(2) }},
		{"second view change for one view", false, func(s *Signer) error { return s.SignViewChange(2) }},
		{"commit in the view that was left", false, func(s *Signer) error { return s.SignCommit(makePrepareQC(0, BlockID{Height: 3})) }},
		{"prepare without a new view", false, func(s *Signer) error { return s.SignPrepare(sibling, nil) }},
		{"new view of another view", false, func(s *Signer) error { return s.AcceptNewView(makeNewView(1, secondID)) }},
		{"new view", true, func(s *Signer) error { return s.AcceptNewView(makeNewView(2, secondID)) }},
		{"second new view", false, func(s *Signer) error { return s.AcceptNewView(makeNewView(2, siblingID)) }},
		{"own new view after another", false, func(s *Signer) error { return s.SignNewView(nil, nil) }},
		{"prepare of a child before the base", false, func(s *Signer) error { return s.SignPrepare(third, nil) }},
		{"prepare of the base", true, func(s *Signer) error { return s.SignPrepare(second, nil) }},
		{"entry into the current epoch", false, func(s *Signer) error { return s.EnterEpoch(1, testSeal) }},
		{"becoming an observer", true, func(s *Signer) error { s.BecomeObserver(s.key); return nil }},
		{"observer's prepare", false, func(s *Signer) error { return s.SignPrepare(third, nil) }},
		{"observer's view change", false, func(s *Signer) error { return s.SignViewChange(3) }},
		{"observer's entry into an epoch", false, func(s *Signer) error { return s.EnterEpoch(2, secondID) }},
		{"rejoin", true, func(s *Signer) error { return s.Rejoin(2, secondID) }},
		{"view change after the rejoin", true, func(s *Signer) error { return s.SignViewChange(1) }},
	}
	fileSystem := memdisk.New(0)
	signer := createSigner(t, fileSystem)
	for _, step := range steps {
		err := step.run(signer)
		if step.isAllowed && err != nil || !step.isAllowed && !errors.Is(err, ErrRuleViolation) {
			t.Fatalf("%s: got %v, expected isAllowed = %t", step.description, err, step.isAllowed)
		}
		releaseStatements(t, signer)
		expected := *signer.Released()
		fileSystem.Crash(memdisk.LoseUnsynced)
		if signer, _ = openSigner(t, fileSystem); !reflect.DeepEqual(*signer.Released(), expected) {
			t.Fatalf("%s: the state after a restart is %+v, expected %+v", step.description, *signer.Released(), expected)
		}
	}
}

// Whatever its caller asks for, and wherever it crashes, a signer never
// releases two statements that would convict it.
func TestArbitraryCallerCannotObtainEvidence(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := memdisk.New(seed)
		signer := createSigner(t, fileSystem)
		blocks := []BlockID{testSeal}
		var released []certificate.SignedStatement
		for range 300 {
			target, view := blocks[len(blocks)-1-random.IntN(min(len(blocks), 4))], signer.Current().View+random.Uint64N(3)-1
			switch random.IntN(9) { // Refusals are expected, so errors are ignored.
			case 0, 1:
				block, id := makeChild(target, random.IntN(2))
				blocks = append(blocks, id)
				_ = signer.SignPrepare(block, makePrepareQC(view, target))
			case 2, 3:
				_ = signer.SignCommit(makePrepareQC(view, target))
			case 4:
				_ = signer.SignViewChange(view % 1000)
			case 5:
				_ = signer.SignNewView(nil, makePrepareQC(view, target))
			case 6, 7:
				released = append(released, releaseStatements(t, signer)...)
			case 8:
				if batch := signer.TakeBatch(); batch != nil {
					fileSystem.FailAfter(random.IntN(3))
					_ = batch.Write(0)
				}
				fileSystem.Crash(memdisk.CrashMode(random.IntN(4)))
				signer, _ = openSigner(t, fileSystem)
			}
		}
		for i := range released {
			if !signer.Current().Covers(&released[i].Statement) {
				t.Fatalf("seed %d: the state does not cover the released %+v", seed, released[i].Statement)
			}
			for j := range i {
				if certificate.Conflicts(&released[i].Statement, &released[j].Statement) {
					t.Fatalf("seed %d: released %+v and %+v", seed, released[j].Statement, released[i].Statement)
				}
			}
		}
	}
}

func TestWatermarkCountsOnlyReleasedSignatures(t *testing.T) {
	signer := createSigner(t, memdisk.New(0))
	require.NoError(t, signer.SignViewChange(1))
	if watermark := signer.SignWatermark(certificate.Hash{}); watermark != nil {
		t.Fatalf("the watermark is %d before any release", watermark.Height)
	}
	before := *signer.Released()
	releaseStatements(t, signer)
	watermark := signer.SignWatermark(certificate.Hash{})
	if watermark.Height != 1 || before.Covers(&watermark.Statement) || !signer.Released().Covers(&watermark.Statement) {
		t.Fatalf("the watermark %d does not separate the states before and after the release", watermark.Height)
	}
}

func TestSignaturesMadeBeforeRollbackWasFoundAreNeverReleased(t *testing.T) {
	for _, hasRejoined := range []bool{false, true} {
		signer := createSigner(t, memdisk.New(0))
		require.NoError(t, signer.SignViewChange(1))
		inFlight := signer.TakeBatch()
		require.NoError(t, signer.SignViewChange(2))
		signer.BecomeObserver(signer.key)
		if hasRejoined { // A slow fsync outlasts the rejoin.
			require.NoError(t, signer.Rejoin(2, testSeal))
		}
		require.NoError(t, inFlight.Write(0))
		if count := len(signer.Release(inFlight)) + len(releaseStatements(t, signer)); count != 0 {
			t.Errorf("hasRejoined %t: %d messages were released", hasRejoined, count)
		}
	}
}

func TestVotedHeightCoversTheLockAcrossAViewChangeAndARestart(t *testing.T) {
	fileSystem := memdisk.New(0)
	signer := createSigner(t, fileSystem)
	first, firstID := makeChild(testSeal, 0)
	_, secondID := makeChild(firstID, 0)
	requireHeight := func(expected uint64, errs ...error) {
		t.Helper()
		require.NoError(t, errors.Join(errs...))
		if releaseStatements(t, signer); signer.GetVotedHeight() != expected {
			t.Fatalf("the voted height is %d, expected %d", signer.GetVotedHeight(), expected)
		}
	}
	requireHeight(1, signer.SignPrepare(first, nil))
	requireHeight(2, signer.SignCommit(makePrepareQC(0, secondID)))
	requireHeight(2, signer.SignViewChange(1), signer.AcceptNewView(makeNewView(1, firstID)), signer.SignPrepare(first, nil))
	fileSystem.Crash(memdisk.LoseUnsynced)
	signer, _ = openSigner(t, fileSystem)
	requireHeight(2)
}

func TestStateDoesNotCoverAnotherVoteOfTheSameRank(t *testing.T) {
	signer := createSigner(t, memdisk.New(0))
	block, _ := makeChild(testSeal, 0)
	require.NoError(t, signer.SignPrepare(block, nil))
	other := signer.Current().Prepare.Statement
	other.Hash[0] ^= 1
	if signer.Current().Covers(&other) {
		t.Error("the state covers a vote for another block")
	}
}

func TestMissingOrDamagedWALMakesDurableObserver(t *testing.T) {
	damaged := memdisk.New(0)
	createSigner(t, damaged)
	require.NoError(t, damaged.FlipBit(testDataPath+"/wal/wal-0", 4096+30, 0))
	for _, fileSystem := range []*memdisk.Disk{memdisk.New(0), damaged} {
		if _, stored := openSigner(t, fileSystem); stored.Loss == nil {
			t.Error("Open did not report the loss")
		}
		fileSystem.Crash(memdisk.LoseUnsynced)
		if signer, _ := openSigner(t, fileSystem); !signer.Current().Observer {
			t.Error("a second restart ended observer status")
		}
	}
}

func TestRollbackIsDismissedOnlyOnceEveryKeyThatShowedItIsRetired(t *testing.T) {
	first, second := certificate.PublicKey{1}, certificate.PublicKey{2}
	fileSystem := memdisk.New(0)
	signer := createSigner(t, fileSystem)
	restart := func() {
		releaseStatements(t, signer)
		fileSystem.Crash(memdisk.LoseUnsynced)
		signer, _ = openSigner(t, fileSystem)
	}
	signer.BecomeObserver(first)
	restart()
	signer.BecomeObserver(second)
	restart()
	for _, retired := range []certificate.PublicKey{first, second} {
		if signer.DismissRollback(func(key certificate.PublicKey) bool { return key == retired }) {
			t.Fatalf("DismissRollback succeeded with only the key %s retired", retired)
		}
	}
	isRetired := func(certificate.PublicKey) bool { return true }
	if !signer.DismissRollback(isRetired) {
		t.Fatal("DismissRollback failed with both keys retired")
	}
	if restart(); signer.Current().Observer || len(signer.Current().RollbackKeys) > 0 {
		t.Errorf("the state after a restart is %+v, expected no observer", signer.Current())
	}

	wiped, _ := openSigner(t, memdisk.New(0))
	if wiped.BecomeObserver(first); wiped.DismissRollback(isRetired) {
		t.Error("DismissRollback succeeded for a member whose WAL was lost")
	}
}

func TestStateCoversTheStatementsThatAreNeverStored(t *testing.T) {
	current := createSigner(t, memdisk.New(0)).Current()
	if rejoin := (certificate.Statement{Kind: certificate.KindRejoin, Epoch: current.Epoch + 1}); !current.Covers(&rejoin) {
		t.Error("a rejoin of the next epoch counts as a lost signature")
	}
}

// makeSampleRecords returns a record of every type that a voting member of the first release has, and the state that they restore.
func makeSampleRecords(t testing.TB) ([][]byte, State) {
	signer := createSigner(t, memdisk.New(0))
	signer.current.FirstNonces = nil
	block, id := makeChild(testSeal, 0)
	qc := makePrepareQC(0, id)
	require.NoError(t, errors.Join(signer.SignPrepare(block, nil), signer.SignCommit(qc), signer.SignViewChange(1), signer.SignNewView(nil, qc)))
	releaseStatements(t, signer)
	watermarks := []certificate.SignedStatement{*signer.SignWatermark(certificate.Hash{2})}
	return append(encodeState(signer.Current(), qc, watermarks), encodeBlockRecord(block)), *signer.Current()
}

func TestGoldenRecords(t *testing.T) {
	const path = "testdata/records-v1.bin"
	records, expected := makeSampleRecords(t)
	encoded := codec.Encode(0, func(builder *cryptobyte.Builder) { codec.AddByteStrings(builder, records) })
	if require.ShouldUpdate() {
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
	}
	fixture, err := os.ReadFile(path)
	require.NoError(t, err)
	state, stored, err := replayRecords(records)
	require.NoError(t, err)
	if !bytes.Equal(encoded, fixture) || !reflect.DeepEqual(state, expected) || len(stored.Blocks) != 1 || len(stored.PeerWatermarks) != 1 {
		t.Fatalf("the records differ from %s, or restore %+v instead of %+v", path, state, expected)
	}
}

func TestGoldenRollbackKeysRecord(t *testing.T) {
	expected := append([]byte{7, 0, 1, 9}, make([]byte, 31)...)
	if record := encodeRollbackKeysRecord([]certificate.PublicKey{{9}}); !bytes.Equal(record, expected) {
		t.Errorf("the record is %x, expected %x", record, expected)
	}
}

func FuzzReplayRecord(f *testing.F) {
	records, _ := makeSampleRecords(f)
	records = append(records, encodeRollbackKeysRecord([]certificate.PublicKey{{9}}))
	for _, record := range records {
		f.Add(record)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		state, stored, err := replayRecords([][]byte{record})
		if err != nil {
			return
		}
		again, _, err := replayRecords(encodeState(&state, stored.CommitQC, stored.PeerWatermarks))
		if err != nil || !reflect.DeepEqual(again, state) {
			t.Fatalf("the state does not round-trip: %v", err)
		}
	})
}
