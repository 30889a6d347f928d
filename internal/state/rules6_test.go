package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// runUnderRules5And6 runs test under both versions. choose returns the reason that the version expects.
func runUnderRules5And6(t *testing.T, changes certificate.ChangeSet, test func(h *harness, choose func(rules5, rules6 certificate.Reason) certificate.Reason)) {
	t.Helper()
	for _, rules := range []certificate.RulesVersion{certificate.Rules5, certificate.Rules6} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			h := newHarnessWithRules(t, rules, changes...)
			test(h, func(rules5, rules6 certificate.Reason) certificate.Reason {
				if rules == certificate.Rules5 {
					return rules5
				}
				return rules6
			})
			h.restoreCurrent()
		})
	}
}

// logTimeLag has the first memberCount members report the lag duration, which is negative for a lead.
func (h *harness) logTimeLag(memberCount int, duration time.Duration) {
	h.commit(minTimeLagGap)
	h.commit(blockInterval, listNumbered(memberCount, func(id int) *Input { return h.newTimeLag(certificate.MemberID(id), duration) })...)
}

func (h *harness) getBlockingReason(pending *result) certificate.Reason {
	directory := h.leader.Directory()
	found, ok := directory.FindPending(pending.Request.Principal, pending.Request.ID)
	if !ok {
		return certificate.ReasonNotPending
	}
	return directory.GetProgress(found).BlockingReason
}
