package logstore

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// ReadCommitQC returns the stored commit QC of the block at height, or nil if
// there is none. A frame stores only its last QC.
func (s *Store) ReadCommitQC(ctx context.Context, height uint64) (*certificate.QC, error) {
	for data, err := range s.ScanFrames(ctx, height, height) {
		if err != nil {
			return nil, err
		}
		frame, err := segment.ParseFrame(data)
		if err != nil {
			return nil, err
		}
		if frame.Certified != nil && frame.Certified.Header.Height == height {
			return &frame.Certified.QC, nil
		}
	}
	return nil, nil //nolint:nilnil // most blocks have no stored QC
}
