package segment

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

const (
	// MaxFrameSize bounds an encoded frame, and its payload once decompressed.
	MaxFrameSize = 32 << 20
	// maxGenesisPayloadSize applies instead to the payload of the genesis frame, which holds a whole registry.
	// With MaxUncertifiedBytes, it fits the buffer of an auditor.
	maxGenesisPayloadSize = 80 << 20
	// maxGenesisBytes leaves room for the sizes of the entries.
	maxGenesisBytes = maxGenesisPayloadSize - 1<<20
	// maxBlockBytes leaves room in a frame for the blocks before its last one.
	maxBlockBytes = MaxFrameSize - 4<<20
	// MaxEntrySize bounds one entry, in bytes.
	MaxEntrySize       = math.MaxUint16
	maxFrameBlockCount = 1 << 15
	maxFrameEntryCount = 1 << 19
	// maxLogSize keeps arithmetic on indexes, heights and nodes from overflowing.
	maxLogSize = 1 << 60
)

// encodeBuffers is the working memory of Frame.Encode.
type encodeBuffers struct{ payload, compressed []byte }

var encodeBufferPool = sync.Pool{New: func() any { return new(encodeBuffers) }}

// Encode returns the stored form of f. Only Entries may have been modified
// since f was parsed, and not in number.
func (f *Frame) Encode() []byte {
	buffers, _ := encodeBufferPool.Get().(*encodeBuffers)
	defer encodeBufferPool.Put(buffers)
	buffers.payload = f.appendPayload(buffers.payload[:0])
	buffers.compressed = resizeSlice(buffers.compressed, s2.MaxEncodedLen(len(buffers.payload)))
	compressed := s2.EncodeSnappy(buffers.compressed, buffers.payload)
	return EncodeRecord(FrameMagic, len(compressed)+4096, func(builder *cryptobyte.Builder) {
		f.Parent.Write(builder)
		codec.AddHashes(builder, f.Frontier.Hashes())
		f.Last.Write(builder)
		codec.AddBool(builder, f.Certified != nil)
		if f.Certified != nil {
			f.Certified.Write(builder)
		}
		builder.AddBytes(compressed)
	})
}

// appendPayload stores each field as a column, which compresses better than rows.
func (f *Frame) appendPayload(payload []byte) []byte {
	payload = slices.Grow(payload, f.entryBytes+3*len(f.Entries)+8*len(f.blocks))
	for _, block := range f.blocks {
		payload = append(payload, byte(block.proposer))
	}
	for i := range f.blocks {
		payload = binary.AppendUvarint(payload, uint64(len(f.getBlockEntries(i))))
	}
	previousTime := f.Parent.Time
	for _, block := range f.blocks {
		payload = binary.AppendUvarint(payload, uint64(block.time-previousTime))
		previousTime = block.time
	}
	for _, entry := range f.Entries {
		payload = binary.AppendUvarint(payload, uint64(len(entry)))
	}
	for _, entry := range f.Entries {
		payload = append(payload, entry...)
	}
	return payload
}

// ParseFrame is the inverse of Encode. It checks the checksum, the structure
// and that Frontier matches Parent, but hashes no entry: call VerifyEntries,
// VerifyChain or Blocks next. The frame does not alias data.
func ParseFrame(data []byte) (*Frame, error) {
	frame := new(Frame)
	if err := frame.Parse(data); err != nil {
		return nil, err
	}
	return frame, nil
}

// Parse is ParseFrame that reuses the memory of f. It overwrites the previous
// Entries, but not the previous Certified. After an error only Parse may use f.
func (f *Frame) Parse(data []byte) error {
	var (
		hashes     []Hash
		compressed []byte
	)
	f.Certified, f.Fingerprints, f.Citations = nil, f.Fingerprints[:0], f.Citations[:0]
	err := ParseRecord(FrameMagic, data, func(input *cryptobyte.String) bool {
		return f.Parent.Read(input) && codec.ReadHashes(input, &hashes, 64) && f.Last.Read(input) &&
			f.readCertified(input) && input.ReadBytes(&compressed, len(*input))
	})
	if err != nil {
		return err
	}
	f.Frontier, err = merkle.NewFrontier(f.Parent.LogSize, hashes)
	if err != nil || !f.hasValidHeaders() {
		return fmt.Errorf("%w: frame that ends at height %d has inconsistent headers", ErrDamaged, f.Last.Height)
	}
	f.Tree.Reset(&f.Frontier)
	if !f.decompressPayload(compressed) || !f.readPayload(f.payload) {
		return fmt.Errorf("%w: frame of entries [%d, %d) has a malformed payload", ErrDamaged, f.FirstIndex(), f.Last.LogSize)
	}
	return nil
}

func (f *Frame) decompressPayload(compressed []byte) bool {
	size, err := s2.DecodedLen(compressed)
	// The bound on the compressed size keeps a peer from padding stored frames.
	if err != nil || size > f.getPayloadLimit() || len(compressed) > size+size/6+32 {
		return false
	}
	f.payload, err = s2.Decode(resizeSlice(f.payload, size), compressed)
	return err == nil
}

func (f *Frame) getPayloadLimit() int {
	if f.IsGenesis() {
		return maxGenesisPayloadSize
	}
	return MaxFrameSize
}

// resizeSlice returns a slice of the given length, in the memory of buffer if that is large enough.
func resizeSlice[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

func (f *Frame) readCertified(input *cryptobyte.String) bool {
	var isPresent bool
	if ok := codec.ReadBool(input, &isPresent); !ok || !isPresent {
		return ok
	}
	f.Certified = new(certificate.CertifiedHeader)
	return f.Certified.Read(input)
}

func (f *Frame) hasValidHeaders() bool {
	parent, last := &f.Parent, &f.Last
	if last.Height > maxLogSize || last.LogSize > maxLogSize || last.LogSize < parent.LogSize || last.LogSize-parent.LogSize > maxFrameEntryCount {
		return false
	}
	if f.IsGenesis() {
		return *parent == certificate.Header{} && last.Sealed && f.Certified == nil
	}
	if last.Height <= parent.Height || last.Height-parent.Height > maxFrameBlockCount || f.Frontier.Root() != parent.Root {
		return false
	}
	if f.Certified == nil {
		return !last.Sealed
	}
	height := f.Certified.Header.Height
	return height == last.Height || !last.Sealed && height > parent.Height && height < last.Height
}

func (f *Frame) readPayload(payload []byte) bool {
	blockCount, entryCount := int(f.End().BlockCount-f.FirstHeight()), int(f.Last.LogSize-f.FirstIndex())
	if len(payload) < 3*blockCount+entryCount {
		return false
	}
	f.blocks = resizeSlice(f.blocks, blockCount)
	for i := range f.blocks {
		f.blocks[i].proposer = certificate.MemberID(payload[i])
	}
	input := uvarintReader{data: payload[blockCount:]}
	logSize, time := f.FirstIndex(), f.Parent.Time
	for i := range f.blocks {
		logSize += input.read(maxFrameEntryCount)
		f.blocks[i].logSize = logSize
	}
	for i := range f.blocks {
		time += certificate.Timestamp(input.read(uint64(math.MaxInt64 - time)))
		f.blocks[i].time = time
	}
	sizes := make([]uint16, entryCount)
	for i := range sizes {
		sizes[i] = uint16(input.read(MaxEntrySize))
	}
	if input.hasFailed || f.blocks[blockCount-1] != (blockSummary{f.Last.LogSize, f.Last.Time, f.Last.Proposer}) {
		return false
	}
	rest := input.data
	f.Entries, f.entryBytes = resizeSlice(f.Entries, entryCount), len(rest)
	for i, size := range sizes {
		if int(size) > len(rest) {
			return false
		}
		f.Entries[i], rest = rest[:size:size], rest[size:]
	}
	return len(rest) == 0
}

type uvarintReader struct {
	data      []byte
	hasFailed bool
}

// read returns the next value, or 0 if it is malformed or exceeds limit.
func (r *uvarintReader) read(limit uint64) uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || value > limit {
		r.hasFailed = true
		return 0
	}
	r.data = r.data[length:]
	return value
}
