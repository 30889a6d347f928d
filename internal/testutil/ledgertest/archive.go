package ledgertest

import (
	"context"
	"io"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// NewArchivedCopy returns the segments of another store as those of an archive. It accepts every QC.
func NewArchivedCopy(archive *logstore.Store) logstore.ArchivedCopy {
	return logstore.ArchivedCopy{
		Source: archive, VerifyQC: func(*certificate.CertifiedHeader) error { return nil }, Throttle: func(context.Context, int) error { return nil },
		ReadIndex: func(_ context.Context, segment segment.SegmentRange, offset, maxSize int64) (index []byte, err error) {
			err = archive.ExportSegment(segment, func(file *io.SectionReader) (err error) {
				index, err = io.ReadAll(io.NewSectionReader(file, offset, maxSize))
				return err
			})
			return index, err
		},
	}
}
