package state

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func corruptSignature(input *Input) *Input {
	encoded := bytes.Clone(input.Bytes())
	encoded[len(encoded)-40] ^= 1
	return require.Value(ParseInput(encoded))
}

func (h *harness) signAt(offset time.Duration) *Input {
	request := openGate
	request.ID = h.newID(offset)
	return h.sign("ann", request)
}

func TestUnauthenticatedRequestsAreNotLogged(t *testing.T) {
	h, otherCouncil := newHarness(t), newHarness(t, putPrincipal("eve"))
	inputs := []*Input{corruptSignature(h.sign("ann", openGate)), otherCouncil.sign("ann", openGate), h.sign("eve", openGate), h.signWith(deriveSigner("bob"), "ann", openGate), h.sign("bob", openGate)}
	expected := []error{ErrBadSignature, ErrBadSignature, ErrUnknownPrincipal, ErrUnknownPrincipal, nil}
	for i, err := range h.leader.Authenticate(inputs) {
		if !errors.Is(err, expected[i]) {
			t.Errorf("input %d: Authenticate returned %v, expected %v", i, err, expected[i])
		}
		if expected[i] != nil {
			h.requireRefusal(inputs[i], expected[i])
		}
	}
}

func TestIDIsOrderedOnceForAllTime(t *testing.T) {
	h := newHarness(t)
	h.requireRefusal(h.signAt(-certificate.RequestWindow-time.Millisecond), ErrExpired)
	h.requireRefusal(h.signAt(certificate.RequestWindow+time.Second), ErrExpired)

	input := h.signAt(certificate.RequestWindow)
	otherContent := newAction("floodgate.close", gate)
	otherContent.ID = input.Request().ID
	retries := []*Input{input, h.sign("ann", otherContent)}
	first := h.commit(blockInterval, input, retries[0], retries[1], h.sign("bob", otherContent))
	if len(first) != 2 {
		t.Fatalf("%d entries, expected one for each of two principals", len(first))
	}
	lastValid := input.Request().ID.Time().Add(certificate.RequestWindow)
	for _, next := range []certificate.Timestamp{lastValid - 1e6, lastValid, lastValid + 1, lastValid + 2e6, lastValid.Add(time.Hour)} {
		if results := h.commit(next.Sub(h.now()), retries...); len(results) > 0 {
			t.Fatalf("the ID was ordered again %s after its last valid time", next.Sub(lastValid))
		}
		var ordered *OrderedError
		_, err := h.replayer.Check(input, 0)
		isOrdered, isExpired := errors.As(err, &ordered) && ordered.Index == first[0].index, next > lastValid && errors.Is(err, ErrExpired)
		if !isOrdered && !isExpired {
			t.Fatalf("Check returned %v, %s after the last valid time", err, next.Sub(lastValid))
		}
	}
	if slices.ContainsFunc(h.leader.window.buckets[:], func(b bucket) bool { return b.offsets != nil }) {
		t.Error("the window keeps expired IDs")
	}
}

func TestExecuteRefusesEveryAlteredBlock(t *testing.T) {
	h := newHarness(t)
	earlier := h.submit("ann", openGate, permitted)
	h.submit("ann", pushFirmware, reviewRequired)
	blockContext := h.getNextContext(24 * time.Hour)
	h.chain.Tip.Time = blockContext.Time // for the IDs
	denied := h.sign("boss", openGate)
	_, valid := h.leader.Build(nil, blockContext, []*Input{h.sign("ann", openGate), denied})
	approve := func(input *Input) []byte {
		entry := require.Value(certificate.ParseEntry(valid[1]))
		entry.Request = input.Request()
		return entry.Encode()
	}
	expiry, approval := valid[0], valid[1]
	for name, altered := range map[string]struct {
		entries [][]byte
		offset  uint64
	}{
		"expiry omitted":     {valid[1:], 0},
		"empty":              {nil, 0},
		"expiry repeated":    {[][]byte{expiry, expiry}, 1},
		"request repeated":   {[][]byte{expiry, approval, approval}, 2},
		"denial approved":    {[][]byte{expiry, approval, approve(denied)}, 2},
		"bad signature":      {[][]byte{expiry, approve(corruptSignature(h.sign("ann", openGate)))}, 1},
		"expired ID":         {[][]byte{expiry, approve(h.sign("ann", *earlier.Request))}, 1},
		"malformed entry":    {[][]byte{expiry, approval[:40]}, 1},
		"genesis entry":      {[][]byte{expiry, h.genesisEntries[0]}, 1},
		"unrequested digest": {[][]byte{expiry, (&certificate.Entry{Kind: certificate.EntrySnapshot, Time: blockContext.Time}).Encode()}, 1},
	} {
		var entryError *EntryError
		if _, err := h.voter.Execute(nil, blockContext, h.voter.Preverify(altered.entries)); !errors.As(err, &entryError) || entryError.Index != blockContext.FirstIndex+altered.offset {
			t.Errorf("%s: Execute returned %v, expected an error at index %d", name, err, blockContext.FirstIndex+altered.offset)
		}
	}
	for offset := range approval {
		altered := bytes.Clone(approval)
		altered[offset] ^= 1
		if _, err := h.voter.Execute(nil, blockContext, ParseBody([][]byte{expiry, altered})); err == nil {
			t.Errorf("Execute accepted the approval with byte %d altered", offset)
		}
	}
	if _, err := h.voter.Execute(nil, blockContext, ParseBody(valid)); err != nil {
		t.Errorf("the refused blocks changed the state: %v", err)
	}
}

func TestApplyBlockRefusesARepeatedID(t *testing.T) {
	h := newHarness(t)
	repeated := h.submit("ann", openGate, permitted)
	repeated.Time = h.now().Add(time.Second)
	var entryError *EntryError
	if err := h.replayer.ApplyBlock(h.chain.Append(time.Second, repeated.Encode())); !errors.As(err, &entryError) || entryError.Index != repeated.index+1 {
		t.Errorf("ApplyBlock returned %v, expected an error at index %d", err, repeated.index+1)
	}
}

func TestLayersAreIsolatedAndSeeTheirAncestors(t *testing.T) {
	h := newHarness(t)
	annLease, bobLease := h.sign("ann", newAction("lease.acquire", gate)), h.sign("bob", newAction("lease.acquire", gate))
	first := h.getNextContext(blockInterval)
	parent, parentEntries := h.leader.Build(nil, first, []*Input{annLease})
	sibling, _ := h.leader.Build(nil, first, []*Input{bobLease})
	second := BlockContext{Epoch: 1, Time: first.Time + 1, FirstIndex: first.FirstIndex + 1}
	requireChild := func(parent *Layer, expectedPrincipal string) *Layer {
		t.Helper()
		child, entries := h.leader.Build(parent, second, []*Input{annLease, bobLease})
		if entry := require.Value(certificate.ParseEntry(entries[0])); len(entries) != 1 || entry.Request.Principal != expectedPrincipal || entry.Decision.Reason != certificate.ReasonLeaseHeld {
			t.Fatalf("the child has %d entries, the first %s; expected one denial for %s", len(entries), describeEntry(entries[0]), expectedPrincipal)
		}
		return child
	}
	requireChild(sibling, "ann")
	child := requireChild(parent, "bob")
	h.requireSameState(h.voter)

	// The parent arrives by catch-up while its child is in flight.
	if err := h.leader.ApplyBlock(h.chain.Append(blockInterval, parentEntries...)); err != nil {
		t.Fatal(err)
	}
	requireChild(parent, "bob")
	h.leader.Commit(child)
	if _, entries := h.leader.Build(child, BlockContext{Epoch: 1, Time: second.Time + 1, FirstIndex: second.FirstIndex + 1}, []*Input{annLease, bobLease}); len(entries) > 0 {
		t.Errorf("a committed parent's child repeats %d requests", len(entries))
	}
	if _, err := h.leader.Execute(sibling, second, ParseBody(nil)); err == nil {
		t.Error("Execute accepted a parent older than the committed state")
	}
}

func TestBuildStopsAtTheSizeLimit(t *testing.T) {
	h := newHarness(t)
	large := openGate
	large.Context = require.Value(certificate.NewContext(map[string]any{"percent": 1, "note": strings.Repeat("x", 32000)}))
	inputs := make([]*Input, 80)
	for i := range inputs {
		inputs[i] = h.sign("ann", large)
	}
	for _, expected := range []int{32, 32, 16} {
		if count, size := len(h.commit(blockInterval, inputs...)), h.blocks[len(h.blocks)-1].EncodedSize(); count != expected || size > MaxBlockCost*unitSize {
			t.Errorf("the block has %d entries in %d bytes, expected %d in at most %d", count, size, expected, MaxBlockCost*unitSize)
		}
	}
}

func TestEvidenceIsLoggedOncePerKey(t *testing.T) {
	h := newHarness(t)
	evidence, swapped, identical, wrongKey := h.newEvidence(1, 1), h.newEvidence(1, 2), h.newEvidence(2, 1), h.newEvidence(2, 1)
	swapped.First, swapped.Second = swapped.Second, swapped.First
	identical.Second = identical.First
	wrongKey.Key = evidence.Key
	h.requireRefusal(NewEvidenceInput(identical), ErrBadEvidence)
	h.requireRefusal(NewEvidenceInput(wrongKey), ErrBadEvidence)
	h.requireRefusal(h.sign("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: identical.Encode()}), ErrBadEvidence)
	if results := h.commit(blockInterval, NewEvidenceInput(evidence), NewEvidenceInput(swapped)); len(results) != 1 || !h.replayer.IsConvicted(evidence.Key) {
		t.Fatalf("%d entries, expected one conviction", len(results))
	}
	h.requireRefusal(NewEvidenceInput(swapped), ErrObsolete)
	h.submit("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: swapped.Encode()}, certificate.ReasonAlreadyConvicted)
	h.submit("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: h.newEvidence(3, 1).Encode()}, permitted)
	if convictions := h.leader.Directory().ListConvictions(); len(convictions) != 2 || h.leader.IsConvicted(identical.Key) {
		t.Errorf("%d convictions, expected members 1 and 3", len(convictions))
	}
}

func TestRejoinSealsAndIsRateLimited(t *testing.T) {
	h := newHarness(t)
	h.requireRefusal(corruptSignature(h.newRejoin(1, 1)), ErrBadSignature)
	h.requireRefusal(NewRejoinInput(h.chain.Sign(1, certificate.Statement{Kind: certificate.KindWatermark, Epoch: 1})), ErrBadSignature)
	first := h.newRejoin(1, 1)
	if results := h.commit(blockInterval, first, h.newRejoin(1, 2), h.newRejoin(2, 3), h.sign("ann", openGate)); len(results) != 3 || !h.chain.Tip.Sealed {
		t.Fatalf("%d entries and sealed=%t, expected two rejoins and a request in a sealed block", len(results), h.chain.Tip.Sealed)
	}
	if nonce, epoch, ok := h.replayer.LastRejoin(1); !ok || nonce != (certificate.Hash{1}) || epoch != 1 {
		t.Errorf("LastRejoin returned %s, %d, %t", nonce, epoch, ok)
	}
	h.requireRefusal(first, ErrObsolete)
	for range rejoinBurst - 1 {
		h.commit(blockInterval, h.newRejoin(1, 1))
	}
	h.requireRefusal(h.newRejoin(1, 1), ErrRateLimited)
	if results := h.commit(rejoinInterval, h.newRejoin(1, 1)); len(results) != 1 {
		t.Error("the member cannot rejoin after the interval")
	}
}

func TestCheckReservesCapacityByRole(t *testing.T) {
	h := newHarness(t, changeKeys(certificate.ChangeSuspend, "admin-2"))
	urgent, proposal := openGate, newGovernanceRequest(setPolicy(""))
	urgent.Urgent = true
	for expected, inputs := range map[bool][]*Input{
		true:  {h.sign("dee", urgent), h.sign("admin-0", proposal), h.newRejoin(0, 1), NewEvidenceInput(h.newEvidence(0, 1))},
		false: {h.sign("dee", openGate), h.sign("ann", urgent), h.sign("ann", proposal), h.sign("admin-2", proposal), h.sign("admin-0", openGate)},
	} {
		for i, input := range inputs {
			if isReserved, err := h.leader.Check(input, h.now()); err != nil || isReserved != expected {
				t.Errorf("input %d: Check returned %t, %v; expected %t", i, isReserved, err, expected)
			}
		}
	}
}

// TestDirectoryIsImmutable is most useful with -race.
func TestDirectoryIsImmutable(t *testing.T) {
	h := newHarness(t)
	var readers sync.WaitGroup
	for range 30 {
		pending := h.submit("ann", pushFirmware, reviewRequired)
		h.submit("ann", newAction("lease.acquire", "rtu/south/"+pending.Request.ID.String()), permitted)
		snapshot := &Snapshot{directory: h.leader.Directory()}
		expected := snapshot.Encode()
		readers.Go(func() {
			for range 10 {
				require.Value(snapshot.directory.Explain(pending.Request, snapshot.directory.time.Add(9*time.Hour)))
				if !bytes.Equal(snapshot.Encode(), expected) {
					t.Error("a published Directory changed")
				}
			}
		})
		h.review("bob", pending, true, 0)
	}
	readers.Wait()
}

func FuzzParseInput(f *testing.F) {
	h := newHarness(f)
	redeem := h.newUse(certificate.RequestRedeem, h.submit("ann", openGate, permitted))
	for _, input := range []*Input{h.sign("ann", openGate), h.sign("device", redeem), h.sign("admin-0", newGovernanceRequest(putPrincipal("eve"), setPolicy("permit (principal, action, resource);"))), h.newRejoin(0, 1), NewEvidenceInput(h.newEvidence(0, 1))} {
		f.Add(input.Bytes())
	}
	// Accepting every signature lets mutated requests reach the decision code.
	machine := require.Value(New(h.chain.Council, h.genesisEntries, Options{Verify: acceptSignatures}))
	blockContext := BlockContext{Epoch: 1, Time: h.now(), FirstIndex: uint64(len(h.genesisEntries))}
	f.Fuzz(func(t *testing.T, data []byte) {
		input, err := ParseInput(data)
		if err != nil {
			return
		}
		if !bytes.Equal(input.Bytes(), data) {
			t.Fatalf("%x is not the canonical encoding %x", data, input.Bytes())
		}
		_, entries := machine.Build(nil, blockContext, []*Input{input})
		for _, entry := range entries {
			require.Value(certificate.ParseEntry(entry))
		}
		require.Value(machine.Execute(nil, blockContext, ParseBody(entries)))
	})
}

func acceptSignatures(checks []certificate.SignatureCheck) []bool {
	return slices.Repeat([]bool{true}, len(checks))
}
