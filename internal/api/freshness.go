package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/wait"
)

const voteSampleInterval = 250 * time.Millisecond

// isTipRecent reports whether the tip was certified within maxCommitAge. Its time shows that, unless the leader's clock is
// slow, which voters tolerate. The member's own signature in the QC shows it by the monotonic clock alone.
func (s *Server) isTipRecent() bool {
	tip := s.config.Store.Tip()
	return s.config.Backend.GetTimes().Council.Sub(tip.Header.Time) < maxCommitAge ||
		slices.Contains(tip.QC.Signers, s.config.Self) && s.votes.isVoteRecent(tip.Header.Height)
}

// voteHistory holds the values of Backend.GetVotedHeight during the last maxCommitAge.
type voteHistory struct {
	mutex   sync.Mutex
	samples []voteSample
}

// voteSample says that the member had voted for no block above height at sampledAt.
type voteSample struct {
	sampledAt time.Time
	height    uint64
}

func (v voteSample) isExpired() bool { return time.Since(v.sampledAt) >= maxCommitAge }

// runSampler skips the height 0, which a member also reports before it has read its stored votes.
func (h *voteHistory) runSampler(ctx context.Context, backend Backend) {
	for latest := (voteSample{}); wait.Sleep(ctx, voteSampleInterval) == nil; {
		// A view change can lower the voted height.
		if latest = (voteSample{time.Now(), max(latest.height, backend.GetVotedHeight())}); latest.height > 0 {
			h.mutex.Lock()
			h.samples = append(slices.DeleteFunc(h.samples, voteSample.isExpired), latest)
			h.mutex.Unlock()
		}
	}
}

// isVoteRecent reports whether the member's first vote at height was within maxCommitAge.
func (h *voteHistory) isVoteRecent(height uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.samples, func(sample voteSample) bool { return sample.height < height && !sample.isExpired() })
}
