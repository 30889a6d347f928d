package member

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// verificationBytesPerSecond reads the 10 TB of seven years in under four days.
const verificationBytesPerSecond = 32 << 20

func (m *member) newAssignment() *assignment.Tracker {
	wholeLogSequence, err := memberdir.LoadWholeLogSequence(m.options.FS, m.directory.DataPath)
	if err != nil {
		wholeLogSequence = m.ledger.Council().Membership().Sequence()
		m.logger.Warn("assuming that this member has stated to keep the whole log", "sequence", wholeLogSequence, "error", err)
	}
	return assignment.NewTracker(assignment.Config{
		Self: m.self, GetCouncil: m.ledger.Council, GetVerifiedSequence: m.getVerifiedSequence, IsMember: m.isMemberOf,
		WholeLogSequence: wholeLogSequence, ListVerifiers: m.listLogVerifiers,
	})
}

func (m *member) listLogVerifiers(membership *certificate.Membership) []certificate.MemberID {
	if directory := m.ledger.Machine.Directory(); directory.Membership().Hash() == membership.Hash() {
		return directory.ListLogVerifiers()
	}
	return nil
}

// getVerifiedSequence returns the sequence of the latest membership whose members have logged that they hold their segments.
func (m *member) getVerifiedSequence() uint64 {
	return m.ledger.Machine.Directory().GetVerifiedSequence()
}

// verifyAssignedSegments reads the local log up to endHeight, and returns nil if it is intact and has every segment that membership assigns
// to this member. isWhole means that the member keeps all other segments too. After an error, a later call resumes, also after a restart.
func (m *member) verifyAssignedSegments(ctx context.Context, membership *certificate.Membership, endHeight uint64) (isWhole bool, err error) {
	hasEvicted, err := m.ledger.Store.VerifyLocal(ctx, membership.Sequence(), endHeight, newThrottle(verificationBytesPerSecond))
	if err != nil {
		return false, err
	}
	// The statement releases the retiring machines, which may have the only copy of a held segment.
	if err := m.fetchHeldSegments(ctx); err != nil {
		return false, err
	}
	// The store has used the assignment of the latest membership.
	if latest := m.ledger.Council().Membership(); latest.Hash() != membership.Hash() {
		return false, fmt.Errorf("membership %d is not the latest, which is %d", membership.Sequence(), latest.Sequence())
	}
	return !hasEvicted && (m.archiver == nil || !m.archiver.HasRetention()), nil
}
