package certificate

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// Only a pending request has requirements. From Rules5 a decision that approves or accepts uses their list for its
// terms, because the releases before that refuse a longer decision or an unknown effect, and their devices must still redeem it.

const (
	// attemptsRole is the role of the term whose count is Decision.Attempts.
	attemptsRole = "attempts"
	// acknowledgmentFormat gives the role of the term that holds AcknowledgmentTerm.Seconds. Its Roles follow it.
	acknowledgmentFormat = "acknowledgment in %d s"

	// AcknowledgmentPeriod is the time after a use of break-glass in which it can be acknowledged, also when that is overdue.
	AcknowledgmentPeriod = 30 * 24 * time.Hour
	// MaxAcknowledgingRoleCount bounds AcknowledgmentTerm.Roles.
	MaxAcknowledgingRoleCount = MaxReviewerCount - 2
)

// AcknowledgmentTerm says that a second principal must acknowledge an approval by break-glass.
type AcknowledgmentTerm struct {
	// Seconds runs from the entry's time until the acknowledgment is overdue.
	Seconds uint32 `json:"seconds"`
	// Roles are those of the waived reviewers. Their holders may acknowledge it, as may administrators and auditors.
	Roles []string `json:"roles,omitempty"`
}

// GetAcknowledgmentDeadline returns the time from which the acknowledgment of e is overdue, or 0 if it needs none.
func (e *Entry) GetAcknowledgmentDeadline() Timestamp {
	if e.Decision.Acknowledgment == nil {
		return 0
	}
	return e.Time.Add(time.Duration(e.Decision.Acknowledgment.Seconds) * time.Second)
}

// listEncodedRequirements returns the terms of d, or else its Requirements.
func (d *Decision) listEncodedRequirements() (terms []Requirement) {
	if d.Attempts == 0 && d.Acknowledgment == nil {
		return d.Requirements
	}
	if d.Attempts > 0 {
		terms = append(terms, Requirement{attemptsRole, d.Attempts})
	}
	if d.Acknowledgment != nil {
		terms = append(terms, Requirement{fmt.Sprintf(acknowledgmentFormat, d.Acknowledgment.Seconds), 1})
		for _, role := range d.Acknowledgment.Roles {
			terms = append(terms, Requirement{role, 1})
		}
	}
	return terms
}

// cutTerms is the inverse of listEncodedRequirements. A list that is not exactly one of terms stays in Requirements.
func (d *Decision) cutTerms() {
	if len(d.Requirements) == 0 || d.Outcome != OutcomeApproved && d.Outcome != OutcomeAccepted {
		return
	}
	var parsed Decision
	rest := d.Requirements
	if rest[0].Role == attemptsRole {
		parsed.Attempts, rest = rest[0].Count, rest[1:]
	}
	if len(rest) > 0 {
		parsed.Acknowledgment = new(AcknowledgmentTerm)
		_, _ = fmt.Sscanf(rest[0].Role, acknowledgmentFormat, &parsed.Acknowledgment.Seconds) // the comparison below fails after an error
		for _, requirement := range rest[1:] {
			parsed.Acknowledgment.Roles = append(parsed.Acknowledgment.Roles, requirement.Role)
		}
	}
	if slices.Equal(parsed.listEncodedRequirements(), d.Requirements) {
		d.Attempts, d.Acknowledgment, d.Requirements = parsed.Attempts, parsed.Acknowledgment, nil
	}
}

// MayHaveAttempts returns false only if the encoded entry has no Decision.Attempts. It is faster than parsing.
func MayHaveAttempts(entry []byte) bool {
	return bytes.Contains(entry, []byte(string(rune(len(attemptsRole)))+attemptsRole))
}
