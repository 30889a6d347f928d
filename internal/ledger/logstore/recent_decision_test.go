package logstore

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRecentDecisionIsNoPendingEntryAndNoCollision(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	decided, undecided := f.newRequest(), f.newRequest()
	f.addBlock(time.Second, f.newEntry(decided, certificate.EntryRequest, certificate.OutcomePending))
	decisionIndex := f.grow(900, 3).Tip.LogSize
	f.addBlock(time.Second, f.newEntry(decided, certificate.EntryDecision, certificate.OutcomeDenied), f.newEntry(undecided, certificate.EntryRequest, certificate.OutcomePending))
	f.certify(false)
	store := f.open(f.newFilledDisk())

	index, _ := store.FindRecentDecision(decided.Key())
	require.Equal(t, "the index of the decision", index, decisionIndex)
	colliding := decided.Key()
	colliding[len(colliding)-1] ^= 1
	for name, key := range map[string]certificate.RequestKey{"a pending request": undecided.Key(), "a key with the same fingerprint": colliding} {
		_, isFound := store.FindRecentDecision(key)
		require.Equal(t, "whether "+name+" has a decision", isFound, false)
	}
}
