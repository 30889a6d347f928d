package consensus

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Timed broadcasts have a small budget. A leader could serve them and ignore
// the other requests, as an overloaded one appears to. But the committed blocks
// show how many entries a correct leader would have given any principal with a
// queued request: its rate in a block with spare room, and otherwise one for each
// turn of the others. A request is omitted if its principal got fewer, so padding
// the blocks only raises the required count.

const (
	// reroutePeriod is how long a member also forwards through peers after an omission.
	reroutePeriod = 5 * time.Second
	// minServiceSpan is the least time over which entries are counted.
	minServiceSpan = 50 * time.Millisecond
	// serviceLifetime is how long a finished count applies to the leader.
	serviceLifetime = 250 * time.Millisecond
	// backlogTolerance is how much longer a request may wait while blocks are full. It
	// covers the queues in sockets, which no member can measure.
	backlogTolerance = 500 * time.Millisecond
)

// service counts the entries that a run of committed blocks gave each principal.
type service struct {
	// startedAt and endedAt are the arrivals of the first and the last block.
	startedAt, endedAt time.Duration
	entryCounts        map[string]*int
	hasFullBlock       bool
	// requiredCount is the fewest entries that a correct leader gives a principal with a backlog.
	requiredCount int
}

// omissionState detects a leader that drops this member's requests.
type omissionState struct {
	current, finished service
	finishedAt        time.Duration
	// busyUntil is serviceLifetime after the commit of the last full block.
	busyUntil, rerouteUntil time.Duration
}

// noteService counts the blocks that were just committed.
func (r *Replica) noteService(chain []*blockNode) {
	omission := &r.requests.omissionState
	current := &omission.current
	if r.requests.pending.Len() == 0 {
		*current = service{}
		return
	}
	for _, node := range chain {
		hasSpareRoom := r.hasSpareRoom(node.block)
		if current.addBlock(node, hasSpareRoom); !hasSpareRoom {
			omission.busyUntil = r.now + serviceLifetime
		}
	}
	if current.endedAt-current.startedAt < minServiceSpan {
		return
	}
	if current.requiredCount = max(current.requiredCount, current.countTurns()-1); current.requiredCount > 0 {
		omission.current, omission.finished, omission.finishedAt = service{}, *current, r.now
	}
}

// hasSpareRoom reports that no limit on a whole block kept a request out of block.
// A leader skips the duplicates among the inputs that it takes, hence the margin.
func (r *Replica) hasSpareRoom(block *certificate.Block) bool {
	history := r.tree.history
	oldest := history[max(0, len(history)-1-int(r.tree.root.block.Height-block.Height)-maxPipelineDepth)].block
	return len(block.Entries) < maxBlockInputCount/2 && block.EncodedSize() < targetBlockBytes &&
		block.LogSize < oldest.FirstIndex()+maxEntriesInFlight
}

func (s *service) addBlock(node *blockNode, hasSpareRoom bool) {
	if s.entryCounts == nil {
		s.startedAt, s.endedAt, s.entryCounts = node.arrivedAt, node.arrivedAt, make(map[string]*int)
	}
	if hasSpareRoom {
		// Half the rate allows for jitter between the leader's clock and the arrivals.
		s.requiredCount += max(1, int(minPrincipalRate/2*min(node.arrivedAt-s.endedAt, maxPrincipalCredit)/time.Second))
	}
	s.endedAt, s.hasFullBlock = max(s.endedAt, node.arrivedAt), s.hasFullBlock || !hasSpareRoom
	for _, entry := range node.block.Entries {
		if summary, err := certificate.PeekEntry(entry); err == nil && summary.Kind == certificate.EntryRequest {
			count := s.entryCounts[string(summary.Principal)]
			if count == nil {
				count = new(int)
				s.entryCounts[string(summary.Principal)] = count
			}
			*count++
		}
	}
}

// countTurns returns the fewest turns in which a leader can have served half of
// the entries. The other half may be timed or reserved, and so out of turn.
func (s *service) countTurns() int {
	counts, total := make([]int, 0, len(s.entryCounts)), 0
	for _, count := range s.entryCounts {
		counts, total = append(counts, *count), total+*count
	}
	slices.Sort(counts)
	remaining := total / 2
	for i, count := range counts {
		if principalCount := len(counts) - i; count*principalCount >= remaining {
			return remaining / principalCount / mempool.MaxTurnLength
		}
		remaining -= count
	}
	return 0
}

func (r *Replica) hasRecentService() bool {
	return r.requests.finished.requiredCount > 0 && r.now <= r.requests.finishedAt+serviceLifetime
}

// isServed reports that recent blocks gave input's principal its required count.
func (r *Replica) isServed(input *state.Input) bool {
	count := r.requests.finished.entryCounts[input.Principal()]
	return r.hasRecentService() && count != nil && *count >= r.requests.finished.requiredCount
}

// getOmissionExcess returns by how much the counted blocks came too late to lack an item sent at sentAt.
func (r *Replica) getOmissionExcess(sentAt time.Duration) time.Duration {
	finished := &r.requests.finished
	if !r.hasRecentService() {
		return 0
	}
	timeout := r.monitor.proposeTimeout + r.monitor.commitTimeout
	if finished.hasFullBlock || r.isDraining() {
		timeout += backlogTolerance
	}
	return finished.startedAt - max(sentAt, r.monitor.watchingSince) - timeout
}

// omittedItems iterates over the omitted local items that are not timed, oldest first.
func (r *Replica) omittedItems(yield func(*mempool.Item) bool) {
	for item := range r.requests.pending.Local {
		if r.getOmissionExcess(item.WaitingSince) <= 0 {
			return
		}
		if !item.IsProposed && !item.IsTimed() && !r.isServed(item.Input) && !yield(item) {
			return
		}
	}
}

// rerouteOmittedRequests forwards omitted requests again, also through peers. A leader
// that still omits them must do so to every member, and is then replaced.
func (r *Replica) rerouteOmittedRequests() {
	for item := range r.omittedItems {
		if r.getOmissionExcess(item.SentAt) > 0 {
			r.requests.rerouteUntil = r.now + reroutePeriod
			r.forward(item)
		}
	}
}

// measureOmissionExcess returns how long the oldest omitted request has been overdue.
func (r *Replica) measureOmissionExcess() time.Duration {
	for item := range r.omittedItems {
		if r.isOrderableByAnyLeader(item.Input) {
			return r.getOmissionExcess(item.WaitingSince)
		}
	}
	return 0
}
