package signer

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestWALOfAHaltedMemberIsBoundedAndKeepsItsLock(t *testing.T) {
	const batchCount = 40
	block, id := makeChild(testSeal, 0)
	for _, mode := range []memdisk.CrashMode{memdisk.KeepUnsynced, memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.CorruptUnsynced} {
		for operationCount, writtenCount := 0, 0; writtenCount < batchCount; operationCount++ {
			fileSystem := memdisk.New(uint64(operationCount))
			signer := createSigner(t, fileSystem)
			signer.StoreBlock(block)
			require.NoError(t, signer.SignCommit(makePrepareQC(0, id)))
			releaseStatements(t, signer)
			fileSystem.FailAfter(operationCount)
			writtenCount = 0
			for range batchCount {
				signer.StorePeerWatermarks(nil)
				batch := signer.TakeBatch()
				if batch.Write(0) != nil {
					break
				}
				signer.Release(batch)
				writtenCount++
			}
			if used, limit := fileSystem.UsedBytes(), 4*testWALOptions.FileSize; used > limit {
				t.Fatalf("the WAL uses %d bytes after %d batches without a block, expected at most %d", used, writtenCount, limit)
			}
			fileSystem.Crash(mode)
			signer, stored := openSigner(t, fileSystem)
			hasBlock := slices.ContainsFunc(stored.Blocks, func(b *certificate.Block) bool { return b.Hash() == id.Hash })
			if stored.Loss != nil || !hasBlock || signer.Current().Lock == nil {
				t.Fatalf("mode %d, operation %d: loss %v, hasBlock %t, lock %v", mode, operationCount, stored.Loss, hasBlock, signer.Current().Lock)
			}
		}
	}
}
