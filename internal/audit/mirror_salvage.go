package audit

import (
	"context"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// salvagedFrames has the intact frames in a mirror's damaged
// files, in order of height. They are verified like those of any source.
type salvagedFrames = logstore.IntactFrames

// runPassWithSalvage repeats a pass that found blocks unreadable, with the salvaged
// frames. They are a last resort, since a damaged file may be of another log.
func (m *Mirror) runPassWithSalvage(ctx context.Context, onProgress ProgressFunc) (*MirrorResult, error) {
	result, err := m.runPass(ctx, onProgress)
	if !isUnreadable(err) {
		return result, err
	}
	m.salvaged = m.findSalvagedFrames(ctx)
	if len(m.salvaged) == 0 {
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
func (m *Mirror) findSalvagedFrames(ctx context.Context) salvagedFrames {
	paths, _ := mirror.ListDamagedSuffixes(m.directory)
	return logstore.CollectIntactFrames(ctx, append(paths, m.damagedPaths...))
}

// readChunkWithSalvage asks source only for the frames that read.mode.salvaged lacks, since a block
// and its QC may be in different copies. If that fails, source alone replaces the first salvaged frame.
func (r *Reader) readChunkWithSalvage(ctx context.Context, name string, source FrameSource, tip *certificate.Header, read chunkRead) (*chunk, error) {
	if salvaged := read.mode.salvaged; len(salvaged) > 0 {
		if result, err := r.readChunkFrom(ctx, "a damaged file of the mirror, or "+name, mergedSource{salvaged, source}, tip, new(read)); err == nil {
			return result, nil
		}
		_, nextHeight := salvaged.FindFrame(read.start)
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
	frame, nextHeight := m.salvaged.FindFrame(firstHeight)
	if frame == nil {
		return m.source.ReadFrames(ctx, firstHeight, min(lastHeight, nextHeight-1))
	}
	return func(yield func([]byte, error) bool) { yield(frame.ReadEncoded()) }
}
