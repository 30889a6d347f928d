package apitest

import (
	"context"
	"io"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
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
	archived := logstore.ArchivedCopy{
		Source: archive, VerifyQC: func(*certificate.CertifiedHeader) error { return nil }, Throttle: func(context.Context, int) error { return nil },
		ReadIndex: func(_ context.Context, segment logstore.SegmentRange, offset, maxSize int64) (index []byte, err error) {
			err = archive.ExportSegment(segment, func(file *io.SectionReader) (err error) {
				index, err = io.ReadAll(io.NewSectionReader(file, offset, maxSize))
				return err
			})
			return index, err
		},
	}
	resume = func() { c.store.SetArchive(archive, archived.VerifyQC) }
	resume()
	sealed := c.store.ListSealed()
	for _, segment := range sealed[:len(sealed)-1] {
		c.checkError(c.store.Evict(c.ctx, segment.SegmentRange, archived))
	}
	c.store.SetArchive(stalledArchive{archive}, archived.VerifyQC)
	return resume
}
