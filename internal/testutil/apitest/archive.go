package apitest

import (
	"context"
	"iter"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
)

// stalledArchive answers no read of frames.
type stalledArchive struct{ logstore.Source }

func (stalledArchive) ReadFrames(ctx context.Context, _, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		<-ctx.Done()
		yield(nil, ctx.Err())
	}
}

// Store returns the log that all members share.
func (c *Council) Store() *logstore.Store { return c.store }

// EvictToStalledArchive moves all sealed segments but the last to an archive that does not answer until resume is called.
func (c *Council) EvictToStalledArchive() (resume func()) {
	c.t.Helper()
	_, err := c.store.Sync()
	c.checkError(err)
	archive, err := logstore.Open(c.disk.Clone(0), "log", c.Pinned, c.buildGenesisEntries(), logstore.Options{Layout: c.layout})
	c.checkError(err)
	archived := ledgertest.NewArchivedCopy(archive)
	resume = func() { c.store.SetArchive(archive, archived.VerifyQC) }
	resume()
	sealed := c.store.ListSealed()
	for _, segment := range sealed[:len(sealed)-1] {
		c.checkError(c.store.Evict(c.ctx, segment.SegmentRange, archived))
	}
	c.store.SetArchive(stalledArchive{archive}, archived.VerifyQC)
	return resume
}
