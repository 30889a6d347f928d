package signer

import (
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// A member's commit vote may be in a certificate that reached no disk.
func TestSalvageFindsTheLockAfterADamagedBatch(t *testing.T) {
	fileSystem := memdisk.New(0)
	require.NoError(t, InitializeWith(fileSystem, testDataPath, wal.Options{FileSize: 64 << 10}))
	signer, _ := openSigner(t, fileSystem)
	block, blockID := makeChild(testSeal, 0)
	require.NoError(t, signer.EnterEpoch(1, testSeal))
	signer.StoreBlock(block)
	require.NoError(t, signer.SignPrepare(block, nil))
	require.NoError(t, signer.SignCommit(makePrepareQC(0, blockID)))
	releaseStatements(t, signer)
	require.NoError(t, fileSystem.FlipBit(filepath.Join(testDataPath, WALDirectory, "wal-0"), 4096+20, 0))

	salvaged := SalvageStored(fileSystem, testDataPath)
	if len(salvaged.Blocks) != 1 || len(salvaged.Locks) != 1 || salvaged.Locks[0].Hash != blockID.Hash {
		t.Errorf("salvaged %+v, expected the block %s and its lock", salvaged, blockID.Hash)
	}
}
