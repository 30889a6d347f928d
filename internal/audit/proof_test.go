package audit

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestProve(t *testing.T) {
	log := newTestLog(t).grow(1000)
	reader := newTestReader(t, log, Config{})
	for _, index := range []uint64{0, 255, 256, 767, 768, 999} {
		proof, err := reader.Prove(t.Context(), log.Entries[index], index)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := require.Value(certificate.ParseTlogProof(proof.Encoded)).Verify(log.Council); err != nil {
			t.Errorf("index %d: %v", index, err)
		}
	}
	if _, err := reader.Prove(t.Context(), log.Entries[4], 5); !errors.Is(err, ErrNotInLog) {
		t.Errorf("wrong entry: error %v, expected ErrNotInLog", err)
	}
	if _, err := reader.Prove(t.Context(), log.Entries[4], 1000); !errors.Is(err, ErrNoSource) {
		t.Errorf("index beyond the log: error %v, expected ErrNoSource", err)
	}
}

func TestConsistentlyReplacedTileAndBundleAreRejected(t *testing.T) {
	const index = 300
	log := newTestLog(t).grow(1000)
	forged := newTestLog(t).growAltered(1000, index)
	for _, pattern := range []string{"tile/0/001", "tile/0/", "tile/"} { // one tile, one level, every tile
		byzantine := routeByPath("tile/entries/", forged.newHandler(), routeByPath(pattern, forged.newHandler(), log.newHandler()))
		_, err := newTestReader(t, log, Config{}, byzantine, byzantine, byzantine, byzantine).Prove(t.Context(), forged.Entries[index], index)
		if err == nil || !strings.Contains(err.Error(), "inconsistent tile") {
			t.Errorf("%s replaced on every member: error %v", pattern, err)
		}
		reader := newTestReader(t, log, Config{}, byzantine, byzantine, byzantine)
		if _, err := reader.Prove(t.Context(), forged.Entries[index], index); !errors.Is(err, ErrNotInLog) {
			t.Errorf("%s replaced, forged entry: error %v, expected ErrNotInLog", pattern, err)
		}
		if _, err := reader.Prove(t.Context(), log.Entries[index], index); err != nil {
			t.Errorf("%s replaced, true entry: %v", pattern, err)
		}
	}
}

func TestMonitorFollowsAGrowingLog(t *testing.T) {
	log, statePath := newTestLog(t), filepath.Join(t.TempDir(), "state")
	lagging := newTestLog(t).grow(1 + 45).newHandler() // ends at a block boundary of log
	for _, logSize := range []int{1 + 90, 700, 700, 1500} {
		newest, memberCount, err := newTestReader(t, log.grow(logSize), Config{}, lagging, http.NotFoundHandler()).Monitor(t.Context(), statePath)
		if err != nil || newest.Root != log.Tip.Root || memberCount != 3 {
			t.Fatalf("size %d: checkpoint %+v from %d members, error %v", logSize, newest, memberCount, err)
		}
	}
}

func TestMonitorProvesViolations(t *testing.T) {
	log := newTestLog(t).grow(600)
	rolledBack := newTestLog(t).grow(500)
	rolledBack.commit(rolledBack.Append(time.Hour))
	for _, test := range []struct {
		kind  string
		other *testLog
	}{
		{ViolationFork, newTestLog(t).growAltered(600, 300)},
		{ViolationFork, newTestLog(t).growAltered(900, 300)},
		{ViolationRollback, rolledBack},
	} {
		statePath := filepath.Join(t.TempDir(), "state")
		if _, _, err := newTestReader(t, log, Config{}).Monitor(t.Context(), statePath); err != nil {
			t.Fatal(err)
		}
		remembered := string(require.Value(os.ReadFile(statePath)))
		_, _, againstState := newTestReader(t, test.other, Config{}).Monitor(t.Context(), statePath)
		_, _, acrossMembers := newTestReader(t, log, Config{}, test.other.newHandler()).Monitor(t.Context(), "")
		for _, err := range []error{againstState, acrossMembers} {
			violation, _ := errors.AsType[*Violation](err)
			if violation == nil || violation.Kind != test.kind {
				t.Fatalf("error %v, expected a %s", err, test.kind)
			}
			if err := violation.Verify(newTestLog(t).rotateKeys().Council); !errors.Is(err, certificate.ErrSupersededMembership) {
				t.Errorf("under retired keys: error %v, expected ErrSupersededMembership", err)
			}
			if err := violation.Verify(log.Council); err != nil {
				t.Errorf("%s: %v", test.kind, err)
			}
		}
		if string(require.Value(os.ReadFile(statePath))) != remembered {
			t.Errorf("a %s changed the state file", test.kind)
		}
	}
}

func TestHonestCheckpointsProveNoViolation(t *testing.T) {
	log := newTestLog(t).grow(100)
	smaller, smallerRoot := string(log.Cosign()), log.Tip.Root
	larger := string(log.grow(200).Cosign())
	var proof []certificate.Hash
	for _, hash := range require.Value(tlog.ProveTree(200, 100, log.BuildHashReader())) {
		proof = append(proof, certificate.Hash(hash))
	}
	for _, violation := range []Violation{
		{Kind: ViolationRollback, Smaller: smaller, Larger: larger},
		{Kind: ViolationRollback, Smaller: larger, Larger: smaller},
		{Kind: ViolationFork, Smaller: smaller, Larger: larger, PrefixRoot: smallerRoot, Proof: proof},
		{Kind: ViolationFork, Smaller: smaller, Larger: larger, Proof: proof},
		{Kind: ViolationFork, Smaller: larger, Larger: smaller, PrefixRoot: smallerRoot},
		{Kind: ViolationFork, Smaller: smaller, Larger: smaller},
	} {
		if violation.Verify(log.Council) == nil {
			t.Errorf("accepted %+v", violation)
		}
	}
}
