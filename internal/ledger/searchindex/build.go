package searchindex

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// FrameSource supplies encoded frames, as logstore.Source does.
type FrameSource interface {
	ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error]
}

// Unthrottled is a logstore.Throttle that only ends with ctx.
func Unthrottled(ctx context.Context, _ int) error { return context.Cause(ctx) }

type bucketBuilder struct {
	row
	digest bucketDigest
	// offsets has the encoded differences, and nextOffset follows the last entry.
	offsets    []byte
	nextOffset uint64
}

type builder struct {
	summary
	classifier *classifier
	start      segment.Position
	buckets    map[Bucket]*bucketBuilder
	frames     []byte
	selected   []Bucket
}

// Build returns the index file of a sealed segment of a verified log. throttle gets the size of the entries.
func Build(ctx context.Context, segmentRange segment.SegmentRange, source FrameSource, readEntry ReadEntryFunc, throttle logstore.Throttle) ([]byte, error) {
	b := &builder{classifier: newClassifier(readEntry), start: segmentRange.Start, buckets: make(map[Bucket]*bucketBuilder)}
	var frame segment.Frame
	end := segmentRange.Start
	for data, err := range source.ReadFrames(ctx, segmentRange.Start.BlockCount, segmentRange.End.BlockCount-1) {
		if err == nil {
			err = frame.Parse(data)
		}
		if err != nil {
			return nil, err
		}
		if frame.Start() != end {
			break
		}
		byteCount, err := b.addFrame(&frame)
		if err = cmp.Or(err, throttle(ctx, byteCount)); err != nil {
			return nil, err
		}
		end = frame.End()
	}
	if end != segmentRange.End {
		return nil, fmt.Errorf("%w: the frames of %s end before height %d", segment.ErrDamaged, segmentRange.FileName(), end.BlockCount)
	}
	return b.encode(), nil
}

func (b *builder) addFrame(frame *segment.Frame) (byteCount int, err error) {
	if len(b.frames) == 0 {
		b.parent = frame.Parent
	}
	b.last = frame.Last
	b.frames = binary.BigEndian.AppendUint32(b.frames, uint32(frame.FirstIndex()-b.start.LogSize))
	b.frames = binary.BigEndian.AppendUint32(b.frames, uint32(frame.FirstHeight()-b.start.BlockCount))
	for i, entry := range frame.Entries {
		index := frame.FirstIndex() + uint64(i)
		b.selected, err = b.classifier.appendBuckets(b.selected[:0], index, entry)
		if err != nil {
			return 0, err
		}
		leafHash := merkle.HashLeaf(entry)
		for _, bucket := range b.selected {
			b.addEntry(bucket, index, len(entry), leafHash)
		}
		byteCount += len(entry)
	}
	return byteCount, nil
}

func (b *builder) addEntry(bucket Bucket, index uint64, size int, leafHash certificate.Hash) {
	current, offset := b.buckets[bucket], index-b.start.LogSize
	if current == nil {
		current = &bucketBuilder{digest: bucketDigest{Hash: sha256.New()}}
		b.buckets[bucket] = current
	}
	if offset < current.nextOffset { // the entry has several names in this bucket
		return
	}
	current.entryCount++
	current.byteCount = min(current.byteCount+uint32(size), maxBucketSize+1)
	if current.byteCount > maxBucketSize { // nobody reads it, so its digest stays zero
		current.offsets, current.nextOffset = nil, offset+1
		return
	}
	current.digest.addEntry(index, leafHash)
	current.offsets, current.nextOffset = binary.AppendUvarint(current.offsets, offset-current.nextOffset), offset+1
}

func (b *builder) encode() []byte {
	var groups, directory []byte
	directory = binary.BigEndian.AppendUint32(directory, uint32(len(b.frames)/frameRecordSize))
	remaining := slices.Sorted(maps.Keys(b.buckets))
	for group := range groupCount {
		count := sort.Search(len(remaining), func(i int) bool { return int(remaining[i]/groupSize) > group })
		rows, offsets := b.encodeGroup(remaining[:count])
		b.groupHashes[group], remaining = sha256.Sum256(rows), remaining[count:]
		groups = append(append(groups, rows...), offsets...)
		directory = binary.BigEndian.AppendUint32(directory, uint32(len(groups)))
	}
	file := slices.Concat([]byte(filePrefix), codec.Encode(summarySize, b.summary.write), directory, b.frames, groups)
	return binary.BigEndian.AppendUint32(file, crc32.Checksum(file, castagnoli))
}

func (b *builder) encodeGroup(buckets []Bucket) (rows, offsets []byte) {
	rows = binary.BigEndian.AppendUint16(nil, uint16(len(buckets)))
	for _, bucket := range buckets {
		current := b.buckets[bucket]
		var digest certificate.Hash
		if current.isDense(&b.summary) {
			current.offsets = nil
		} else {
			current.digest.Sum(digest[:0])
		}
		rows = binary.BigEndian.AppendUint32(append(rows, byte(bucket)), current.entryCount)
		rows = append(binary.BigEndian.AppendUint32(rows, current.byteCount), digest[:]...)
		offsets = append(binary.BigEndian.AppendUint32(offsets, uint32(len(current.offsets))), current.offsets...)
	}
	return rows, offsets
}
