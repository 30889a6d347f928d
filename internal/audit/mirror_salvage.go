package audit

import (
	"cmp"
	"context"
	"io"
	"iter"
	"math"
	"os"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// salvagedFrames has the intact frames in a mirror's damaged
// files, in order of height. They are verified like those of any source.
type salvagedFrames []logstore.IntactFrame

// runPassWithSalvage repeats a pass that found blocks unreadable, with the salvaged
// frames. They are a last resort, since a damaged file may be of another log.
func (m *Mirror) runPassWithSalvage(ctx context.Context, onProgress ProgressFunc) (*MirrorResult, error) {
	result, err := m.runPass(ctx, onProgress)
	if !isUnreadable(err) {
		return result, err
	}
	if m.salvaged = m.findSalvagedFrames(ctx); len(m.salvaged) == 0 {
		return nil, err
	}
	defer func() { m.salvaged = nil }()
	m.closeWriter()
	if result, salvageErr := m.runPass(ctx, onProgress); salvageErr == nil {
		return result, nil
	} else if !isUnreadable(salvageErr) && ctx.Err() == nil {
		m.reader.config.OnWarning(salvageErr)
	}
	return nil, err
}

// findSalvagedFrames skips what it cannot read.
func (m *Mirror) findSalvagedFrames(ctx context.Context) (frames salvagedFrames) {
	paths, _ := logstore.ListDamagedSuffixes(m.directory)
	paths = append(paths, m.damagedPaths...)
	for i := 0; i < len(paths) && ctx.Err() == nil; i++ {
		found, _ := logstore.FindIntactFrames(paths[i])
		frames = append(frames, found...)
	}
	slices.SortFunc(frames, func(a, b logstore.IntactFrame) int { return cmp.Compare(a.FirstHeight, b.FirstHeight) })
	return frames
}

// findFrame returns the frame that holds height, or nil, and the first height of the next frame.
func (s salvagedFrames) findFrame(height uint64) (frame *logstore.IntactFrame, nextHeight uint64) {
	index := sort.Search(len(s), func(i int) bool { return s[i].FirstHeight > height })
	if index > 0 && s[index-1].LastHeight >= height {
		frame = &s[index-1]
	}
	if index == len(s) {
		return frame, math.MaxUint64
	}
	return frame, s[index].FirstHeight
}

// readChunkWithSalvage asks source only for the frames that read.mode.salvaged lacks, since a block
// and its QC may be in different copies. If that fails, source alone replaces the first salvaged frame.
func (r *Reader) readChunkWithSalvage(ctx context.Context, name string, source FrameSource, tip *certificate.Header, read chunkRead) (*chunk, error) {
	if salvaged := read.mode.salvaged; len(salvaged) > 0 {
		if result, err := r.readChunkFrom(ctx, "a damaged file of the mirror, or "+name, mergedSource{salvaged, source}, tip, new(read)); err == nil {
			return result, nil
		}
		_, nextHeight := salvaged.findFrame(read.start)
		read.end = min(read.end, nextHeight)
	}
	return r.readChunkFrom(ctx, name, source, tip, &read)
}

// mergedSource fills the gaps of salvaged from source.
type mergedSource struct {
	salvaged salvagedFrames
	source   FrameSource
}

// ReadFrames yields one salvaged frame, or the frames of one gap. Its caller asks again for the rest.
func (m mergedSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	frame, nextHeight := m.salvaged.findFrame(firstHeight)
	if frame == nil {
		return m.source.ReadFrames(ctx, firstHeight, min(lastHeight, nextHeight-1))
	}
	return func(yield func([]byte, error) bool) {
		file, err := os.Open(frame.Path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = file.Close() }() // nothing is written
		yield(logstore.ReadFrame(io.NewSectionReader(file, frame.Offset, logstore.MaxFrameSize)))
	}
}
