package main

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The log has an entry for each second, whose certificate arrived 0.1 s later.
func TestAlteredRetryGetsAConflictOnlyWhileItsPrincipalMayBeActive(t *testing.T) {
	const conflict, revoked = answerConflict, answerRefusal
	for name, test := range map[string]struct {
		principal            string
		sentSeconds          float64
		answer               answer
		member               int
		isNewID, isViolation bool
	}{
		"refused before the start":             {principal: "temporary", sentSeconds: 10, answer: revoked, member: viaClient},
		"refused after the start":              {principal: "temporary", sentSeconds: 10.2, answer: revoked, member: viaClient, isViolation: true},
		"refused by a stale member":            {principal: "temporary", sentSeconds: 13.5, answer: revoked},
		"refused by a member in the period":    {principal: "temporary", sentSeconds: 13.7, answer: revoked, isViolation: true},
		"refused too long before the expiry":   {principal: "temporary", sentSeconds: 16.3, answer: revoked, member: viaClient, isViolation: true},
		"refused by a block from the future":   {principal: "temporary", sentSeconds: 16.5, answer: revoked, member: viaClient},
		"conflict from a stale member":         {principal: "temporary", sentSeconds: 23.5, answer: conflict, member: viaClient},
		"conflict after the expiry":            {principal: "temporary", sentSeconds: 23.7, answer: conflict, member: viaClient, isViolation: true},
		"new request of an expired principal":  {principal: "temporary", sentSeconds: 25, answer: revoked, member: viaClient, isNewID: true, isViolation: true},
		"refused in a period without expiry":   {principal: "permanent", sentSeconds: 25, answer: revoked, member: viaClient, isViolation: true},
		"refused long before a suspension":     {principal: "contractor", sentSeconds: 6, answer: revoked, member: viaClient, isViolation: true},
		"refused in a suspension":              {principal: "contractor", sentSeconds: 11, answer: revoked, member: viaClient},
		"refused after a resumption":           {principal: "contractor", sentSeconds: 12.2, answer: revoked, member: viaClient, isViolation: true},
		"new request of a suspended principal": {principal: "contractor", sentSeconds: 11, answer: revoked, member: viaClient, isNewID: true, isViolation: true},
	} {
		c, times := newTestChecker(record{}), timeline{}
		for second := range 30 {
			c.entries = append(c.entries, &certificate.Entry{Time: getTime(float64(second))})
			times.reachedAt = append(times.reachedAt, getTime(float64(second)+0.1))
		}
		times.certifiedAt = times.reachedAt
		c.model.periods = map[string]certificate.Period{"temporary": {StartsAt: getTime(10), ExpiresAt: getTime(20)}, "permanent": {StartsAt: getTime(10)}}
		for c.model.index = 10; c.model.index <= 12; c.model.index++ {
			kind := []certificate.ChangeKind{certificate.ChangeSuspend, certificate.ChangeSuspend, certificate.ChangeResume}[c.model.index-10]
			c.model.applyChange(certificate.Change{Kind: kind, Name: "contractor"})
		}
		o := newWait(test.sentSeconds, test.sentSeconds+0.1)
		o.key.principal, o.Member, o.Answer, o.Refusal = test.principal, test.member, test.answer, bulwarkv1.Reason_REASON_REVOKED
		if !test.isNewID {
			o.indexes = []uint64{0}
		}
		c.checkAnswer(&o, times)
		if c.hasViolation(checkRefusal) != test.isViolation {
			t.Errorf("%s: found %q, expected a violation: %t", name, c.ListViolations(), test.isViolation)
		}
	}
}
