package searchindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	filePrefix = "BWSI\x01"
	rootDomain = "bulwark/search-index/v1\x00"

	summarySize     = 2*certificate.HeaderSize + groupCount*sha256.Size
	directorySize   = 4 + 4*groupCount
	frameRecordSize = 2 * 4
	rowSize         = 1 + 4 + 4 + sha256.Size

	// A bucket is dense above maxBucketSize bytes, or above a quarter of a segment's entries if those are more than minDenseCount.
	maxBucketSize = 8 << 20
	minDenseCount = 64
	// MaxAnswerSize bounds the answer to a query. A query that would need more is dense.
	MaxAnswerSize = 32 << 20
)

// ErrDense means that a query selects so much of a segment that a scan is as fast.
var ErrDense = errors.New("the query selects too many entries of the segment")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// summary is the part of an index that its root covers directly.
type summary struct {
	// parent is zero for the segment of the genesis.
	parent, last certificate.Header
	groupHashes  [groupCount]certificate.Hash
}

func (s *summary) write(builder *cryptobyte.Builder) {
	s.parent.Write(builder)
	s.last.Write(builder)
	for i := range s.groupHashes {
		builder.AddBytes(s.groupHashes[i][:])
	}
}

func (s *summary) read(input *cryptobyte.String) bool {
	ok := s.parent.Read(input) && s.last.Read(input)
	for i := range s.groupHashes {
		ok = ok && input.CopyBytes(s.groupHashes[i][:])
	}
	return ok
}

func (s *summary) getStart() segment.Position {
	if s.parent == (certificate.Header{}) {
		return segment.Position{}
	}
	return segment.PositionAfter(&s.parent)
}

func hashSummary(encoded []byte) certificate.Hash {
	return sha256.Sum256(append([]byte(rootDomain), encoded...))
}

// row describes a bucket. The zero value is an empty one.
type row struct {
	entryCount, byteCount uint32
	digest                certificate.Hash
}

func (r *row) isDense(s *summary) bool {
	return r.byteCount > maxBucketSize || r.entryCount > minDenseCount && uint64(r.entryCount) > (s.last.LogSize-s.parent.LogSize)/4
}

// readRows returns the encoded rows at the start of input, and the row of bucket with its ordinal, which is -1 if it is empty.
func readRows(input *cryptobyte.String, bucket Bucket) (encoded []byte, found row, ordinal int, ok bool) {
	start := *input
	var count uint16
	var rows []byte
	if !input.ReadUint16(&count) || !input.ReadBytes(&rows, int(count)*rowSize) {
		return nil, row{}, 0, false
	}
	ordinal = -1
	for i := range int(count) {
		if fields := rows[i*rowSize:]; fields[0] == byte(bucket) {
			found, ordinal = row{binary.BigEndian.Uint32(fields[1:]), binary.BigEndian.Uint32(fields[5:]), certificate.Hash(fields[9:])}, i
		}
	}
	return start[:len(start)-len(*input)], found, ordinal, true
}

// bucketDigest computes row.digest.
type bucketDigest struct {
	hash.Hash
	buffer [8 + sha256.Size]byte
}

func (d *bucketDigest) addEntry(index uint64, leafHash certificate.Hash) {
	binary.BigEndian.PutUint64(d.buffer[:], index)
	copy(d.buffer[8:], leafHash[:])
	d.Write(d.buffer[:])
}

// ReadRoot checks the checksum of a whole file, and returns its root.
func ReadRoot(file []byte) (certificate.Hash, error) {
	end := len(file) - crc32.Size
	if end < len(filePrefix)+summarySize || !bytes.HasPrefix(file, []byte(filePrefix)) || crc32.Checksum(file[:end], castagnoli) != binary.BigEndian.Uint32(file[end:]) {
		return certificate.Hash{}, fmt.Errorf("%w: the search index does not match its checksum", segment.ErrDamaged)
	}
	return hashSummary(file[len(filePrefix):][:summarySize]), nil
}
