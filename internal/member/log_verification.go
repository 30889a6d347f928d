package member

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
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
	if isWhole { // the statement still binds this member if it is restarted with a retention
		if err := memberdir.SaveWholeLogSequence(m.options.FS, m.directory.DataPath, membership.Sequence()); err != nil {
			return fmt.Errorf("record the statement of a whole log: %w", err)
		}
	}
	if directory := m.ledger.Machine.Directory(); directory.Membership().Hash() == membership.Hash() {
		m.SubmitStatement(directory, directory.MakeLogVerification(m.self, isWhole))
	}
	return nil
}

func (m *member) isLogVerificationDue(membership *certificate.Membership) bool {
	directory := m.ledger.Machine.Directory()
	return directory.Membership().Hash() == membership.Hash() && directory.IsLogVerificationDue(m.self) && m.ledger.HasState() && m.isMemberOf(membership)
}

// waitUntilVerificationIsObsolete returns once this member's statement is logged, another membership has replaced membership, or ctx ends.
func (m *member) waitUntilVerificationIsObsolete(ctx context.Context, membership *certificate.Membership) {
	for m.isLogVerificationDue(membership) {
		if wait.Sleep(ctx, logVerificationInterval) != nil {
			return
		}
	}
}

func (m *member) registerVerificationMetrics(factory promauto.Factory) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bulwark_log_verification_due", Help: "1 while this member has yet to verify its log for the latest membership change.",
	}, func() float64 { return convertToGauge(m.isLogVerificationDue(m.ledger.Council().Membership())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bulwark_unverified_membership_age_seconds",
		Help: "Time since the latest membership change while the disks of retiring machines are still needed, or 0 once the members have verified their logs.",
	}, func() float64 {
		directory := m.ledger.Machine.Directory()
		sequence, transitions := directory.Membership().Sequence(), m.ledger.Council().Transitions()
		if directory.GetVerifiedSequence() == sequence || sequence > uint64(len(transitions)) {
			return 0
		}
		return directory.Time().Sub(transitions[sequence-1].Header.Time).Seconds()
	})
}
