package signer

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDeferredBlocksAreWrittenBeforeTheyFillABatch(t *testing.T) {
	signer := createSigner(t, memdisk.New(0))
	var blockCount uint64
	for signer.TakeBatch() == nil {
		blockCount++
		signer.DeferBlock(&certificate.Block{Header: certificate.Header{Height: blockCount}, Entries: [][]byte{make([]byte, 32<<10)}})
		if signer.IsBatchFull() {
			t.Fatalf("%d deferred blocks fill the batch, which suspends the member", blockCount)
		}
	}
	require.Equal(t, "the number of blocks in the batch", blockCount, maxDeferredBytes/(32<<10))
}
