package consensus

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// modelSealHeight is the height of the seal of epoch 1 in the model.
const modelSealHeight = 2

// fenceModel is a council at the moment at which a member restarts. That member and faultLimit - 1 peers are
// faulty: they may have signed anything, and the peers report the lowest position. The correct peers report theirs.
type fenceModel struct {
	t                      *testing.T
	quorumSize, faultLimit int
	correct                []*wire.SignerPosition
	// intact, if not nil, is the position of the member itself. Its disk is then intact, and faultLimit peers are faulty.
	intact *wire.SignerPosition
}

// couldFormQuorum reports whether the faulty members and the correct peers that satisfy hasSigned are a quorum.
func (m *fenceModel) couldFormQuorum(hasSigned func(*wire.SignerPosition) bool) bool {
	count := m.faultLimit
	if m.intact != nil && hasSigned(m.intact) {
		count++
	}
	for _, position := range m.correct {
		if hasSigned(position) {
			count++
		}
	}
	return count >= m.quorumSize
}

func (m *fenceModel) couldCommit(height uint64) bool {
	return m.couldFormQuorum(func(position *wire.SignerPosition) bool { return position.LockHeight >= height })
}

// findHighestOldVote returns the highest height at which the voting rules let an earlier process vote in view, or 0.
func (m *fenceModel) findHighestOldVote(view certificate.Rank) uint64 {
	hasEntered := func(position *wire.SignerPosition) bool {
		return view.Compare(certificate.Rank{Epoch: position.Epoch, View: position.View}) <= 0
	}
	hasAnswered := func(position *wire.SignerPosition) bool { return !position.IsFirstProcess }
	hasRun := m.intact == nil || !m.intact.IsFirstProcess // a process signs no cut before its WAL shows that it has run
	if view.Epoch == 1 && (!hasRun || !m.couldFormQuorum(hasAnswered)) || view.Epoch == 2 && !m.couldCommit(modelSealHeight) || view.View > 0 && !m.couldFormQuorum(hasEntered) {
		return 0
	}
	var committed uint64
	for m.couldCommit(committed + 1) {
		committed++
	}
	return committed + VoteWindow
}

// checkEachReplySet checks the fence of each view, for each subset of the correct peers that may have replied.
func (m *fenceModel) checkEachReplySet() {
	for subset := range 1 << len(m.correct) {
		reports, liarCount := positionReports{own: wire.SignerPosition{IsFirstProcess: true}, requiredCount: countRequiredPositions(m.quorumSize)}, m.faultLimit-1
		if m.intact != nil {
			reports.own, liarCount = *m.intact, m.faultLimit
		}
		for range liarCount {
			reports.positions = append(reports.positions, &wire.SignerPosition{IsFirstProcess: true})
		}
		for index, position := range m.correct {
			if subset&(1<<index) != 0 {
				reports.positions = append(reports.positions, position)
			}
		}
		if reports.isSealNew(modelSealHeight) && m.couldCommit(modelSealHeight) {
			m.t.Fatalf("replies %b of %+v lift the fence, but an earlier process may have entered epoch 2", subset, m.listCorrect())
		}
		for _, view := range []certificate.Rank{{Epoch: 1}, {Epoch: 1, View: 1}, {Epoch: 2}, {Epoch: 2, View: 1}} {
			fence, oldVote := reports.computeFence(view, (view.Epoch-1)*modelSealHeight), m.findHighestOldVote(view)
			// The WAL of an intact member has its votes, so its fence need only show that the view is used.
			if m.intact == nil && fence < oldVote || fence == 0 && oldVote > 0 {
				m.t.Fatalf("replies %b of %+v give fence %d in %+v, but an earlier process may have voted at height %d", subset, m.listCorrect(), fence, view, oldVote)
			}
		}
	}
}

func (m *fenceModel) listCorrect() (positions []wire.SignerPosition) {
	for _, position := range m.correct {
		positions = append(positions, *position)
	}
	return positions
}

// visitStates calls checkEachReplySet for each way to give remainingCount more peers one of domain, without regard to their order.
func (m *fenceModel) visitStates(domain []wire.SignerPosition, remainingCount int) {
	if remainingCount == 0 {
		m.checkEachReplySet()
		return
	}
	for index := range domain {
		m.correct = append(m.correct, &domain[index])
		m.visitStates(domain[index:], remainingCount-1)
		m.correct = m.correct[:len(m.correct)-1]
	}
}

func listModelPositions() []wire.SignerPosition {
	domain := []wire.SignerPosition{{}, {IsFirstProcess: true}, {Epoch: 1, View: 1, LockHeight: 1, IsFirstProcess: true}}
	for view := range uint64(2) {
		for offset := range uint64(2) {
			domain = append(domain,
				wire.SignerPosition{Epoch: 1, View: view, LockHeight: modelSealHeight - offset},
				wire.SignerPosition{Epoch: 2, View: view, LockHeight: modelSealHeight + offset})
		}
	}
	return domain
}

var modelQuorumSizes = map[int]int{4: 3, 5: 4, 6: 4, 7: 5}

// The member may be the only correct one in the quorum that let it lead.
func TestFenceCoversEveryEarlierCutOfAnIntactMember(t *testing.T) {
	t.Parallel()
	domain := listModelPositions()
	for memberCount, quorumSize := range modelQuorumSizes {
		for _, own := range domain {
			if own.IsFirstProcess && own.Epoch > 0 {
				continue // only a peer's report
			}
			model := fenceModel{t: t, quorumSize: quorumSize, faultLimit: (memberCount - 1) / 3, intact: &own}
			model.visitStates(domain, memberCount-model.faultLimit-1)
		}
	}
}

// The model takes the voting rules as given. The simulator checks that the members follow them.
func TestFenceCoversEveryEarlierVoteOfASmallModel(t *testing.T) {
	t.Parallel()
	domain := listModelPositions()
	for memberCount, quorumSize := range modelQuorumSizes {
		model := fenceModel{t: t, quorumSize: quorumSize, faultLimit: (memberCount - 1) / 3}
		model.visitStates(domain, memberCount-model.faultLimit)
	}
}
