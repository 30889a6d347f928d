package logstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A sealed index is four arrays of fixed-size elements, cut into checksummed
// pages, and a footer. A reader fetches only the pages that it needs, so no
// index stays in memory. Offsets count back from the end of the file, so the
// index is also valid without the frames before it.
const (
	pageSize        = 4096
	pagePayloadSize = pageSize - crc32.Size
	positionSize    = 3 * 8
	frameRecordSize = positionSize + 8 + len(Hash{})
	footerSize      = recordOverhead + 2*positionSize + 2*4

	// A key record is the 3 low bytes of a fingerprint and a 3-byte entry
	// offset. The high byte of the fingerprint selects its bucket.
	keyRecordSize = 6
	bucketCount   = 256
	uint24Mask    = 1<<24 - 1
)

// encode returns the sealed form of the index.
func (m *memoryIndex) encode() []byte {
	return m.encodeWithRecords(append([]keyRecord{citationMarker}, m.citations...))
}

// encodeWithRecords encodes the index with extraRecords after those of the request keys.
func (m *memoryIndex) encodeWithRecords(extraRecords []keyRecord) []byte {
	bucketStarts, keyRecords := m.encodeKeys(extraRecords)
	if m.hasHole {
		// A bucket that starts after the last key record makes each search report damage.
		for bucket := range bucketCount {
			bucketStarts[bucket] = bucketStarts[bucketCount] + 1
		}
	}
	arrays := codec.Encode(len(keyRecords)+len(m.frames)*frameRecordSize+len(m.nodes)*len(Hash{})+pageSize, func(builder *cryptobyte.Builder) {
		for _, record := range m.frames {
			record.end.write(builder)
			builder.AddUint64(uint64(record.endOffset))
			builder.AddBytes(record.lastHash[:])
		}
		for i := range m.nodes {
			builder.AddBytes(m.nodes[i][:])
		}
		for _, start := range bucketStarts {
			builder.AddUint32(start)
		}
		builder.AddBytes(keyRecords)
	})
	encoded := make([]byte, 0, computePagedSize(int64(len(arrays)))+footerSize)
	for payload := range slices.Chunk(arrays, pagePayloadSize) {
		checksum := computePageChecksum(int64(len(encoded)/pageSize), payload)
		encoded = binary.BigEndian.AppendUint32(append(encoded, payload...), checksum)
	}
	return append(encoded, encodeRecord(footerMagic, footerSize, func(builder *cryptobyte.Builder) {
		m.Start.write(builder)
		m.End.write(builder)
		builder.AddUint32(uint32(len(m.frames)))
		builder.AddUint32(bucketStarts[bucketCount])
	})...)
}

// encodeKeys groups the fingerprints by bucket with a counting sort.
func (m *memoryIndex) encodeKeys(extraRecords []keyRecord) (bucketStarts [bucketCount + 1]uint32, records []byte) {
	for _, fingerprint := range m.fingerprints {
		if fingerprint != noFingerprint {
			bucketStarts[fingerprint>>24+1]++
		}
	}
	for _, extra := range extraRecords {
		bucketStarts[extra.fingerprint>>24+1]++
	}
	for bucket := range bucketCount {
		bucketStarts[bucket+1] += bucketStarts[bucket]
	}
	records = make([]byte, keyRecordSize*bucketStarts[bucketCount])
	next := bucketStarts
	addRecord := func(fingerprint, offset uint32) {
		record := records[keyRecordSize*next[fingerprint>>24]:]
		binary.BigEndian.PutUint32(record[2:], offset)
		record[0], record[1], record[2] = byte(fingerprint>>16), byte(fingerprint>>8), byte(fingerprint)
		next[fingerprint>>24]++
	}
	for offset, fingerprint := range m.fingerprints {
		if fingerprint != noFingerprint {
			addRecord(fingerprint, uint32(offset))
		}
	}
	for _, extra := range extraRecords {
		addRecord(extra.fingerprint, extra.offset)
	}
	return bucketStarts, records
}

func computePagedSize(payloadSize int64) int64 {
	return payloadSize + (payloadSize+pagePayloadSize-1)/pagePayloadSize*crc32.Size
}

// computePageChecksum starts from the page number, to detect a misplaced page.
func computePageChecksum(pageNumber int64, payload []byte) uint32 {
	return crc32.Update(uint32(pageNumber)+1, castagnoli, payload)
}

func (p Position) write(builder *cryptobyte.Builder) {
	builder.AddUint64(p.BlockCount)
	builder.AddUint64(p.LogSize)
	builder.AddUint64(uint64(p.Time))
}

func (p *Position) read(input *cryptobyte.String) bool {
	return input.ReadUint64(&p.BlockCount) && input.ReadUint64(&p.LogSize) && codec.ReadInt64(input, &p.Time)
}

// sealedIndex reads the index at the end of a file.
type sealedIndex struct {
	file                 io.ReaderAt
	fileOffset           int64
	frameCount, keyCount uint32
	// These are offsets in the concatenated page payloads.
	nodesOffset, bucketsOffset, keysOffset, endOffset int64

	// cached is the result of the last read, which starts at cachedOffset.
	cached       []byte
	cachedOffset int64
}

func openSealedIndex(file io.ReaderAt, size int64, expected SegmentRange) (*sealedIndex, error) {
	footer := make([]byte, footerSize)
	if err := readFully(file, footer, max(size-footerSize, 0)); err != nil {
		return nil, err
	}
	index := &sealedIndex{file: file}
	var found SegmentRange
	if err := parseRecord(footerMagic, footer, func(input *cryptobyte.String) bool {
		return found.Start.read(input) && found.End.read(input) && input.ReadUint32(&index.frameCount) && input.ReadUint32(&index.keyCount)
	}); err != nil {
		return nil, err
	}
	if found != expected || found.End.LogSize-found.Start.LogSize > uint24Mask {
		return nil, fmt.Errorf("%w: the index describes %s, expected %s", ErrDamaged, found.FileName(), expected.FileName())
	}
	nodeCount := countStoredNodes(found.End.LogSize) - countStoredNodes(found.Start.LogSize)
	index.nodesOffset = int64(index.frameCount) * int64(frameRecordSize)
	index.bucketsOffset = index.nodesOffset + int64(nodeCount)*int64(len(Hash{}))
	index.keysOffset = index.bucketsOffset + 4*(bucketCount+1)
	index.endOffset = index.keysOffset + int64(index.keyCount)*keyRecordSize
	index.fileOffset = size - footerSize - computePagedSize(index.endOffset)
	if index.fileOffset < 0 {
		return nil, fmt.Errorf("%w: a file of %d bytes is shorter than its index", ErrDamaged, size)
	}
	return index, nil
}

// read returns verified bytes of the concatenated page payloads.
func (s *sealedIndex) read(offset, length int64) ([]byte, error) {
	if offset < s.cachedOffset || offset+length > s.cachedOffset+int64(len(s.cached)) {
		firstPage, endPage := offset/pagePayloadSize, (offset+length+pagePayloadSize-1)/pagePayloadSize
		pages := make([]byte, min(endPage*pageSize, computePagedSize(s.endOffset))-firstPage*pageSize)
		if err := readFully(s.file, pages, s.fileOffset+firstPage*pageSize); err != nil {
			return nil, err
		}
		payloads, pageNumber := pages[:0], firstPage
		for page := range slices.Chunk(pages, pageSize) {
			payload := page[:len(page)-crc32.Size]
			if computePageChecksum(pageNumber, payload) != binary.BigEndian.Uint32(page[len(payload):]) {
				return nil, fmt.Errorf("%w: checksum mismatch in index page %d", ErrDamaged, pageNumber)
			}
			payloads = append(payloads, payload...)
			pageNumber++
		}
		s.cached, s.cachedOffset = payloads, firstPage*pagePayloadSize
	}
	return s.cached[offset-s.cachedOffset:][:length], nil
}

func (s *sealedIndex) countFrames() int { return int(s.frameCount) }

func (s *sealedIndex) readFrameRecord(ordinal int) (frameRecord, error) {
	data, err := s.read(int64(ordinal*frameRecordSize), int64(frameRecordSize))
	if err != nil {
		return frameRecord{}, err
	}
	field := func(ordinal int) uint64 { return binary.BigEndian.Uint64(data[8*ordinal:]) }
	end := Position{BlockCount: field(0), LogSize: field(1), Time: certificate.Timestamp(field(2))}
	return frameRecord{end: end, endOffset: int64(field(3)), lastHash: Hash(data[8*4:])}, nil
}

func (s *sealedIndex) readNode(ordinal uint64) (Hash, error) {
	const hashSize = int64(len(Hash{}))
	data, err := s.read(s.nodesOffset+int64(ordinal)*hashSize, hashSize)
	if err != nil {
		return Hash{}, err
	}
	return checkNode(Hash(data))
}

func (s *sealedIndex) findFingerprint(fingerprint uint32) ([]uint64, error) {
	bounds, err := s.read(s.bucketsOffset+4*int64(fingerprint>>24), 2*4)
	if err != nil {
		return nil, err
	}
	start, end := binary.BigEndian.Uint32(bounds), binary.BigEndian.Uint32(bounds[4:])
	if start > end || end > s.keyCount {
		return nil, fmt.Errorf("%w: bucket [%d, %d) is outside %d key records", ErrDamaged, start, end, s.keyCount)
	}
	records, err := s.read(s.keysOffset+int64(start)*keyRecordSize, int64(end-start)*keyRecordSize)
	if err != nil {
		return nil, err
	}
	var offsets []uint64
	for ; len(records) > 0; records = records[keyRecordSize:] {
		if binary.BigEndian.Uint32(records)>>8 == fingerprint&uint24Mask {
			offsets = append(offsets, uint64(binary.BigEndian.Uint32(records[2:])&uint24Mask))
		}
	}
	slices.Sort(offsets) // a request key and a citation may share a fingerprint
	return offsets, nil
}
