package failover

import (
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Claim identifies the part of an answer that no certificate proves. A call
// ends when f + 1 members make the same claim, or a quorum if it NeedsQuorum.
type Claim string

const (
	// ClaimNothing marks a value that proves itself and ends the call, or an error that a retry may change.
	ClaimNothing Claim = ""
	// ClaimAbsence marks answers that imply that the log lacks an entry, such as "not found", "pending" and "unused".
	// They need not be equal, and need a quorum. That shares an honest member with the signers of every
	// certificate, and an honest member first commits the blocks that it has voted for.
	ClaimAbsence Claim = "\x00absence"
)

// NeedsQuorum reports whether c ends with ClaimAbsence.
func (c Claim) NeedsQuorum() bool { return strings.HasSuffix(string(c), string(ClaimAbsence)) }

// Answer is what the driver has made of a member's answer: a verified value, or an error.
type Answer struct {
	Value any
	Err   error
	Claim Claim
	// IsShed reports that Err is a refusal for overload.
	IsShed bool
}

// FinishRead takes the end of Caller.StartRead, even if its call has ended.
func (r *Router) FinishRead(a *Attempt, hasSucceeded bool, now time.Time) {
	a.endpoint.reads.remove(a)
	a.isAnswered = true
	if hasSucceeded {
		a.endpoint.readAt, a.endpoint.waitingSince = now, now
		r.recordResponse(a.endpoint, now)
	}
}

// RecordAnswer reports whether answer ends the call of a: its value proves itself, or enough members have made its claim.
// The result is then answer.Err, or if that is nil the values of those members. Otherwise the call goes on.
func (r *Router) RecordAnswer(a *Attempt, answer Answer, now time.Time) (values []any, isFinal bool) {
	call := a.call
	a.isFinished, a.err = true, answer.Err
	a.isShed = answer.IsShed && call.isSubmission() // no report invites a read, so it goes on as after any other error
	switch {
	case answer.Claim != ClaimNothing:
		a.claimed = answer
		values = r.listAgreedValues(a)
		isFinal = len(values) >= r.countRequiredMembers(answer.Claim.NeedsQuorum())
		r.countAgreement(call)
		r.recordService(a, now)
	case answer.Err == nil:
		values, isFinal = []any{answer.Value}, true
	default:
		r.recordFailure(a, a.isShed, now)
	}
	switch {
	case !isFinal:
		r.continueCall(call, now)
		return nil, false
	case answer.Err != nil:
		return nil, true
	}
	r.RecordService(call, now)
	r.updateRanking(call, now)
	return values, true
}

// recordFailure takes an error that a retry may change.
func (r *Router) recordFailure(a *Attempt, isShed bool, now time.Time) {
	e := a.endpoint
	r.narrowWindows(a, isShed, now)
	a.releaseSlot()
	if isShed {
		// The members' windows pace the call from here on, so a backlog of such calls blocks no others.
		a.call.shedAt = now
		e.recordRefusal(a, now)
		if !e.isOverloaded() {
			r.suspect(e, now)
		}
		r.window.Release(a.call, now)
	}
}

// continueCall takes a call whose last answer has not ended it.
func (r *Router) continueCall(call *Call, now time.Time) {
	if !call.isActive() {
		return
	}
	r.MarkWarm()
	r.MaintainPool(now)
	r.rankMembers(now)
	r.scheduleTick(r.routeCall(call, now), now)
	if call.wasShed() || call.isBacklog(now) {
		r.markLate(call)
		r.scheduleTick(now, now)
	}
}

// countAgreement finds the largest group of equal claims. A member that is asked again may have changed its claim.
func (r *Router) countAgreement(c *Call) {
	c.agreedCount, c.agreedClaim = 0, ClaimNothing
	for _, a := range c.attempts {
		if a.claimed.Claim == ClaimNothing || a.claimed.Claim == c.agreedClaim {
			continue
		}
		if count := len(r.listAgreedValues(a)); count > c.agreedCount {
			c.agreedCount, c.agreedClaim = count, a.claimed.Claim
		}
	}
}

// listAgreedValues returns the value of each member that has made the claim of a. A claim
// counts until its member makes another, since it shows that member's state after the call began.
// That of a removed member does not count, since a quorum of the new membership must consist of its members.
func (r *Router) listAgreedValues(a *Attempt) (values []any) {
	// A member whose key was rotated during the call has two endpoints.
	var members []certificate.MemberID
	for _, other := range a.call.attempts {
		isEqual := other.claimed.Claim == a.claimed.Claim && (other.claimed.Err == nil) == (a.claimed.Err == nil)
		if isEqual && other.endpoint.isRemoved {
			_, isEqual = r.membership.Find(other.endpoint.member.ID)
		}
		if id := other.endpoint.member.ID; isEqual && !slices.Contains(members, id) {
			values, members = append(values, other.claimed.Value), append(members, id)
		}
	}
	return values
}
