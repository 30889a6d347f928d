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
	// Header is the verified header of a submission's entry, or nil.
	Header *certificate.Header
}

// FinishRead takes the end of Caller.StartRead, even if its call has ended.
func (r *Router) FinishRead(a *Attempt, hasSucceeded bool, now time.Time) {
	a.endpoint.reads.remove(a)
	a.isAnswered = true
	if hasSucceeded {
		a.endpoint.readAt = now
		r.recordCallResponse(a.endpoint, now)
	}
}

// RecordAnswer reports whether answer ends the call of a: its value proves itself, or enough members have made its claim.
// The result is then answer.Err, or if that is nil the values of those members.
func (r *Router) RecordAnswer(a *Attempt, answer Answer, now time.Time) (values []any, isFinal bool) {
	call := a.call
	a.isFinished, a.value, a.claim, a.err = true, answer.Value, answer.Claim, answer.Err
	if a.err != nil {
		r.endProbe(call, now)
		if answer.IsShed {
			// The budget paces the call from here on, so a backlog of such calls blocks no others.
			call.shedAt, r.budget.shedAt, a.endpoint.shedAt = now, now, now
			r.window.Release(call, now)
		}
		if a.claim == ClaimNothing {
			return nil, false
		}
	}
	values = listAgreedValues(a)
	if a.claim != ClaimNothing && len(values) < r.countRequiredMembers(a.claim.NeedsQuorum()) {
		if len(values) > call.agreedCount {
			call.agreedCount, call.agreedClaim = len(values), a.claim
		}
		return nil, false
	}
	if a.err != nil {
		return nil, true
	}
	if answer.Header != nil {
		r.recordLeader(answer.Header)
	}
	r.recordSuccess(call, now)
	r.updateScores(call, now)
	return values, true
}

// listAgreedValues returns the value of each member that has made the claim of a.
func listAgreedValues(a *Attempt) (values []any) {
	if a.claim == ClaimNothing {
		return []any{a.value}
	}
	// A member whose key was rotated during the call has two endpoints.
	var members []certificate.MemberID
	for _, other := range slices.Concat(a.call.attempts, a.call.earlierAttempts) {
		if id := other.endpoint.member.ID; other.claim == a.claim && (other.err == nil) == (a.err == nil) && !slices.Contains(members, id) {
			values, members = append(values, other.value), append(members, id)
		}
	}
	return values
}
