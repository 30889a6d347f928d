package statesync

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func listBlocks(runs []Run) (blocks []*certificate.Block) {
	for _, run := range runs {
		blocks = append(blocks, run.Blocks...)
	}
	return blocks
}

func TestMembershipChangeIsNeverStoredBeforeItsBlock(t *testing.T) {
	h := newHistory(t, 4).grow(5).rotateKeys(4)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fileSystem := memdisk.New(uint64(operationCount))
		ledger := h.openPrefix(fileSystem, len(h.runs)-1, noSnapshotLag)
		fileSystem.FailAfter(operationCount)
		require.NoError(t, ledger.Apply(h.runs[len(h.runs)-1]))
		_, err := ledger.Sync()
		isComplete = err == nil
		fileSystem.Crash(memdisk.LoseUnsynced)

		ledger = h.openLedger(fileSystem, noSnapshotLag)
		if _, found := ledger.FindNextTransition(); found {
			t.Fatalf("after %d disk operations the membership change is stored without its block", operationCount)
		}
		if ledger.Council().Membership().Hash() != ledger.Store.Tip().Header.NextMembershipHash {
			t.Fatalf("after %d disk operations the block is stored, but its membership change is unknown", operationCount)
		}
	}
}

func TestCertifiedBlocksAreRecoveredFromTheWAL(t *testing.T) {
	h := newHistory(t, 4).grow(8).rotateKeys(4)
	const storedRunCount = 3
	blocks, earlierQC, sealHeight := listBlocks(h.runs), h.runs[6].QC, h.chain.Tip.Height
	for name, test := range map[string]struct {
		transitions    []certificate.Transition
		blocks         []*certificate.Block
		commitQC       *certificate.QC
		expectedHeight uint64
	}{
		"up to the commit QC":             {nil, blocks, earlierQC, earlierQC.Height},
		"up to a known membership change": {h.chain.Council.Transitions(), blocks, earlierQC, sealHeight},
		"the seal is not in the WAL":      {h.chain.Council.Transitions(), blocks[:len(blocks)-1], earlierQC, earlierQC.Height},
		"the commit QC is of the seal":    {nil, blocks, h.runs[len(h.runs)-1].QC, sealHeight},
		"an ancestor is not in the WAL":   {nil, slices.Delete(slices.Clone(blocks), 4, 5), earlierQC, storedRunCount},
		"no commit QC":                    {nil, blocks, nil, storedRunCount},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memdisk.New(1)
			ledger := h.openPrefix(fileSystem, storedRunCount, noSnapshotLag)
			require.NoError(t, ledger.Follow(test.transitions...))
			require.NoError(t, ledger.RecoverCertified(test.blocks, test.commitQC))
			fileSystem.Crash(memdisk.LoseUnsynced)
			expected := blocks[test.expectedHeight-1].Header
			if tip := h.openLedger(fileSystem, noSnapshotLag).Store.Tip().Header; tip != expected || ledger.Machine.Directory().Time() != expected.Time {
				t.Errorf("the durable tip is at height %d, expected it and the state at height %d", tip.Height, expected.Height)
			}
		})
	}
}

func TestLockedBlocksChangeTheStateButNotTheLog(t *testing.T) {
	h := newHistory(t, 4).grow(8)
	blocks, ledger := listBlocks(h.runs), h.openPrefix(memdisk.New(1), 3, noSnapshotLag)
	tip, lock := ledger.Store.Tip().Header, h.chain.Certify(certificate.KindPrepare, blocks[5].Header)

	forged := lock.QC
	forged.View++
	if _, _, err := ledger.ApplyLocked(blocks, &forged); err == nil {
		t.Error("a lock with invalid signatures was applied")
	}
	header, _, err := ledger.ApplyLocked(blocks, &lock.QC)
	require.NoError(t, err)
	if header != lock.Header || ledger.Machine.Directory().Time() != header.Time || ledger.Store.Tip().Header != tip {
		t.Errorf("the last header is at height %d and the tip at %d, expected %d and %d", header.Height, ledger.Store.Tip().Header.Height, lock.Header.Height, tip.Height)
	}
}
