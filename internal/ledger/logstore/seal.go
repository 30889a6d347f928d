package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

func (s *Store) getSealPath(epoch uint64) string {
	return s.getPath(sealsDirectory, fmt.Sprintf("%012d", epoch))
}

// ReadSeal returns the certified header that sealed epoch. That of epoch 0 is
// the genesis header, with a zero QC.
func (s *Store) ReadSeal(epoch uint64) (certificate.CertifiedHeader, error) {
	current := s.view.Load()
	if epoch >= current.open.Last.ChildEpoch() {
		return certificate.CertifiedHeader{}, fmt.Errorf("seal of epoch %d: %w", epoch, ErrOutOfRange)
	}
	if epoch == 0 {
		return certificate.CertifiedHeader{Header: s.genesis}, nil
	}
	for _, frame := range current.listUnwritten() {
		if frame.Last.Sealed && frame.Last.Epoch == epoch {
			return *frame.Certified, nil
		}
	}
	seal, err := s.readSealFile(epoch)
	if err != nil {
		if fromFrame, frameErr := s.findSealInFrames(epoch); frameErr == nil {
			return fromFrame, nil
		}
		return certificate.CertifiedHeader{}, fmt.Errorf("seal of epoch %d: %w", epoch, err)
	}
	return seal, nil
}

func (s *Store) readSealFile(epoch uint64) (seal certificate.CertifiedHeader, err error) {
	data, err := disk.ReadFile(s.fileSystem, s.getSealPath(epoch))
	if errors.Is(err, fs.ErrNotExist) {
		return seal, segment.ErrUnavailable
	}
	if disk.IsUnreadable(err) {
		return seal, fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	}
	if err == nil {
		err = segment.ParseRecord(segment.SealMagic, data, seal.Read)
	}
	if err == nil && seal.Header.Epoch != epoch {
		err = fmt.Errorf("%w: the file holds the seal of epoch %d", segment.ErrDamaged, seal.Header.Epoch)
	}
	return seal, err
}

// findSealInFrames finds the last frame of epoch by binary search on height.
func (s *Store) findSealInFrames(epoch uint64) (certificate.CertifiedHeader, error) {
	for low, high := uint64(1), s.view.Load().open.End().BlockCount; low < high; {
		middle := low + (high-low)/2
		frame, err := s.loadFirstReadableFrame(middle, high)
		switch {
		case errors.Is(err, segment.ErrUnavailable):
			low = middle + 1 // the archive is unreachable, and the evicted segments are the oldest
		case err != nil:
			return certificate.CertifiedHeader{}, err
		case frame == nil:
			high = middle
		case frame.Last.Epoch > epoch:
			high = min(middle, frame.FirstHeight())
		case frame.Last.Epoch < epoch || !frame.Last.Sealed:
			low = frame.End().BlockCount
		default:
			return *frame.Certified, nil
		}
	}
	return certificate.CertifiedHeader{}, segment.ErrUnavailable
}

// loadFirstReadableFrame returns the first frame with a block in [height, endHeight)
// that is neither missing nor damaged, or nil if there is none.
func (s *Store) loadFirstReadableFrame(height, endHeight uint64) (*segment.Frame, error) {
	reader := s.newCursor(context.Background())
	defer reader.close()
	for height < endHeight {
		frame, err := reader.loadFrame(segment.NewHeightTarget(height))
		if !IsMissing(err) {
			return frame, err
		}
		if location, locateError := reader.locateFrame(segment.NewHeightTarget(height)); locateError == nil && !reader.isEvicted {
			height = location.End.BlockCount
			continue
		}
		gaps := s.Gaps()
		index := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.FirstHeight <= height && height <= gap.LastHeight })
		if index < 0 {
			return nil, err
		}
		height = gaps[index].LastHeight + 1
	}
	return nil, nil
}

// PutSeal durably stores a seal that lies in a Gap. The caller has verified it.
func (s *Store) PutSeal(seal certificate.CertifiedHeader) error {
	if !seal.Header.Sealed || seal.Header.CouncilID != s.genesis.CouncilID || seal.Header.Epoch == 0 {
		return fmt.Errorf("header at height %d is not a certified seal of council %s", seal.Header.Height, s.genesis.CouncilID)
	}
	return s.runWrite(func() error { return s.writeSeal(&seal) })
}

func (s *Store) writeSeal(seal *certificate.CertifiedHeader) error {
	return disk.WriteFileAtomically(s.fileSystem, s.getSealPath(seal.Header.Epoch), segment.EncodeRecord(segment.SealMagic, 2048, seal.Write))
}
