package logstore

import (
	"errors"
	"io/fs"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	activeStartName  = "segment-start"
	activeStartMagic = "BWLA"
)

// segmentStart says where the segment with a number starts. That is a fact
// about the council's log, so a stale copy is useless but never wrong.
type segmentStart struct {
	segment.Position
	number uint64
}

// getActiveStart returns the start of the segment that s.writer indexes, which must not be empty.
func (s *Store) getActiveStart() segmentStart {
	return segmentStart{s.writer.Index.Start, s.layout.GetSegmentNumber(s.writer.Index.End)}
}

// storeActiveStart lets Open find the start of the active segment without its first frame or the previous segment.
func (s *Store) storeActiveStart() error {
	start := s.getActiveStart()
	return disk.WriteFileAtomically(s.fileSystem, s.getPath(activeStartName), segment.EncodeRecord(activeStartMagic, 0, func(builder *cryptobyte.Builder) {
		builder.AddBytes(s.genesis.CouncilID[:])
		start.Write(builder)
		builder.AddUint64(start.number)
	}))
}

// loadActiveStart returns what storeActiveStart has written, or the zero value. The first segment needs no record.
func (s *Store) loadActiveStart() (start segmentStart) {
	var councilID segment.Hash
	data, err := disk.ReadFile(s.fileSystem, s.getPath(activeStartName))
	if err == nil {
		err = segment.ParseRecord(activeStartMagic, data, func(input *cryptobyte.String) bool {
			return input.CopyBytes(councilID[:]) && start.Read(input) && input.ReadUint64(&start.number)
		})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot read the start of the active log segment; it will be written again", "error", err)
	}
	if err != nil || councilID != s.genesis.CouncilID {
		return segmentStart{}
	}
	return start
}

// updateActiveStart writes the start unless it is stored. An earlier release has not written it.
func (s *Store) updateActiveStart() error {
	if s.writer.Index.IsEmpty() || s.writer.Index.Start.BlockCount == 0 || s.loadActiveStart() == s.getActiveStart() {
		return nil
	}
	return s.storeActiveStart()
}

// listHoleStarts returns the positions at which a hole after the indexed frames may start, the most likely first.
func (s *Store) listHoleStarts(sealedEnd segment.Position) []segmentStart {
	if index := &s.writer.Index; !index.IsEmpty() {
		return []segmentStart{{index.End, s.layout.GetSegmentNumber(index.End)}}
	}
	afterSealed := segmentStart{number: s.layout.GetSegmentNumber(segment.PositionAfter(&s.genesis))}
	if sealedEnd.BlockCount > 0 {
		afterSealed = segmentStart{sealedEnd, s.layout.GetSegmentNumber(sealedEnd) + 1}
	}
	if stored := s.loadActiveStart(); stored.BlockCount > sealedEnd.BlockCount {
		return []segmentStart{stored, afterSealed}
	}
	return []segmentStart{afterSealed}
}
