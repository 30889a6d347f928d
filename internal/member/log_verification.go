package member

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// logVerificationInterval separates the checks of whether a verification is due.
	logVerificationInterval = 250 * time.Millisecond
	// logVerificationRetryDelay follows an attempt, and leaves time for a repair or for the statement's block.
	logVerificationRetryDelay = time.Second
)

// submitLogVerification verifies this member's log after a membership change, which can take days, and
// declares the result. It is called periodically, and repeats both until the declaration is no longer due.
func (m *member) submitLogVerification() error {
	membership := m.ledger.Council().Membership()
	if !m.isLogVerificationDue(membership) {
		return nil
	}
	defer m.sleep(logVerificationRetryDelay)
	change := m.ledger.Council().Transitions()[membership.Sequence()-1]
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	m.group.Go(func() error { m.waitUntilVerificationIsObsolete(ctx, membership); cancel(); return nil })
	isWhole, err := m.verifyAssignedSegments(ctx, membership, change.Header.Height)
	if err != nil {
		m.logger.Debug("the log is not verified yet", "sequence", membership.Sequence(), "error", err)
		return nil
	}
	if directory := m.ledger.Machine.Directory(); directory.Membership().Hash() == membership.Hash() {
		m.submitStatement(directory, directory.MakeLogVerification(m.self, isWhole))
	}
	return nil
}

func (m *member) isLogVerificationDue(membership *certificate.Membership) bool {
	directory := m.ledger.Machine.Directory()
	return directory.Membership().Hash() == membership.Hash() && directory.IsLogVerificationDue(m.self) && m.ledger.HasState() && m.isMemberOf(membership)
}

// waitUntilVerificationIsObsolete returns once the others have verified membership, another has replaced it, or ctx ends.
func (m *member) waitUntilVerificationIsObsolete(ctx context.Context, membership *certificate.Membership) {
	for m.isLogVerificationDue(membership) {
		if wait.Sleep(ctx, logVerificationInterval) != nil {
			return
		}
	}
}
