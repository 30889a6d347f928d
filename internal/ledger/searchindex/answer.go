package searchindex

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

var errMalformedFile = fmt.Errorf("%w: the search index is malformed", segment.ErrDamaged)

// maxGroupSize bounds what a damaged file can make a reader allocate.
const maxGroupSize = 64 << 20

// indexFile reads the parts of a file that a query needs. It checks no checksum, since the receiver of an answer verifies it.
type indexFile struct {
	file io.ReaderAt
	summary
	encodedSummary, groupEnds, frames []byte
}

func (f *indexFile) readBytes(offset, size int64) ([]byte, error) {
	if size < 0 || size > maxGroupSize {
		return nil, errMalformedFile
	}
	data := make([]byte, size)
	if count, err := f.file.ReadAt(data, offset); count < len(data) {
		return nil, fmt.Errorf("%w: %w", errMalformedFile, err)
	}
	return data, nil
}

const framesOffset = int64(len(filePrefix) + summarySize + directorySize)

func openIndexFile(file io.ReaderAt) (*indexFile, error) {
	f := &indexFile{file: file}
	head, err := f.readBytes(0, framesOffset)
	if err != nil {
		return nil, err
	}
	body, hasPrefix := bytes.CutPrefix(head, []byte(filePrefix))
	if !hasPrefix || codec.Parse("summary", body[:summarySize], f.summary.read) != nil {
		return nil, errMalformedFile
	}
	f.encodedSummary, f.groupEnds = body[:summarySize], body[summarySize+4:]
	f.frames, err = f.readBytes(framesOffset, int64(binary.BigEndian.Uint32(body[summarySize:]))*frameRecordSize)
	return f, err
}

// readBucket returns the encoded rows of the group of bucket, and the offsets of its entries.
func (f *indexFile) readBucket(bucket Bucket) (rows []byte, found row, offsets []uint64, err error) {
	group, start := int(bucket/groupSize), int64(0)
	if group > 0 {
		start = int64(binary.BigEndian.Uint32(f.groupEnds[4*(group-1):]))
	}
	data, err := f.readBytes(framesOffset+int64(len(f.frames))+start, int64(binary.BigEndian.Uint32(f.groupEnds[4*group:]))-start)
	if err != nil {
		return nil, found, nil, err
	}
	input := cryptobyte.String(data)
	rows, found, ordinal, ok := readRows(&input, bucket)
	var differences []byte
	for ; ok && ordinal >= 0; ordinal-- {
		var size uint32
		ok = input.ReadUint32(&size) && input.ReadBytes(&differences, int(size))
	}
	for nextOffset := uint64(0); ok && len(differences) > 0; {
		difference, size := binary.Uvarint(differences)
		ok = size > 0
		offsets, differences = append(offsets, nextOffset+difference), differences[max(size, 0):]
		nextOffset += difference + 1
	}
	if !ok {
		return nil, found, nil, errMalformedFile
	}
	return rows, found, offsets, nil
}

// readEntries returns the entries at the sorted offsets. It decompresses their frames, and hashes nothing.
func (f *indexFile) readEntries(ctx context.Context, source FrameSource, offsets []uint64, throttle logstore.Throttle) (map[uint64][]byte, error) {
	entries, start := make(map[uint64][]byte, len(offsets)), f.getStart()
	var frame segment.Frame
	for len(offsets) > 0 {
		nextFrame := sort.Search(len(f.frames)/frameRecordSize, func(i int) bool { return uint64(binary.BigEndian.Uint32(f.frames[i*frameRecordSize:])) > offsets[0] })
		if nextFrame == 0 {
			return nil, errMalformedFile
		}
		height := start.BlockCount + uint64(binary.BigEndian.Uint32(f.frames[nextFrame*frameRecordSize-4:]))
		remainingCount := len(offsets)
		for data, err := range source.ReadFrames(ctx, height, height) {
			if err == nil {
				err = cmp.Or(frame.Parse(data), throttle(ctx, len(data)))
			}
			if err != nil {
				return nil, err
			}
			for ; len(offsets) > 0 && start.LogSize+offsets[0]-frame.FirstIndex() < uint64(len(frame.Entries)); offsets = offsets[1:] {
				entries[offsets[0]] = bytes.Clone(frame.Entries[start.LogSize+offsets[0]-frame.FirstIndex()])
			}
		}
		if len(offsets) == remainingCount {
			return nil, errMalformedFile
		}
	}
	return entries, nil
}

// BuildAnswer answers query from an index file and the frames of its segment. throttle gets the size of each frame that it reads.
func BuildAnswer(ctx context.Context, file io.ReaderAt, source FrameSource, query Query, throttle logstore.Throttle) ([]byte, error) {
	f, err := openIndexFile(file)
	if err != nil {
		return nil, err
	}
	rows, found, offsets := make([][]byte, len(query)), make([]row, len(query)), make([][]uint64, len(query))
	for i, bucket := range query {
		rows[i], found[i], offsets[i], err = f.readBucket(bucket)
		if err != nil {
			return nil, err
		}
	}
	answer := slices.Concat(f.encodedSummary, slices.Concat(rows...))
	if isQueryDense(&f.summary, found) {
		return answer, nil
	}
	entries, err := f.readEntries(ctx, source, slices.Compact(slices.Sorted(slices.Values(slices.Concat(offsets...)))), throttle)
	if err != nil {
		return nil, err
	}
	for _, offset := range slices.Concat(offsets...) {
		answer = binary.BigEndian.AppendUint32(answer, uint32(offset))
		answer = append(binary.BigEndian.AppendUint16(answer, uint16(len(entries[offset]))), entries[offset]...)
	}
	return answer, nil
}

// isQueryDense keeps an answer, whose entries have at least 6 bytes each, within MaxAnswerSize.
func isQueryDense(s *summary, rows []row) bool {
	var byteCount uint64
	for i := range rows {
		byteCount += uint64(rows[i].byteCount)
		if rows[i].isDense(s) {
			return true
		}
	}
	return byteCount > MaxAnswerSize/4
}

// Entry is an entry with its index in the log.
type Entry struct {
	Index uint64
	Data  []byte
}

// Result is a verified answer.
type Result struct {
	// Parent is the header before the segment, or zero, and Last that of its last block.
	Parent, Last certificate.Header
	// Entries are all those of the query's buckets, in log order.
	Entries []Entry
}

// VerifyAnswer checks an untrusted answer to query against the certified root of its segment. A wrong one gives
// logstore.ErrDamaged. ErrDense is proved like any other result. The entries alias answer.
func VerifyAnswer(answer []byte, root certificate.Hash, query Query) (*Result, error) {
	var s summary
	input := cryptobyte.String(answer)
	if !s.read(&input) || hashSummary(answer[:summarySize]) != root {
		return nil, fmt.Errorf("%w: the search index is not the certified one", segment.ErrDamaged)
	}
	rows := make([]row, len(query))
	for i, bucket := range query {
		encoded, found, _, ok := readRows(&input, bucket)
		if !ok || sha256.Sum256(encoded) != s.groupHashes[bucket/groupSize] {
			return nil, fmt.Errorf("%w: the rows of bucket %d are not the certified ones", segment.ErrDamaged, bucket)
		}
		rows[i] = found
	}
	if isQueryDense(&s, rows) {
		return nil, ErrDense
	}
	result := &Result{Parent: s.parent, Last: s.last}
	for i, expected := range rows {
		digest := bucketDigest{Hash: sha256.New()}
		var offset uint32
		var data []byte
		for count := uint32(0); count < expected.entryCount && input.ReadUint32(&offset) && codec.ReadBytes16(&input, &data); count++ {
			result.Entries = append(result.Entries, Entry{s.parent.LogSize + uint64(offset), data})
			digest.addEntry(s.parent.LogSize+uint64(offset), merkle.HashLeaf(data))
		}
		if expected.entryCount > 0 && certificate.Hash(digest.Sum(nil)) != expected.digest {
			return nil, fmt.Errorf("%w: an entry of bucket %d in [%d, %d) is omitted or changed", segment.ErrDamaged, query[i], s.parent.LogSize, s.last.LogSize)
		}
	}
	slices.SortFunc(result.Entries, func(a, b Entry) int { return cmp.Compare(a.Index, b.Index) })
	result.Entries = slices.CompactFunc(result.Entries, func(a, b Entry) bool { return a.Index == b.Index })
	return result, nil
}
