package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestSmallChangeAndPageDoNotCopyTheRegistry(t *testing.T) {
	const resourceCount = 50_000 // a copy of their names alone would take 800 KB
	h := newHarness(t, listLargeRegistry(resourceCount, 4000)...)
	proposal := h.sign("admin-0", newGovernanceRequest(putResource("new", nil), putPrincipal("eve")))
	review := h.sign("admin-1", certificate.Request{Kind: certificate.RequestReview, Target: proposal.request.AsTarget(), Approve: true})
	before, names := h.leader.Directory(), []string(nil)
	size := measureAllocatedBytes(func() {
		h.commitUnchecked(proposal)
		h.commitUnchecked(review)
		for resource := range h.leader.Directory().IterateResources("breaker/site99/0049900") {
			names = append(names, resource.Name)
		}
	})
	if expected := []string{"breaker/site99/0049999", "new"}; size > 200<<10 || !slices.Equal(names, expected) {
		t.Errorf("the change and the page allocated %d bytes and listed %q, expected under 200 KiB and %q", size, names, expected)
	}
	if _, ok := before.FindResource("new"); ok {
		t.Error("the change modified the earlier state")
	}
}

func TestLargestDocumentedImportsFitOneProposal(t *testing.T) {
	withPrevious := func(changes []certificate.Change) certificate.ChangeSet {
		for i := range changes {
			changes[i].Previous = &certificate.Previous{}
		}
		return changes
	}
	roster := listNumbered(4000, func(i int) certificate.Change { return putPrincipal(fmt.Sprintf("eng-%04d", i), "engineer", "water") })
	for name, changes := range map[string]certificate.ChangeSet{
		"resources":  withPrevious(listLargeRegistry(certificate.MaxProposalItemCount, 0)),
		"principals": withPrevious(roster),
	} {
		if err := CheckChangeSetCost(changes); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDigestOfALargeStateIsDueLater(t *testing.T) {
	for rules, expectedDelay := range map[certificate.RulesVersion]time.Duration{certificate.Rules1: 10 * time.Millisecond, certificate.Rules2: 60 * time.Millisecond} {
		h := newHarnessWithRules(t, rules, listLargeRegistry(25_000, 0)...)
		h.applyChanges(certificate.Change{Kind: certificate.ChangeSetSnapshotPeriod, Value: 100})
		h.commit(time.Second)
		snapshot := h.leader.Directory().schedule.uncertified
		for h.leader.Directory().schedule.uncertified != nil {
			h.commit(blockInterval)
		}
		if delay := h.now().Sub(snapshot.Time); delay != expectedDelay {
			t.Errorf("rules %d: the digest follows the snapshot by %s, expected %s", rules, delay, expectedDelay)
		}
		restored := require.Value(Restore(h.chain.Council, snapshot.Encode(), Options{}))
		if actual, expected := restored.Directory().estimateDigestTime(), snapshot.directory.estimateDigestTime(); actual != expected {
			t.Errorf("rules %d: a restored member expects the delay %s, and the others %s", rules, actual, expected)
		}
	}
}
