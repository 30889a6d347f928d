package state

import (
	"errors"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// SnapshotHeader is the start of an encoded snapshot.
type SnapshotHeader struct {
	// LogSize and Time are those of the snapshot's block.
	LogSize uint64
	Time    certificate.Timestamp
	// FirstNeededIndex is the entry from whose block on a restored Machine needs the log. That is the
	// start of the deduplication window, or else the last entry, since the empty blocks after it change the state too.
	FirstNeededIndex uint64
}

// ParseSnapshotHeader is far cheaper than Restore. It authenticates nothing.
func ParseSnapshotHeader(encoded []byte) (SnapshotHeader, error) {
	var directory Directory
	var magic []byte
	input := cryptobyte.String(encoded)
	if !directory.readHeader(&input, &magic) || directory.logSize == 0 {
		return SnapshotHeader{}, errors.New("the snapshot has a malformed header")
	}
	return directory.getSnapshotHeader(), nil
}

func (d *Directory) getSnapshotHeader() SnapshotHeader {
	return SnapshotHeader{d.logSize, d.time, min(d.getWindowStart(), d.logSize-1)}
}

// readHeader reads the fields before the registry.
func (d *Directory) readHeader(input *cryptobyte.String, magic *[]byte) bool {
	return input.ReadBytes(magic, len(snapshotMagicV1)) && input.CopyBytes(d.councilID[:]) &&
		codec.ReadInt64(input, &d.time) && input.ReadUint64(&d.logSize) && input.ReadUint64(&d.epoch) &&
		codec.ReadList(input, &d.marks, math.MaxUint16, func(mark *windowMark, input *cryptobyte.String) bool {
			return codec.ReadInt64(input, &mark.expiry) && input.ReadUint64(&mark.index) && mark.index <= d.logSize
		})
}

// ComputeDigest returns the hash that a snapshot of d would have. It takes time in proportion to the state.
func (d *Directory) ComputeDigest() certificate.Hash { return (&Snapshot{directory: d}).Digest() }
