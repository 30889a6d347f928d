package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// cursorSaveInterval bounds the work that an interrupted replay repeats.
const cursorSaveInterval = time.Second

// ReplayOptions configures Replay.
type ReplayOptions struct {
	// Range is widened to whole blocks.
	Range logrecord.Range `json:"range,omitzero"`
	// Full also checks every client signature, and decides every request again.
	Full bool `json:"full,omitzero"`
	// Shard, if set, selects a part of Range. It excludes CursorPath.
	Shard Shard `json:"-"`
	// CursorPath, if set, is the file from which a later call resumes.
	CursorPath string       `json:"-"`
	OnProgress ProgressFunc `json:"-"`
}

// ReplayResult describes the part of the log that a replay has verified,
// including the calls that it resumed.
type ReplayResult struct {
	EntryCount uint64 `json:"entry_count"`
	// FirstIndex and LogSize bound the verified entries, and Root is the root of
	// the log of LogSize entries.
	FirstIndex uint64           `json:"first_index"`
	LogSize    uint64           `json:"log_size"`
	Root       certificate.Hash `json:"root"`
	Full       bool             `json:"full"`
	Coverage
	// EntriesPerSecond covers this call only.
	EntriesPerSecond uint64 `json:"entries_per_second"`
	// Shard is set for ReplayOptions.Shard.
	Shard *ShardReport `json:"shard,omitzero"`
}

// Replay recomputes every hash and header in a range of the log, up to a
// current tip. A wrong entry from the last available source is a *Fault, and a
// wrong decision in the council's own log is a *DecisionError.
func (r *Reader) Replay(ctx context.Context, options ReplayOptions) (*ReplayResult, error) {
	file := stateFile[cursor]{options.CursorPath, r.config.Council().ID(), describeTask("replay", options)}
	progress, err := file.load()
	if err != nil {
		return nil, err
	}
	if progress == nil {
		progress = new(cursor)
	}
	tip, err := r.fetchTipOrHeldTip(ctx, options.Range)
	if err != nil {
		return nil, err
	}
	if err := checkEndReached(tip, options.Range); err != nil && options.Shard.Count > 0 { // join would refuse the result
		return nil, err
	}
	if err := r.resetForgedCursor(ctx, tip, progress); err != nil {
		return nil, err
	}
	startedAt, resumedCount := time.Now(), progress.EntryCount
	start, end, err := r.findReplayBounds(ctx, tip, &options, progress)
	if err != nil {
		return nil, err
	}
	report := &ShardReport{Version: shardVersion, Shard: options.Shard, CouncilID: tip.CouncilID, Range: options.Range}
	report.Start.position, report.End.position = start, end
	var last *certificate.Header

	savedAt, verifyFiles := startedAt, r.config.Source.newFileVerifier()
	onVerified := func(verified *chunk) error {
		if err := verifyFiles(ctx, verified); err != nil {
			return err
		}
		last = &verified.last
		progress.advance(&verified.last, verified.countEntries())
		options.OnProgress.report(start, end, &verified.last)
		if time.Since(savedAt) < cursorSaveInterval {
			return nil
		}
		savedAt = time.Now()
		return file.save(progress)
	}
	if options.Full && (start != end || options.Shard.Count > 0) {
		report.Start.StateDigest, report.End.StateDigest, err = r.executeBlocks(ctx, tip, start, end, options.Shard.Number > 1, onVerified)
	} else {
		err = r.scanBlocks(ctx, tip, start, end, discardBlocks, func(_ context.Context, next *chunk) func() error {
			return func() error { return onVerified(next) }
		})
	}
	if err := errors.Join(err, file.save(progress)); err != nil {
		return nil, err
	}
	if checkEndReached(tip, options.Range) != nil {
		r.config.OnWarning(fmt.Errorf("the range ends before index %d, but the source has only %d entries, so the rest is not verified", options.Range.ToIndex, tip.LogSize))
	}
	if options.Shard.Number == options.Shard.Count && r.isUnderRetiredKeys(progress.Next.Height-1) {
		r.config.OnWarning(fmt.Errorf("the range ends under retired keys: its entries are in today's log, but only a replay that continues from index %d proves its block headers", progress.Next.LogSize))
	}
	result := &ReplayResult{
		EntryCount:       progress.EntryCount,
		FirstIndex:       progress.Next.LogSize - progress.EntryCount,
		LogSize:          progress.Next.LogSize,
		Root:             progress.Root,
		Coverage:         r.checkCoverage(ctx, tip, options.Range),
		Full:             options.Full,
		EntriesPerSecond: uint64(float64(progress.EntryCount-resumedCount) / max(time.Since(startedAt), time.Microsecond).Seconds()),
	}
	if options.Shard.Count == 0 {
		return result, r.limitCoverage(ctx, tip, &result.Coverage, progress.StartHeight, options.Range)
	}
	if last != nil {
		report.LastHeader = codec.Encode(certificate.HeaderSize, last.Write)
	}
	result.FirstIndex, result.LogSize, result.Shard = start.LogSize, end.LogSize, report
	report.Checksum = result.computeChecksum()
	return result, nil
}

// checkEndReached fails if selection has a ToIndex, and reaches beyond tip.
func checkEndReached(tip *certificate.Header, selection logrecord.Range) error {
	if selection.ToIndex == 0 || selection.IsEndedBy(tip.LogSize, tip.Time) {
		return nil
	}
	return newBeyondTipError(tip, selection.ToIndex-1)
}

// findReplayBounds returns the bounds of the blocks that remain for a replay.
func (r *Reader) findReplayBounds(ctx context.Context, tip *certificate.Header, options *ReplayOptions, progress *cursor) (start, end position, err error) {
	start, end, err = r.findRemainder(ctx, tip, options.Range, progress)
	if err != nil || progress.Next.Height > 0 {
		return start, end, err
	}
	retained, err := r.findStart(ctx, tip)
	if err != nil {
		return start, end, err
	}
	if options.Full && retained.Height > 0 {
		start, err = r.skipToBase(ctx, tip, retained, start)
		if err != nil {
			return start, end, err
		}
	}
	switch isEmpty := !hasBlocksBetween(start, end); {
	case isEmpty && retained.Height > 0 && options.Range.IsEndedBy(retained.LogSize, retained.firstTime):
		return start, end, retained.newDeletedError("the range")
	case isEmpty && options.Full && retained.Height > 0 && options.Range.IsEndedBy(start.LogSize, retained.firstTime):
		return start, end, fmt.Errorf("the state before index %d, which a full replay of the range needs: %w; without --full its hashes are verified", start.LogSize, ErrDeleted)
	case isEmpty:
		return start, end, fmt.Errorf("the range selects nothing in a log of %d entries", tip.LogSize)
	case options.Shard.Count == 0:
		return start, end, nil
	}
	return r.findShardBounds(ctx, tip, options.Range, options.Shard, start, end)
}

// skipToBase returns the first position from start on that has a state, in a log whose genesis is deleted.
func (r *Reader) skipToBase(ctx context.Context, tip *certificate.Header, retained logStart, start position) (position, error) {
	base, err := r.findBase(ctx, tip, retained)
	if err != nil || base.LogSize < start.LogSize {
		return start, err
	}
	if !r.isInFirstSegment(base, retained) {
		r.config.OnWarning(fmt.Errorf("no source has a state before index %d, so this full replay omits the retained entries from index %d up to it; without --full their hashes are verified",
			base.LogSize, start.LogSize))
	}
	return r.searchBlocks(ctx, tip, start.Height, func(block *certificate.Block) bool { return block.LogSize > base.LogSize })
}

// resetForgedCursor empties progress if its header is not in the log. The headers that it has passed are
// then unverified. A source proves that with another chain from that height to a membership change.
func (r *Reader) resetForgedCursor(ctx context.Context, tip *certificate.Header, progress *cursor) error {
	next := progress.Next
	if next.Height == 0 || next.Height > tip.Height || !r.isUnderRetiredKeys(next.Height-1) {
		return nil
	}
	child, err := r.readChunk(ctx, tip, next.Height, next.Height+1, discardBlocks)
	if err != nil || child.start == next {
		return err
	}
	if err := cmp.Or(r.checkCursorRoot(ctx, tip, progress), r.authenticateChain(ctx, tip, &child.last)); err != nil {
		return err
	}
	r.config.OnWarning(fmt.Errorf("the cursor has a header at height %d that retired keys forged, so the replay starts again", next.Height-1))
	*progress = cursor{}
	return nil
}
