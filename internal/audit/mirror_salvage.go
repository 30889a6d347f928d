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

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// salvagedFrames is a FrameSource of the intact frames in a mirror's damaged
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

// findCertifiedEnd returns the height, from start to end, up to which consecutive frames have a QC.
func (s salvagedFrames) findCertifiedEnd(start, end uint64) uint64 {
	certifiedEnd := start
	for frame, _ := s.findFrame(start); frame != nil && certifiedEnd < end; frame, _ = s.findFrame(frame.LastHeight + 1) {
		certifiedEnd = max(certifiedEnd, frame.CertifiedEnd)
	}
	return min(certifiedEnd, end)
}

// ReadFrames yields only the frame that holds firstHeight. Its caller asks again for the rest.
func (s salvagedFrames) ReadFrames(_ context.Context, firstHeight, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		frame, _ := s.findFrame(firstHeight)
		if frame == nil {
			return
		}
		file, err := os.Open(frame.Path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = file.Close() }() // nothing is written
		yield(logstore.ReadFrame(io.NewSectionReader(file, frame.Offset, logstore.MaxFrameSize)))
	}
}
