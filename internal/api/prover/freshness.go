package prover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// MaxCommitAge is the time without a block after which the member may be cut
	// off. The leader proposes at least one block a second.
	MaxCommitAge = 3 * time.Second

	voteSampleInterval = 250 * time.Millisecond
)

// isTipRecent reports whether the tip was certified within MaxCommitAge. Its time shows that, unless the leader's clock is
// slow, which voters tolerate. The member's own signature in the QC shows it by the monotonic clock alone.
func (p *Prover) isTipRecent() bool {
	tip := p.Store.Tip()
	return p.Replica.GetTimes().Council.Sub(tip.Header.Time) < MaxCommitAge ||
		slices.Contains(tip.QC.Signers, p.Self) && p.votes.isVoteRecent(tip.Header.Height)
}

// voteHistory holds the values of Backend.GetVotedHeight during the last MaxCommitAge.
type voteHistory struct {
	mutex   sync.Mutex
	samples []voteSample
}

// voteSample says that the member had voted for no block above height at sampledAt.
type voteSample struct {
	sampledAt time.Time
	height    uint64
}

func (v voteSample) isExpired() bool { return time.Since(v.sampledAt) >= MaxCommitAge }

// runSampler skips the height 0, which a member also reports before it has read its stored votes.
func (h *voteHistory) runSampler(ctx context.Context, backend Replica) {
	for latest := (voteSample{}); wait.Sleep(ctx, voteSampleInterval) == nil; {
		// A view change can lower the voted height.
		if latest = (voteSample{time.Now(), max(latest.height, backend.GetVotedHeight())}); latest.height > 0 {
			h.mutex.Lock()
			h.samples = append(slices.DeleteFunc(h.samples, voteSample.isExpired), latest)
			h.mutex.Unlock()
		}
	}
}

// isVoteRecent reports whether the member's first vote at height was within MaxCommitAge.
func (h *voteHistory) isVoteRecent(height uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.samples, func(sample voteSample) bool { return sample.height < height && !sample.isExpired() })
}

// CheckVoting returns a refusal unless the member has caught up and votes.
func (p *Prover) CheckVoting() *bulwarkv1.Refusal {
	if refusal := CheckLoaded(p.Machine.Directory()); refusal != nil {
		return refusal
	}
	if status := p.Replica.Status(); status.State != wire.StateVoting {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d is in the state %s; try another member", p.Self, status.State)
	}
	return nil
}

// CheckCurrent is CheckVoting for answers that no certificate proves, which a
// member that is cut off from the quorum could get wrong. So could one that is
// committing old blocks after a pause, which only the tip shows.
func (p *Prover) CheckCurrent() *bulwarkv1.Refusal {
	if !p.Commits.HasRecentCommit() || !p.isTipRecent() {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no block of the last %s; try another member", p.Self, MaxCommitAge)
	}
	return p.CheckVoting()
}

// CheckLoaded returns a refusal that is not final while a successor council lacks some of its principals.
func CheckLoaded(directory *state.Directory) *bulwarkv1.Refusal {
	err := directory.CheckLoaded()
	if err != nil {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "%v", err)
	}
	return nil
}
