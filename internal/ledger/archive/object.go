package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const hashBufferSize = 1 << 20

// streamFrames downloads consecutive frames of one object with one request.
func (a *Archive) streamFrames(ctx context.Context, object Object, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	reader := &objectReader{archive: a, ctx: ctx, object: object}
	offset, endOffset, err := reader.findBytes(firstHeight, lastHeight)
	switch {
	case err == nil:
		return reader.readFrames(offset, endOffset)
	case !errors.Is(err, segment.ErrDamaged):
		return func(yield func([]byte, error) bool) { yield(nil, err) }
	case a.onDamagedIndex != nil:
		a.onDamagedIndex(object.SegmentRange, err)
	}
	return reader.scanFrames(firstHeight, lastHeight)
}

// findSegmentObject returns the object of segment.
func (a *Archive) findSegmentObject(ctx context.Context, segment segment.SegmentRange) (Object, error) {
	object, err := a.findObject(ctx, segment.Start.BlockCount)
	if err == nil && object.SegmentRange != segment {
		err = fmt.Errorf("object %s is no segment of the log, and hides %s; delete it", object.FileName(), segment.FileName())
	}
	return object, err
}

// checkFooter reads the end of the object of segment, and so notices a truncation.
func (a *Archive) checkFooter(ctx context.Context, segmentRange segment.SegmentRange) error {
	object, err := a.findSegmentObject(ctx, segmentRange)
	if err != nil {
		return err
	}
	reader := &objectReader{archive: a, ctx: ctx, object: object}
	_, err = segment.OpenSegment(reader, object.Size, segmentRange)
	return cmp.Or(reader.failure, classifyVersion(err))
}

// readIndex implements logstore.ArchivedCopy.ReadIndex.
func (a *Archive) readIndex(ctx context.Context, segment segment.SegmentRange, offset, maxSize int64) ([]byte, error) {
	object, err := a.findSegmentObject(ctx, segment)
	if err != nil {
		return nil, err
	}
	index := make([]byte, max(min(object.Size-offset, maxSize), 1))
	_, err = (&objectReader{archive: a, ctx: ctx, object: object}).ReadAt(index, offset)
	return index, err
}

// ReadRange implements logstore.RangeSource.
func (a *Archive) ReadRange(ctx context.Context, segmentRange segment.SegmentRange, offset, endOffset int64) ([]byte, error) {
	reader := &objectReader{archive: a, ctx: ctx, object: Object{SegmentRange: segmentRange, Size: endOffset}}
	body, err := reader.openRange(offset, endOffset)
	if getStatus(err) == http.StatusRequestedRangeNotSatisfiable {
		err = fmt.Errorf("%w: %w", segment.ErrUnavailable, err)
	}
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, endOffset-offset)
	if _, err = io.ReadFull(body, data); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: the response ends before offset %d", segment.ErrUnavailable, endOffset)
	}
	return data, err
}

// hashObject returns the SHA-256 of object.
func (a *Archive) hashObject(ctx context.Context, object Object, throttle logstore.Throttle) (digest segment.Hash, err error) {
	body, err := (&objectReader{archive: a, ctx: ctx, object: object}).openRange(0, object.Size)
	if err != nil {
		return digest, err
	}
	defer body.Close()
	// Large reads take fewer system calls and timers.
	hash, buffer := sha256.New(), make([]byte, min(object.Size, hashBufferSize))
	for remaining := object.Size; remaining > 0 && err == nil; remaining -= hashBufferSize {
		part := buffer[:min(remaining, hashBufferSize)]
		_, err = io.ReadFull(body, part)
		hash.Write(part)
		err = cmp.Or(err, throttle(ctx, len(part)))
	}
	return segment.Hash(hash.Sum(nil)), err
}

// objectReader is an io.ReaderAt that makes one range request a call.
type objectReader struct {
	archive *Archive
	ctx     context.Context
	object  Object
	// failure is the last failed request. Package logstore reports a failed read
	// as damage, which is true of a disk but not of a network.
	failure error
}

func (r *objectReader) findBytes(firstHeight, lastHeight uint64) (offset, endOffset int64, err error) {
	segment, err := segment.OpenSegment(r, r.object.Size, r.object.SegmentRange)
	if err == nil {
		err = segment.PrefetchFrameRecords()
	}
	if err == nil {
		offset, endOffset, err = segment.FindBytes(firstHeight, lastHeight)
	}
	return offset, endOffset, cmp.Or(r.failure, classifyVersion(err))
}

func (r *objectReader) openRange(offset, endOffset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset >= endOffset || endOffset > r.object.Size || options.SetRange(offset, endOffset-1) != nil {
		return nil, fmt.Errorf("%w: bytes [%d, %d) are outside an object of %d bytes", segment.ErrDamaged, offset, endOffset, r.object.Size)
	}
	if err := r.archive.credentials.refresh(r.ctx); err != nil {
		return nil, err
	}
	body, _, _, err := r.archive.client.GetObject(r.ctx, r.archive.bucket, r.archive.prefix+r.object.FileName(), options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%w: %w", segment.ErrUnavailable, err)
	}
	return body, err
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	body, err := r.openRange(offset, offset+int64(len(buffer)))
	if err == nil {
		defer body.Close()
		count, err = io.ReadFull(body, buffer)
	}
	if err != nil {
		r.failure = err
	}
	return count, err
}

// readFrames yields the frames in a range of bytes.
func (r *objectReader) readFrames(offset, endOffset int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		body, err := r.openRange(offset, endOffset)
		if err != nil {
			yield(nil, err)
			return
		}
		defer body.Close()
		for rest := (&io.LimitedReader{R: body, N: endOffset - offset}); rest.N > 0; {
			data, err := segment.ReadFrame(rest)
			switch {
			case errors.Is(err, io.ErrUnexpectedEOF) && rest.N == 0:
				err = fmt.Errorf("%w: a frame extends beyond offset %d", segment.ErrDamaged, endOffset)
			case errors.Is(err, io.EOF):
				err = io.ErrUnexpectedEOF
			}
			if !yield(data, classifyVersion(err)) || err != nil {
				return
			}
		}
	}
}

// scanFrames finds frames without the index, by reading the object from its start.
func (r *objectReader) scanFrames(firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var frame segment.Frame
		for data, err := range r.readFrames(0, r.object.Size) {
			if err == nil {
				err = frame.Parse(data)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if frame.Last.Height >= firstHeight && !yield(data, nil) || frame.Last.Height >= lastHeight {
				return
			}
		}
	}
}

// classifyVersion makes an unknown version in an object damage, since the object must be replaced.
func classifyVersion(err error) error {
	if errors.Is(err, segment.ErrUnsupportedVersion) {
		return fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	}
	return err
}
