package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A legal hold can keep segments before a source's start. Those that adjoin the start only lack hash tiles, and so lower its claim.
// Those before a deleted segment form a heldRun, which a Reader treats as a log of its own: the run's last header takes the place of the tip.

// heldRun is a verified run of held segments that a deleted one follows.
type heldRun struct {
	start logStart
	tip   *certificate.Header
}

// isSelectedBy reports whether selection may have an entry of h.
func (h *heldRun) isSelectedBy(selection logrecord.Range) bool {
	return selection.IsStartedBy(h.tip.LogSize, h.tip.Time) && !selection.IsEndedBy(h.start.LogSize, h.start.firstTime)
}

// heldRuns holds the results of verifyHeldRun.
type heldRuns struct {
	// starts maps the certificate.Header at the end of each run to its logStart.
	starts  sync.Map
	warning sync.Once
	// outputStart caches the result of limitCoverage.
	outputStart atomic.Pointer[logStart]

	// mutex serializes the verifications, and guards byHeights, in which a failed one is nil.
	mutex     sync.Mutex
	byHeights map[segment.HeightRange]*heldRun
}

// findHeldStart returns the start of the run that ends at tip.
func (r *Reader) findHeldStart(tip *certificate.Header) (start logStart, isHeld bool) {
	value, isHeld := r.held.starts.Load(*tip)
	start, _ = value.(logStart)
	return start, isHeld
}

// recordClaim stores what the source with id says of its start, and of the sorted ranges that it holds before that.
func (r *Reader) recordClaim(id certificate.MemberID, startHeight uint64, held []segment.HeightRange) {
	if last := len(held) - 1; last >= 0 && held[last].End == startHeight {
		startHeight, held = held[last].Start, held[:last]
	}
	r.starts.claims[id].Store(&sourceClaim{startHeight, held})
}

// listHeldClaims returns, longest first, the ranges before endHeight that more than f members hold, or the only source.
func (r *Reader) listHeldClaims(tip *certificate.Header, endHeight uint64) (ranges []segment.HeightRange) {
	r.starts.mutex.Lock()
	claims := r.listClaims(tip)
	r.starts.mutex.Unlock()
	for _, claim := range claims {
		ranges = append(ranges, claim.held...)
	}
	slices.SortFunc(ranges, func(a, b segment.HeightRange) int {
		return cmp.Or(cmp.Compare(b.End-b.Start, a.End-a.Start), cmp.Compare(a.Start, b.Start))
	})
	return slices.DeleteFunc(slices.Compact(ranges), func(heights segment.HeightRange) bool {
		holderCount := 0
		for _, claim := range claims {
			if claim.height <= heights.Start || slices.ContainsFunc(claim.held, func(held segment.HeightRange) bool { return held.Contains(heights) }) {
				holderCount++
			}
		}
		return heights.End > endHeight || holderCount <= r.countToleratedClaims(len(claims))
	})
}

// listHeldRuns returns, in log order, the runs before the start of tip's log from which selection may have entries. It warns of one that it cannot verify.
func (r *Reader) listHeldRuns(ctx context.Context, tip *certificate.Header, selection logrecord.Range) (runs []*heldRun, _ error) {
	retained, err := r.findStart(ctx, tip)
	if _, isHeld := r.findHeldStart(tip); err != nil || isHeld || !selection.IsStartedBy(retained.LogSize, retained.firstTime) {
		return nil, err
	}
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	var accepted []segment.HeightRange
	for _, heights := range r.listHeldClaims(tip, retained.Height) {
		if slices.ContainsFunc(accepted, heights.Overlaps) {
			continue
		}
		run, isKnown := r.held.byHeights[heights]
		if !isKnown {
			run, err = r.verifyHeldRun(ctx, tip, heights, retained.expiryTime)
			if ctx.Err() != nil || errors.Is(err, ErrPermission) {
				return nil, cmp.Or(err, ctx.Err())
			}
			if err != nil {
				r.config.OnWarning(fmt.Errorf("the held blocks from height %d to %d cannot be verified, and this result lacks them: %w", heights.Start, heights.End-1, err))
			}
			r.held.byHeights[heights] = run
		}
		if run != nil {
			accepted, runs = append(accepted, heights), append(runs, run)
		}
	}
	slices.SortFunc(runs, func(a, b *heldRun) int { return cmp.Compare(a.tip.Height, b.tip.Height) })
	return slices.DeleteFunc(runs, func(run *heldRun) bool { return !run.isSelectedBy(selection) }), nil
}

func (r *Reader) verifyHeldRun(ctx context.Context, tip *certificate.Header, heights segment.HeightRange, expiryTime certificate.Timestamp) (*heldRun, error) {
	last, err := r.findHeldTip(ctx, tip, heights.End)
	if err != nil {
		return nil, err
	}
	r.held.starts.LoadOrStore(*last, logStart{}) // readChunk needs to know that last is authentic
	start, err := r.readStart(ctx, last, heights.Start, false)
	if err != nil {
		return nil, err
	}
	start.expiryTime = expiryTime
	r.held.starts.Store(*last, start)
	return &heldRun{start, last}, nil
}

// findHeldTip returns the authentic header before endHeight. It prefers the segment's search root, because the block's QC
// may be in the deleted segment, and a QC of retired keys needs the hashes of that segment.
func (r *Reader) findHeldTip(ctx context.Context, tip *certificate.Header, endHeight uint64) (*certificate.Header, error) {
	segments, _ := r.listCertifiedSegments(ctx, tip) // without them, the QC must do
	if index := slices.IndexFunc(segments, func(indexed indexedSegment) bool { return indexed.endHeight == endHeight }); index >= 0 {
		// Any answer has the header. No principal has an empty name, so this one is short.
		mode := readMode{query: searchindex.NewPrincipalQuery(""), selectEntry: func([]byte) bool { return false }}
		if found := r.readIndexedChunk(ctx, segments[index], mode); found != nil {
			return &found.last, nil
		}
	}
	found, err := r.readChunk(ctx, tip, endHeight-1, endHeight, readMode{skipsRetries: true})
	if err != nil {
		return nil, err
	}
	return &found.last, nil
}

// fetchTipOrHeldTip is fetchTipForRange, but returns the end of a held run if selection ends within that.
func (r *Reader) fetchTipOrHeldTip(ctx context.Context, selection logrecord.Range) (*certificate.Header, error) {
	tip, err := r.fetchTipForRange(ctx, selection)
	if err != nil {
		return nil, err
	}
	return r.selectHeldTip(ctx, tip, selection)
}

// selectHeldTip returns the end of the held run within which selection ends, or else tip.
func (r *Reader) selectHeldTip(ctx context.Context, tip *certificate.Header, selection logrecord.Range) (*certificate.Header, error) {
	runs, err := r.listHeldRuns(ctx, tip, selection)
	if last := len(runs) - 1; last >= 0 && selection.IsEndedBy(runs[last].tip.LogSize, runs[last].tip.Time) {
		r.warnOfHeldRuns(runs[:last])
		return runs[last].tip, nil
	}
	r.warnOfHeldRuns(runs)
	return tip, err
}

// warnOfHeldRuns says once how to read the runs that a result without gaps omits.
func (r *Reader) warnOfHeldRuns(runs []*heldRun) {
	if len(runs) == 0 {
		return
	}
	r.held.warning.Do(func() {
		for _, run := range runs {
			r.config.OnWarning(fmt.Errorf("this result lacks held entries that deleted ones follow; export, report or replay them with --from %d --to %d", run.start.LogSize, run.tip.LogSize))
		}
	})
}

// warnOfDeletedRanges takes the place of warnIfDeleted for a result that includes runs.
func (r *Reader) warnOfDeletedRanges(runs []*heldRun) {
	if len(runs) == 0 {
		return
	}
	r.starts.warning.Do(func() {
		var held []string
		for _, run := range runs {
			held = append(held, fmt.Sprintf("%d to %d", run.start.LogSize, run.tip.LogSize-1))
		}
		r.config.OnWarning(fmt.Errorf("the retained log starts at index %d; of the earlier entries, which the council has deleted after its retention, this result covers only the held ones from %s",
			r.getStart().LogSize, strings.Join(held, ", ")))
	})
}

// checkHeldRuns is warnOfHeldRuns for an output that starts at the retained log whatever selection is.
func (r *Reader) checkHeldRuns(ctx context.Context, tip *certificate.Header, selection logrecord.Range) error {
	runs, err := r.listHeldRuns(ctx, tip, selection)
	r.warnOfHeldRuns(runs)
	return err
}

// limitCoverage makes coverage that of an output which was begun when the log started at outputHeight. It warns if a hold
// has brought back earlier entries of selection since, because the output only grows at its end.
func (r *Reader) limitCoverage(ctx context.Context, tip *certificate.Header, coverage *Coverage, outputHeight uint64, selection logrecord.Range) error {
	retained, err := r.findStart(ctx, tip)
	if err != nil || outputHeight <= retained.Height || outputHeight > tip.Height {
		return err
	}
	start := r.held.outputStart.Load()
	if start == nil || start.Height != outputHeight {
		found, err := r.readStart(ctx, tip, outputHeight, false)
		if err != nil {
			return err
		}
		start = &found
		r.held.outputStart.Store(start)
		if selection.IsStartedBy(start.LogSize, start.firstTime) {
			r.config.OnWarning(fmt.Errorf("this output starts at index %d, and lacks the entries from index %d on that the source has now; start a new one to get them", start.LogSize, retained.LogSize))
		}
	}
	coverage.RetainedFromIndex, coverage.RetainedSince = start.LogSize, start.firstTime.Time()
	return nil
}
