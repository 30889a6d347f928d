package audit

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// A search gallops back from the tip, since older blocks may be only in the archive. Its first
	// step is minGallopStep blocks, and each further one gallopFactor times the distance from the tip.
	minGallopStep = 16
	gallopFactor  = 3
	// probeTimeout bounds the time for which a search tries other heights after its first failed probe.
	probeTimeout = 3 * responseTimeout
)

// blockSearch holds the heights [low, high) that may have the first block that satisfies a predicate.
type blockSearch struct {
	low, high, tipHeight uint64
	// failedHeights are those in [low, high) that no source has served.
	failedHeights []uint64
}

// searchBlocks returns the position before the first block at or above height
// low that satisfies a monotonic predicate. It probes verified blocks: a
// member's answer would be faster, but could hide entries from a search.
// An unreadable block fails it only if the other probes do not exclude that block.
// It passes over the blocks that the council has deleted.
func (r *Reader) searchBlocks(ctx context.Context, tip *certificate.Header, low uint64, predicate func(*certificate.Block) bool) (position, error) {
	start, err := r.findStart(ctx, tip)
	if err != nil {
		return position{}, err
	}
	return r.searchBlocksFrom(ctx, tip, max(low, start.Height), predicate)
}

// searchBlocksFrom is searchBlocks for a caller that knows where the retained log starts.
func (r *Reader) searchBlocksFrom(ctx context.Context, tip *certificate.Header, low uint64, predicate func(*certificate.Block) bool) (position, error) {
	found, mode := getPositionAfter(tip), keepBlocks
	search := blockSearch{low: low, high: found.Height, tipHeight: tip.Height}
	var deadline time.Time
	for search.low < search.high {
		height, isLast := search.selectHeight()
		probe, err := r.readChunk(ctx, tip, height, height+1, mode)
		switch {
		case err == nil && predicate(probe.blocks[0]):
			found, search.high = probe.start, height
		case err == nil:
			search.low = height + 1
		case !isUnreadable(err), isLast, mode.skipsRetries && time.Now().After(deadline):
			return position{}, err
		default:
			search.failedHeights = append(search.failedHeights, height)
			if !mode.skipsRetries { // this probe has waited for Config.Timeout
				mode.skipsRetries, deadline = true, time.Now().Add(probeTimeout)
			}
		}
		search.pruneFailures()
	}
	return found, nil
}

// pruneFailures follows a change of low or high.
func (s *blockSearch) pruneFailures() {
	s.failedHeights = slices.DeleteFunc(s.failedHeights, func(failed uint64) bool { return failed < s.low || failed >= s.high })
}

// selectHeight returns the next height to probe. isLast means that the search fails if that probe does.
func (s *blockSearch) selectHeight() (height uint64, isLast bool) {
	if len(s.failedHeights) == 0 {
		step := max(minGallopStep, gallopFactor*(s.tipHeight+1-s.high))
		return max(getMidpoint(s.low, s.high), s.high-min(step, s.high)), false
	}
	lowest, highest := slices.Min(s.failedHeights), slices.Max(s.failedHeights)
	lowerCount, upperCount := lowest-s.low, s.high-highest-1
	// A failure below the first one suggests an outage of the archive, which has all older blocks too.
	prefersLower := lowerCount > upperCount && lowest == s.failedHeights[0]
	switch {
	case upperCount > 0 && !prefersLower:
		return getMidpoint(highest+1, s.high), false
	case lowerCount > 0:
		return getMidpoint(s.low, lowest), false
	}
	// The blocks between two damaged files may be readable.
	sorted := slices.Sorted(slices.Values(s.failedHeights))
	start, end := lowest, lowest
	for i := 1; i < len(sorted); i++ {
		if sorted[i]-sorted[i-1] > end-start {
			start, end = sorted[i-1], sorted[i]
		}
	}
	return getMidpoint(start, end), true
}

func getMidpoint(start, end uint64) uint64 { return start + (end-start)/2 }
