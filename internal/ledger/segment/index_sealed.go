package segment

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
	PageSize        = 4096
	pagePayloadSize = PageSize - crc32.Size
	positionSize    = 3 * 8
	frameRecordSize = positionSize + 8 + len(Hash{})
	footerSize      = RecordOverhead + 2*positionSize + 2*4

	// A key record is the 3 low bytes of a fingerprint and a 3-byte entry
	// offset. The high byte of the fingerprint selects its bucket.
	keyRecordSize = 6
	bucketCount   = 256
	uint24Mask    = 1<<24 - 1
)

// Encode returns the sealed form of the index.
func (m *MemoryIndex) Encode() []byte {
	return m.EncodeWithRecords(append([]keyRecord{citationMarker}, m.citations...))
}

// EncodeWithRecords encodes the index with extraRecords after those of the request keys.
func (m *MemoryIndex) EncodeWithRecords(extraRecords []keyRecord) []byte {
	bucketStarts, keyRecords := m.encodeKeys(extraRecords)
	if m.HasHole {
		// A bucket that starts after the last key record makes each search report damage.
		for bucket := range bucketCount {
			bucketStarts[bucket] = bucketStarts[bucketCount] + 1
		}
	}
	arrays := codec.Encode(len(keyRecords)+len(m.Frames)*frameRecordSize+len(m.Nodes)*len(Hash{})+PageSize, func(builder *cryptobyte.Builder) {
		for _, record := range m.Frames {
			record.End.Write(builder)
			builder.AddUint64(uint64(record.EndOffset))
			builder.AddBytes(record.LastHash[:])
		}
		for i := range m.Nodes {
			builder.AddBytes(m.Nodes[i][:])
		}
		for _, start := range bucketStarts {
			builder.AddUint32(start)
		}
		builder.AddBytes(keyRecords)
	})
	encoded := make([]byte, 0, computePagedSize(int64(len(arrays)))+footerSize)
	for payload := range slices.Chunk(arrays, pagePayloadSize) {
		checksum := computePageChecksum(int64(len(encoded)/PageSize), payload)
		encoded = binary.BigEndian.AppendUint32(append(encoded, payload...), checksum)
	}
	return append(encoded, EncodeRecord(footerMagic, footerSize, func(builder *cryptobyte.Builder) {
		m.Start.Write(builder)
		m.End.Write(builder)
		builder.AddUint32(uint32(len(m.Frames)))
		builder.AddUint32(bucketStarts[bucketCount])
	})...)
}

// encodeKeys groups the fingerprints by bucket with a counting sort.
func (m *MemoryIndex) encodeKeys(extraRecords []keyRecord) (bucketStarts [bucketCount + 1]uint32, records []byte) {
	for _, fingerprint := range m.Fingerprints {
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
	for offset, fingerprint := range m.Fingerprints {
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

func (p Position) Write(builder *cryptobyte.Builder) {
	builder.AddUint64(p.BlockCount)
	builder.AddUint64(p.LogSize)
	builder.AddUint64(uint64(p.Time))
}

func (p *Position) Read(input *cryptobyte.String) bool {
	return input.ReadUint64(&p.BlockCount) && input.ReadUint64(&p.LogSize) && codec.ReadInt64(input, &p.Time)
}

// SealedIndex reads the index at the end of a file.
type SealedIndex struct {
	file                 io.ReaderAt
	FileOffset           int64
	frameCount, keyCount uint32
	// These are offsets in the concatenated page payloads.
	nodesOffset, bucketsOffset, keysOffset, endOffset int64

	// cached is the result of the last read, which starts at cachedOffset.
	cached       []byte
	cachedOffset int64
}

func openSealedIndex(file io.ReaderAt, size int64, expected SegmentRange) (*SealedIndex, error) {
	footer := make([]byte, footerSize)
	if err := readFully(file, footer, max(size-footerSize, 0)); err != nil {
		return nil, err
	}
	index := &SealedIndex{file: file}
	var found SegmentRange
	if err := ParseRecord(footerMagic, footer, func(input *cryptobyte.String) bool {
		return found.Start.Read(input) && found.End.Read(input) && input.ReadUint32(&index.frameCount) && input.ReadUint32(&index.keyCount)
	}); err != nil {
		return nil, err
	}
	if found != expected || found.End.LogSize-found.Start.LogSize > uint24Mask {
		return nil, fmt.Errorf("%w: the index describes %s, expected %s", ErrDamaged, found.FileName(), expected.FileName())
	}
	nodeCount := CountStoredNodes(found.End.LogSize) - CountStoredNodes(found.Start.LogSize)
	index.nodesOffset = int64(index.frameCount) * int64(frameRecordSize)
	index.bucketsOffset = index.nodesOffset + int64(nodeCount)*int64(len(Hash{}))
	index.keysOffset = index.bucketsOffset + 4*(bucketCount+1)
	index.endOffset = index.keysOffset + int64(index.keyCount)*keyRecordSize
	index.FileOffset = size - footerSize - computePagedSize(index.endOffset)
	if index.FileOffset < 0 {
		return nil, fmt.Errorf("%w: a file of %d bytes is shorter than its index", ErrDamaged, size)
	}
	return index, nil
}

// read returns verified bytes of the concatenated page payloads.
func (s *SealedIndex) read(offset, length int64) ([]byte, error) {
	if offset < s.cachedOffset || offset+length > s.cachedOffset+int64(len(s.cached)) {
		firstPage, endPage := offset/pagePayloadSize, (offset+length+pagePayloadSize-1)/pagePayloadSize
		pages := make([]byte, min(endPage*PageSize, computePagedSize(s.endOffset))-firstPage*PageSize)
		if err := readFully(s.file, pages, s.FileOffset+firstPage*PageSize); err != nil {
			return nil, err
		}
		payloads, pageNumber := pages[:0], firstPage
		for page := range slices.Chunk(pages, PageSize) {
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

// CountFrames implements Index.
func (s *SealedIndex) CountFrames() int { return int(s.frameCount) }

// ReadFrameRecord implements Index.
func (s *SealedIndex) ReadFrameRecord(ordinal int) (FrameRecord, error) {
	data, err := s.read(int64(ordinal*frameRecordSize), int64(frameRecordSize))
	if err != nil {
		return FrameRecord{}, err
	}
	field := func(ordinal int) uint64 { return binary.BigEndian.Uint64(data[8*ordinal:]) }
	end := Position{BlockCount: field(0), LogSize: field(1), Time: certificate.Timestamp(field(2))}
	return FrameRecord{End: end, EndOffset: int64(field(3)), LastHash: Hash(data[8*4:])}, nil
}

// ReadNode implements Index.
func (s *SealedIndex) ReadNode(ordinal uint64) (Hash, error) {
	const hashSize = int64(len(Hash{}))
	data, err := s.read(s.nodesOffset+int64(ordinal)*hashSize, hashSize)
	if err != nil {
		return Hash{}, err
	}
	return checkNode(Hash(data))
}

// FindFingerprint implements Index.
func (s *SealedIndex) FindFingerprint(fingerprint uint32) ([]uint64, error) {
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
