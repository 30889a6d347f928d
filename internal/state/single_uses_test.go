package state

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Each step forks any earlier version, as the blocks of different views do, and must not change the others.
func TestSingleUsesMatchAMapInEveryBranch(t *testing.T) {
	type version struct {
		table singleUses
		model map[uint64]singleUse
		now   certificate.Timestamp
	}
	rapid.Check(t, func(t *rapid.T) {
		versions, approvalCount := []version{{model: map[uint64]singleUse{}}}, uint64(0)
		for range rapid.IntRange(1, 8).Draw(t, "block count") {
			next := versions[rapid.IntRange(0, len(versions)-1).Draw(t, "parent")]
			next.model, next.now = maps.Clone(next.model), next.now+certificate.Timestamp(rapid.IntRange(1, 60).Draw(t, "time step"))
			if rapid.Bool().Draw(t, "is restored") {
				encoded := cryptobyte.String(encodeStream(next.table.write))
				restored := singleUses{}
				if !restored.read(&encoded) || !slices.Equal(restored.buffer.listRows(), next.table.buffer.listRows()) || restored.countRows() != next.table.countRows() {
					t.Fatalf("the restored table has %d rows or another buffer, expected %d rows", restored.countRows(), next.table.countRows())
				}
				next.table = restored
			}
			next.table.prune(next.now, 512)
			for range rapid.SampledFrom([]int{1, rowBufferLength - 1, 2 * rowBufferLength}).Draw(t, "row count") {
				approvalCount++
				row := newSingleUse(next.now+certificate.Timestamp(1+approvalCount*37%100), approvalCount, use{isRevoked: approvalCount%3 == 0, index: approvalCount * 5})
				next.model[approvalCount] = row
				next.table.add(row)
			}
			versions = append(versions, next)
		}
		for _, current := range versions {
			for index := range approvalCount + 1 {
				row, isUsed := current.model[index]
				found, ok := current.table.find(row.expiry, index)
				if ok && (!isUsed || found != use{isRevoked: index%3 == 0, index: index * 5}) || !ok && isUsed && current.now < row.expiry {
					t.Fatalf("find returned %+v and %t for approval %d at time %d, whose row is %+v", found, ok, index, current.now, row)
				}
			}
		}
	})
}

func TestCopiesOfARowBufferAppendConcurrently(t *testing.T) {
	var parent rowBuffer[int]
	parent.add(-1)
	var group sync.WaitGroup
	for value := range 8 {
		group.Go(func() {
			child := parent
			child.add(value)
			if !slices.Equal(child.listRows(), []int{-1, value}) {
				t.Errorf("a copy that added %d holds %v", value, child.listRows())
			}
		})
	}
	group.Wait()
}

func TestUsesAreKeptUntilTheirApprovalsExpire(t *testing.T) {
	h := newHarness(t)
	var inputs []*Input
	for range 2*rowBufferLength + 1 {
		inputs = append(inputs, h.sign("ann", openGate))
	}
	approvals := h.commit(blockInterval, inputs...)
	redeemAll := func(interval time.Duration, expected certificate.Reason) {
		t.Helper()
		for i, approval := range approvals {
			inputs[i] = h.signCitation(approval)
		}
		results := h.commit(interval, inputs...)
		require.Equal(t, "the entry count of a block of one unit each", len(results), len(approvals))
		for _, use := range results {
			h.requireReason(use, expected)
		}
	}
	redeemAll(blockInterval, permitted)
	h.commit(approvals[0].ExpiresAt().Sub(h.now()) - time.Minute)
	h.restoreCurrent()
	h.voter = h.restore()
	redeemAll(approvals[0].ExpiresAt().Sub(h.now())-time.Microsecond, certificate.ReasonAlreadyRedeemed)
	h.commit(time.Microsecond)
	require.Equal(t, "the row count after the expiry", h.leader.Directory().singleUses.countRows(), 1)
}

func TestUseIsKeptOnceTheCompactTableIsFull(t *testing.T) {
	if testing.Short() {
		t.Skip("fills a table with 4 million rows")
	}
	h := newHarness(t)
	last, overflow := h.submit("ann", openGate, permitted), h.submit("ann", openGate, permitted)
	var filled singleUses
	for i := range uint64(maxSingleUseCount - 1) {
		filled.add(singleUse{expiry: last.ExpiresAt(), approvalIndex: 1<<40 + i})
	}
	for _, machine := range []*Machine{h.leader, h.voter, h.replayer} {
		machine.Directory().singleUses = filled
	}
	results := h.commit(blockInterval, h.signCitation(last), h.signCitation(overflow), h.signCitation(last), h.signCitation(overflow))
	for offset, expected := range []certificate.Reason{permitted, permitted, certificate.ReasonAlreadyRedeemed, certificate.ReasonAlreadyRedeemed} {
		h.requireReason(results[offset], expected)
	}
	require.Equal(t, "the row count of the other table", h.leader.Directory().uses.countRows(), 1)
}

func TestPreevaluatedUseIsUsedOnlyWhileItHolds(t *testing.T) {
	for name, change := range map[string]func(*harness){
		"freeze": func(h *harness) { h.submit("ann", newAction("freeze", "gate"), permitted) },
		"policy": func(h *harness) { h.applyChanges(setPolicy("")) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, setPolicy(preevaluatedPolicy+`permit (principal, action == Action::"approval.redeem", resource) unless { resource.frozen };`))
			input := h.signCitation(h.submit("ann", newAction("open", "gate/1"), permitted))
			h.leader.PrepareCheck(input)
			h.leader.Directory().preevaluate(input)
			if result := h.leader.Directory().findPreevaluated(input); result == nil || !result.IsAllowed {
				t.Fatalf("the cached result is %+v, expected a permit", result)
			}
			change(h)
			h.submitInput(input, certificate.ReasonNoPermit)
		})
	}
}
