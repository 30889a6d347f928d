package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Frames, seals and index footers share one envelope:
//
//	magic[4] version[1] length[4] body[length] crc32c[4]
const (
	FrameMagic  = "BWLF"
	SealMagic   = "BWLS"
	footerMagic = "BWLI"

	formatVersion    = 1
	recordPrefixSize = 4 + 1 + 4
	RecordOverhead   = recordPrefixSize + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// EncodeRecord returns a record whose body write supplies.
func EncodeRecord(magic string, sizeHint int, write cryptobyte.BuilderContinuation) []byte {
	record := codec.Encode(sizeHint+RecordOverhead, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(magic))
		builder.AddUint8(formatVersion)
		builder.AddUint32LengthPrefixed(write)
	})
	return binary.BigEndian.AppendUint32(record, crc32.Checksum(record, castagnoli))
}

// openRecord verifies the envelope and returns the body.
func openRecord(magic string, record []byte) ([]byte, error) {
	end := len(record) - crc32.Size
	switch {
	case len(record) < RecordOverhead || string(record[:len(magic)]) != magic || parseRecordSize(record) != int64(len(record)):
		return nil, fmt.Errorf("%w: %d bytes are not one %s record", ErrDamaged, len(record), magic)
	case crc32.Checksum(record[:end], castagnoli) != binary.BigEndian.Uint32(record[end:]):
		return nil, fmt.Errorf("%w: checksum mismatch in a %s record", ErrDamaged, magic)
	case record[len(magic)] != formatVersion:
		return nil, fmt.Errorf("%w: %s record has version %d, expected %d", ErrUnsupportedVersion, magic, record[len(magic)], formatVersion)
	}
	return record[recordPrefixSize:end], nil
}

// ParseRecord checks the magic, the version and the checksum of record, and passes its body to read.
func ParseRecord(magic string, record []byte, read func(*cryptobyte.String) bool) error {
	body, err := openRecord(magic, record)
	if err != nil {
		return err
	}
	if err := codec.Parse(magic+" record", body, read); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

func parseRecordSize(prefix []byte) int64 {
	return RecordOverhead + int64(binary.BigEndian.Uint32(prefix[recordPrefixSize-4:]))
}

// ReadFrame reads one encoded frame from a stream of frames and verifies its
// checksum. It returns io.EOF if the stream ends at a frame boundary.
func ReadFrame(reader io.Reader) ([]byte, error) {
	var prefix [recordPrefixSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := parseRecordSize(prefix[:])
	if string(prefix[:len(FrameMagic)]) != FrameMagic || size > MaxFrameSize {
		return nil, fmt.Errorf("%w: %q does not start a frame of at most %d bytes", ErrDamaged, prefix[:], MaxFrameSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(reader, data[copy(data, prefix[:]):]); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, err
	}
	if _, err := openRecord(FrameMagic, data); err != nil {
		return nil, err
	}
	return data, nil
}
