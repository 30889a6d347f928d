package checkpoint

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// testMember is a running collector that records what it sends.
type testMember struct {
	*Collector
	chain     *chaintest.Chain
	broadcast []certificate.SignedStatement
}

// startMember must be called inside a synctest bubble.
func startMember(t *testing.T, chain *chaintest.Chain, id certificate.MemberID) *testMember {
	member := &testMember{chain: chain}
	member.Collector = NewCollector(Config{
		CouncilID: chain.Council.ID(),
		Sign: func(header *certificate.Header, _ *certificate.Membership) (certificate.SignedStatement, bool) {
			return chain.Sign(id, certificate.CheckpointStatement(header)), true
		},
		Broadcast: func(cosignature certificate.SignedStatement) {
			member.broadcast = append(member.broadcast, cosignature)
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go member.Run(ctx)
	return member
}

func (m *testMember) commitTip() {
	m.Commit(&m.chain.Tip, m.chain.Council.Membership())
	synctest.Wait()
}

func (m *testMember) receiveFrom(statement certificate.Statement, signers ...certificate.MemberID) {
	for _, id := range signers {
		m.Receive(id, m.chain.Sign(id, statement))
	}
}

func (m *testMember) verifyNote(t *testing.T) *certificate.Checkpoint {
	t.Helper()
	checkpoint, err := m.chain.Council.VerifyCheckpoint(m.LatestNote())
	if err != nil {
		t.Fatal(err)
	}
	return checkpoint
}

// runWithMember runs test on member 0 of 4, after it has committed one block.
func runWithMember(t *testing.T, test func(t *testing.T, member *testMember, statement certificate.Statement)) {
	virtualtime.Test(t, func(t *testing.T) {
		member := startMember(t, chaintest.New(t, 4), 0)
		member.chain.Append(time.Second, []byte("entry"))
		member.commitTip()
		test(t, member, certificate.CheckpointStatement(&member.chain.Tip))
	})
}

func TestServesOnlyWithQuorum(t *testing.T) {
	runWithMember(t, func(t *testing.T, member *testMember, statement certificate.Statement) {
		member.receiveFrom(statement, 1, 1, 0)
		if note := member.LatestNote(); note != nil {
			t.Fatalf("served a note with 2 of 4 cosignatures:\n%s", note)
		}
		for _, signer := range []certificate.MemberID{2, 3} {
			member.receiveFrom(statement, signer)
			if checkpoint := member.verifyNote(t); checkpoint.Root != statement.Hash || len(checkpoint.Cosignatures) != int(signer)+1 {
				t.Fatalf("after member %d: root %s with %d cosignatures", signer, checkpoint.Root, len(checkpoint.Cosignatures))
			}
		}
	})
}

func TestCosignsFirstBlockOfEachSecondAndSeals(t *testing.T) {
	runWithMember(t, func(t *testing.T, member *testMember, _ certificate.Statement) {
		for height := 2; height <= 9; height++ { // block times 1.4 s to 4.2 s
			member.chain.Append(400*time.Millisecond, []byte("entry"))
			member.chain.Tip.Sealed = height == 5
			if height != 8 { // a gap hides whether block 9 starts a second
				member.commitTip()
			}
		}
		var sizes []uint64
		for _, cosignature := range member.broadcast {
			sizes = append(sizes, cosignature.Height)
		}
		if expected := []uint64{1, 4, 5, 6}; !slices.Equal(sizes, expected) {
			t.Errorf("cosigned sizes %v, expected %v", sizes, expected)
		}
		if own, _ := member.OwnCosignature(); own != member.broadcast[3] {
			t.Errorf("OwnCosignature is for size %d, expected 6", own.Height)
		}
	})
}

func TestBadLineIsNeverServed(t *testing.T) {
	corruptions := map[string]func(*testMember, *certificate.SignedStatement){
		"invalid signature": func(_ *testMember, line *certificate.SignedStatement) { line.Signature[0] ^= 1 },
		"other signer": func(m *testMember, line *certificate.SignedStatement) {
			line.Signature = m.chain.Sign(1, line.Statement).Signature
		},
		"not a member": func(_ *testMember, line *certificate.SignedStatement) { line.Signer = 200 },
		"other root": func(m *testMember, line *certificate.SignedStatement) {
			line.Hash[0] ^= 1
			*line = m.chain.Sign(3, line.Statement)
		},
		"other time": func(m *testMember, line *certificate.SignedStatement) {
			line.View--
			*line = m.chain.Sign(3, line.Statement)
		},
		"time overflow": func(m *testMember, line *certificate.SignedStatement) {
			line.View = 1 << 63
			*line = m.chain.Sign(3, line.Statement)
		},
		"other kind": func(m *testMember, line *certificate.SignedStatement) {
			line.Kind = certificate.KindCommit
			*line = m.chain.Sign(3, line.Statement)
		},
	}
	for name, corrupt := range corruptions {
		t.Run(name, func(t *testing.T) {
			runWithMember(t, func(t *testing.T, member *testMember, statement certificate.Statement) {
				bad := member.chain.Sign(3, statement)
				corrupt(member, &bad)
				member.Receive(3, bad)
				member.receiveFrom(statement, 1, 2)
				if count := len(member.verifyNote(t).Cosignatures); count != 3 {
					t.Fatalf("served %d cosignatures, expected 3", count)
				}
				// A bad line neither blocks nor displaces the good one.
				member.receiveFrom(statement, 3)
				member.Receive(2, bad)
				if count := len(member.verifyNote(t).Cosignatures); count != 4 {
					t.Fatalf("served %d cosignatures, expected 4", count)
				}
			})
		})
	}
}

func TestEarlyCosignaturesCountDespiteFlood(t *testing.T) {
	runWithMember(t, func(t *testing.T, member *testMember, _ certificate.Statement) {
		for _, entries := range [][][]byte{{[]byte("next")}, nil} { // a growing log, then an idle one
			member.chain.Append(time.Second, entries...)
			statement := certificate.CheckpointStatement(&member.chain.Tip)
			member.receiveFrom(statement, 1, 2)
			for size := range uint64(10 * maxEarlyCount) {
				member.Receive(3, certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindCheckpoint, Height: 100 + size}, Signer: 1})
			}
			member.commitTip()
			if checkpoint := member.verifyNote(t); checkpoint.LogSize != 2 || checkpoint.Time.Unix() != int64(statement.View) {
				t.Fatalf("serves size %d at %s, expected size 2 at %d", checkpoint.LogSize, checkpoint.Time, statement.View)
			}
		}
		if count := len(member.early[3]); count != maxEarlyCount {
			t.Errorf("holds %d early cosignatures of one peer, expected %d", count, maxEarlyCount)
		}
	})
}

func TestServedCheckpointNeverRegresses(t *testing.T) {
	runWithMember(t, func(t *testing.T, member *testMember, old certificate.Statement) {
		member.chain.Append(time.Second, []byte("next"))
		member.commitTip()
		member.receiveFrom(certificate.CheckpointStatement(&member.chain.Tip), 1, 2)
		member.receiveFrom(old, 1, 2, 3)
		for range 3 * maxRoundCount { // no quorum cosigns these
			member.chain.Append(time.Second, []byte("later"))
			member.commitTip()
		}
		if size := member.verifyNote(t).LogSize; size != 2 || len(member.rounds) != maxRoundCount {
			t.Errorf("serves size %d and holds %d rounds, expected 2 and %d", size, len(member.rounds), maxRoundCount)
		}
	})
}

func TestFollowsKeyRotationOnIdleLog(t *testing.T) {
	runWithMember(t, func(t *testing.T, member *testMember, statement certificate.Statement) {
		member.receiveFrom(statement, 1, 2)
		member.chain.Seal(member.chain.NewMembership(1, 4))
		member.chain.Append(time.Second)
		member.receiveFrom(certificate.CheckpointStatement(&member.chain.Tip), 2, 3)
		member.commitTip()
		if count := len(member.verifyNote(t).Cosignatures); count != 3 {
			t.Errorf("%d cosignatures by new keys, expected 3", count)
		}
	})
}
