package crash

import (
	"bytes"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// openLedger opens a copy of a stopped member's disk.
func (c *council) openLedger(id certificate.MemberID) *ledger.Ledger {
	n := c.nodes[id]
	local, err := ledger.Open(n.disk.Clone(0), n.directory.DataPath, c.council, n.directory.GenesisEntries, ledgerOptions)
	require.NoError(c.t, err)
	return local
}

// checkWriteOrder checks that no stopped member has stored a membership change of its own before the block.
func (c *council) checkWriteOrder(ids ...certificate.MemberID) {
	for _, id := range ids {
		if transition, found := c.openLedger(id).FindNextTransition(); found && !c.hasFollowedPeers.Load() {
			c.t.Errorf("member %d stored the membership change at height %d before its block", id, transition.Header.Height)
		}
	}
}

// checkInspection checks that the disks of a stopped council show a log of at least logSize, as `member inspect` reads them.
func (c *council) checkInspection(logSize uint64) {
	largestSize := uint64(0)
	for _, id := range allIDs {
		local := c.openLedger(id)
		state, stored, err := signer.ReadStored(c.nodes[id].disk, c.nodes[id].directory.DataPath, local.Store.Tip().Header.Height)
		require.NoError(c.t, err)
		require.NoError(c.t, local.RecoverCertified(stored.Blocks, stored.CommitQC))
		header, _, err := local.ApplyLocked(stored.Blocks, state.Lock)
		require.NoError(c.t, err)
		largestSize = max(largestSize, header.LogSize)
	}
	if largestSize < logSize {
		c.t.Errorf("the disks show a log of size %d, but the client holds a certificate for index %d", largestSize, logSize-1)
	}
}

// checkRecovery checks that the members vote and decide again. It stops them,
// and checks that each has every certified entry and has lost no signature.
func (c *council) checkRecovery(expectedSequence uint64, ids ...certificate.MemberID) {
	require.NoError(c.t, c.submitActions(1))
	require.NoError(c.t, c.waitUntilVoting(ids...))
	c.stopMembers(ids...)
	for _, id := range ids {
		local := c.openLedger(id)
		if sequence := local.Machine.Membership().Sequence(); !local.HasState() || sequence != expectedSequence {
			c.t.Errorf("member %d has membership %d and HasState %t, expected %d and true", id, sequence, local.HasState(), expectedSequence)
		}
		entries, err := local.Store.ReadEntries(0, local.Store.Tip().Header.LogSize)
		require.NoError(c.t, err)
		for index, expected := range c.certified {
			if index >= uint64(len(entries)) || !bytes.Equal(entries[index], expected) {
				c.t.Errorf("member %d lacks the certified entry at index %d", id, index)
			}
		}
		for index, encoded := range entries {
			entry := require.Value(certificate.ParseEntry(encoded))
			if entry.Kind == certificate.EntryEvidence || entry.Kind == certificate.EntryRejoin && !c.nodes[entry.Rejoin.Signer].isWiped {
				c.t.Errorf("entry %d of kind %s shows that a member with an intact disk lost a signature", index, entry.Kind)
			}
		}
	}
}
