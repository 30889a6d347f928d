package ledger_test

import (
	"path"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func listBlocks(runs []ledger.Run) (blocks []*certificate.Block) {
	for _, run := range runs {
		blocks = append(blocks, run.Blocks...)
	}
	return blocks
}

func TestMembershipChangeIsNeverStoredBeforeItsBlock(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(5).RotateKeys(4)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fileSystem := memdisk.New(uint64(operationCount))
		local := h.OpenPrefix(fileSystem, len(h.Runs)-1, ledgertest.NoSnapshotLag)
		fileSystem.FailAfter(operationCount)
		require.NoError(t, local.Apply(h.Runs[len(h.Runs)-1]))
		_, err := local.Sync()
		isComplete = err == nil
		fileSystem.Crash(memdisk.LoseUnsynced)

		local = h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag)
		if _, found := local.FindNextTransition(); found {
			t.Fatalf("after %d disk operations the membership change is stored without its block", operationCount)
		}
		if local.Council().Membership().Hash() != local.Store.Tip().Header.NextMembershipHash {
			t.Fatalf("after %d disk operations the block is stored, but its membership change is unknown", operationCount)
		}
	}
}

func TestCertifiedBlocksAreRecoveredFromTheWAL(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(8).RotateKeys(4)
	const storedRunCount = 3
	blocks, earlierQC, sealHeight := listBlocks(h.Runs), h.Runs[6].QC, h.Chain.Tip.Height
	for name, test := range map[string]struct {
		transitions    []certificate.Transition
		blocks         []*certificate.Block
		commitQC       *certificate.QC
		expectedHeight uint64
	}{
		"up to the commit QC":             {nil, blocks, earlierQC, earlierQC.Height},
		"up to a known membership change": {h.Chain.Council.Transitions(), blocks, earlierQC, sealHeight},
		"the seal is not in the WAL":      {h.Chain.Council.Transitions(), blocks[:len(blocks)-1], earlierQC, earlierQC.Height},
		"the commit QC is of the seal":    {nil, blocks, h.Runs[len(h.Runs)-1].QC, sealHeight},
		"an ancestor is not in the WAL":   {nil, slices.Delete(slices.Clone(blocks), 4, 5), earlierQC, storedRunCount},
		"no commit QC":                    {nil, blocks, nil, storedRunCount},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memdisk.New(1)
			local := h.OpenPrefix(fileSystem, storedRunCount, ledgertest.NoSnapshotLag)
			require.NoError(t, local.Follow(test.transitions...))
			require.NoError(t, local.RecoverCertified(test.blocks, test.commitQC))
			fileSystem.Crash(memdisk.LoseUnsynced)
			expected := blocks[test.expectedHeight-1].Header
			if tip := h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag).Store.Tip().Header; tip != expected || local.Machine.Directory().Time() != expected.Time {
				t.Errorf("the durable tip is at height %d, expected it and the state at height %d", tip.Height, expected.Height)
			}
		})
	}
}

func TestWALRecoveryWaitsForLostMembershipChanges(t *testing.T) {
	h, fileSystem := ledgertest.NewHistory(t, 4).Grow(100).RotateKeys(4).Grow(300), memdisk.New(1)
	last := h.Runs[len(h.Runs)-1]
	require.NoError(t, h.OpenPrefix(fileSystem, len(h.Runs)-1, ledgertest.TestSnapshotLag).Close())
	require.NoError(t, fileSystem.Remove(path.Join(ledgertest.DataDirectory, ledger.CouncilName)))
	local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
	require.NoError(t, local.RecoverCertified(last.Blocks, last.QC))
	if height := local.Store.Tip().Header.Height; height >= last.QC.Height {
		t.Errorf("the tip is at height %d, expected no block of an unknown membership", height)
	}
	require.NoError(t, local.Follow(h.Chain.Council.Transitions()...))
	require.NoError(t, local.RecoverCertified(last.Blocks, last.QC))
	if height := local.Store.Tip().Header.Height; height != last.QC.Height {
		t.Errorf("the tip is at height %d, expected %d", height, last.QC.Height)
	}
}

func TestLockedBlocksChangeTheStateButNotTheLog(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(8)
	blocks, local := listBlocks(h.Runs), h.OpenPrefix(memdisk.New(1), 3, ledgertest.NoSnapshotLag)
	tip, lock := local.Store.Tip().Header, h.Chain.Certify(certificate.KindPrepare, blocks[5].Header)

	forged := lock.QC
	forged.View++
	if _, _, err := local.ApplyLocked(blocks, &forged); err == nil {
		t.Error("a lock with invalid signatures was applied")
	}
	header, _, err := local.ApplyLocked(blocks, &lock.QC)
	require.NoError(t, err)
	if header != lock.Header || local.Machine.Directory().Time() != header.Time || local.Store.Tip().Header != tip {
		t.Errorf("the last header is at height %d and the tip at %d, expected %d and %d", header.Height, local.Store.Tip().Header.Height, lock.Header.Height, tip.Height)
	}
}
