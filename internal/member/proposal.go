package member

import (
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// preverifyWindow is how far above the committed height a proposal is preverified.
// With rankMark, it bounds the verification that a leader or a relay can cause.
const preverifyWindow = 64

// rankMark is the highest rank seen so far.
type rankMark struct {
	mutex sync.Mutex
	rank  certificate.Rank
}

// advance reports whether rank is above the mark, and then moves the mark there.
func (m *rankMark) advance(rank certificate.Rank) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isNew := rank.Compare(m.rank) > 0
	if isNew {
		m.rank = rank
	}
	return isNew
}

// prepareProposal moves the cost of client signatures off the consensus
// goroutine, which verifies any block that this skips.
func (m *member) prepareProposal(from certificate.MemberID, proposal *wire.Proposal) {
	status, vote := m.status.Load(), &proposal.Vote
	if from != status.Leader && !m.route.Load().UsesRelay(from) || vote.Epoch != status.Epoch || vote.View != status.View ||
		status.State == consensus.StateSyncing || vote.Height > status.Height+preverifyWindow || !m.preverified.advance(vote.Rank()) {
		return
	}
	if len(proposal.Relayed) > 0 && !m.route.Load().HasRelay {
		m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.RelayProposal(now, from, proposal) })
	}
	start := time.Now()
	proposal.Body = m.ledger.Machine.Preverify(proposal.Block.Entries)
	proposal.VerifyDuration = time.Since(start)
}
