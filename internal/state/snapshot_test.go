package state

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// getGoldenSnapshotPath names the fixture of a state under rules, whose format has the same version.
func getGoldenSnapshotPath(rules certificate.RulesVersion) string {
	return fmt.Sprintf("testdata/snapshot-v%d.bin", rules)
}

// goldenPolicy keeps the golden snapshot independent of the example policy.
const goldenPolicy = `permit (principal, action, resource);
@id("quota") @quota("3 per 1h") permit (principal, action == Action::"spillway.open", resource);
@reviewers("2 engineer") permit (principal, action == Action::"firmware.push", resource);
@lease("acquire") permit (principal, action == Action::"lease.acquire", resource);
@freeze("start") permit (principal, action == Action::"freeze.start", resource);`

// newFullHarness returns a harness whose latest snapshot has a row in every table.
func newFullHarness(t testing.TB, rules certificate.RulesVersion) *harness {
	h := newHarnessWithRules(t, rules, setPolicy(goldenPolicy), certificate.Change{Kind: certificate.ChangePutResource, Name: gate, Attributes: openGate.Context})
	h.commit(blockInterval, h.newRejoin(1, 1), NewEvidenceInput(h.newEvidence(2, 1)))
	h.applyChanges(h.newMembershipChange(), changeKeys(certificate.ChangeRevoke, "ann", "ann-2"))
	h.review("bob", h.submit("ann", pushFirmware, reviewRequired), true, 0)
	h.submit("device", h.newUse(certificate.RequestRedeem, h.submit("ann", openGate, permitted)), permitted)
	for _, action := range []string{"spillway.open", "lease.acquire", "freeze.start"} {
		h.submit("ann", newAction(action, gate), permitted)
	}
	if rules >= certificate.Rules2 {
		h.commit(blockInterval, h.newReadiness(2)...)
		h.redeemResource(h.approveFirmware(newFleet("firmware.push", listUnits(2)...)), listUnits(1)[0], permitted)
		h.propose(newRotation("dee", "dee", "dee-2")...)
	}
	h.submit("admin-0", certificate.Request{Kind: certificate.RequestUpload, Payload: []byte("part")}, permitted)
	h.commit(snapshotPeriod, h.sign("admin-0", newGovernanceRequest(setThreshold(3))))
	h.commit(snapshotPeriod)
	return h
}

func TestSnapshotMatchesGoldenFixture(t *testing.T) {
	for rules := certificate.Rules1; rules <= certificate.LatestRules; rules++ {
		checkGoldenSnapshot(t, rules)
	}
}

func checkGoldenSnapshot(t *testing.T, rules certificate.RulesVersion) {
	h := newFullHarness(t, rules)
	snapshot, _ := h.leader.LatestSnapshot()
	// Members of two versions must agree on the digest of a state.
	golden := snapshot.Encode()
	require.MatchFixture(t, getGoldenSnapshotPath(rules), golden)
	h.restore()
	for size := 0; size < len(golden); size += 7 {
		if _, err := Restore(h.chain.Council, golden[:size], Options{}); err == nil {
			t.Fatalf("Restore accepted the first %d of %d bytes", size, len(golden))
		}
	}
	if _, err := Restore(newHarness(t).chain.Council, golden, Options{}); err == nil {
		t.Error("Restore accepted another council's snapshot")
	}
}

func TestRestoredMachineNeedsTheWholeWindow(t *testing.T) {
	h := newHarness(t)
	h.submit("ann", openGate, permitted)
	early := h.signAt(certificate.RequestWindow)
	ordered := h.submitInput(early, permitted)
	h.commit(9 * time.Minute)
	h.commit(snapshotPeriod)
	h.commit(snapshotPeriod, h.sign("bob", openGate))
	h.commit(snapshotPeriod)
	snapshot, _ := h.leader.LatestSnapshot()
	if snapshot.WindowStart != ordered.index {
		t.Errorf("the window starts at index %d, expected %d", snapshot.WindowStart, ordered.index)
	}
	var orderedError *OrderedError
	if _, err := h.restore().Check(early, h.now()); !errors.As(err, &orderedError) || orderedError.Index != ordered.index {
		t.Errorf("Check returned %v after Restore, expected index %d", err, ordered.index)
	}
	for _, block := range h.blocks[2:] {
		if err := require.Value(Restore(h.chain.Council, snapshot.Encode(), Options{})).ApplyBlock(block); err == nil {
			t.Errorf("a restored machine accepted block %d first, which skips part of the window", block.Height)
		}
	}
}

func TestIdleCouncilLogsNoDigests(t *testing.T) {
	h := newHarness(t)
	h.submit("ann", openGate, permitted)
	expected := h.chain.Tip.LogSize + 1
	for range 10 {
		h.commit(snapshotPeriod)
	}
	if h.chain.Tip.LogSize != expected {
		t.Errorf("the log has %d entries, expected %d", h.chain.Tip.LogSize, expected)
	}
}

func TestWrongDigestIsRefused(t *testing.T) {
	h := newHarness(t)
	h.commit(snapshotPeriod, h.sign("ann", openGate))
	blockContext := h.getNextContext(snapshotPeriod)
	_, entries := h.leader.Build(nil, blockContext, nil)
	entries[0][len(entries[0])-1] ^= 1
	if _, err := h.voter.Execute(nil, blockContext, ParseBody(entries)); err == nil {
		t.Error("Execute accepted a wrong digest")
	}
	if err := h.replayer.ApplyBlock(h.chain.Append(snapshotPeriod, entries...)); err == nil {
		t.Error("ApplyBlock accepted a wrong digest")
	}
}

func FuzzRestore(f *testing.F) {
	council := newFullHarness(f, certificate.LatestRules).chain.Council
	f.Add(require.Value(os.ReadFile(getGoldenSnapshotPath(certificate.LatestRules))))
	f.Fuzz(func(t *testing.T, data []byte) {
		machine, err := Restore(council, data, Options{})
		if err != nil {
			return
		}
		encoded := encodeState(machine)
		if again := require.Value(Restore(council, encoded, Options{})); !bytes.Equal(encodeState(again), encoded) {
			t.Fatal("a restored state does not survive another round trip")
		}
	})
}

func TestWrongDigestIsTrustedOnlyUntilVerifyDigests(t *testing.T) {
	h := newHarness(t)
	for range 2 {
		h.submit("ann", openGate, permitted)
		h.commit(snapshotPeriod)
		h.commit(snapshotPeriod / 2)
	}
	machine := require.Value(New(h.chain.Council, h.genesisEntries, Options{TrustsDigests: true}))
	var isRefused []bool
	for _, block := range h.blocks {
		if len(block.Entries) != 1 || require.Value(certificate.PeekEntry(block.Entries[0])).Kind != certificate.EntrySnapshot {
			require.NoError(t, machine.ApplyBlock(block))
			continue
		}
		entry, altered := require.Value(certificate.ParseEntry(block.Entries[0])), *block
		entry.Snapshot.Digest[0]++
		altered.Entries = [][]byte{entry.Encode()}
		isRefused = append(isRefused, machine.ApplyBlock(&altered) != nil)
		machine.VerifyDigests()
	}
	if !slices.Equal(isRefused, []bool{false, true}) {
		t.Errorf("the wrong digests were refused: %v, expected only the second", isRefused)
	}
}
