package certificate

import (
	"bytes"
)

// Only a pending request has requirements. From Rules5 a decision that approves or accepts uses their list for its
// terms, because the releases before that refuse a longer decision or an unknown effect, and their devices must still redeem it.

// attemptsRole is the role of the term whose count is Decision.Attempts.
const attemptsRole = "attempts"

// listEncodedRequirements returns the terms of d, or else its Requirements.
func (d *Decision) listEncodedRequirements() []Requirement {
	if d.Attempts == 0 {
		return d.Requirements
	}
	return []Requirement{{attemptsRole, d.Attempts}}
}

// cutTerms is the inverse of listEncodedRequirements. A list that is not exactly one of terms stays in Requirements.
func (d *Decision) cutTerms() {
	if len(d.Requirements) != 1 || d.Outcome != OutcomeApproved && d.Outcome != OutcomeAccepted {
		return
	}
	if term := d.Requirements[0]; term.Role == attemptsRole && term.Count > 0 {
		d.Attempts, d.Requirements = term.Count, nil
	}
}

// MayHaveAttempts returns false only if the encoded entry has no Decision.Attempts. It is faster than parsing.
func MayHaveAttempts(entry []byte) bool {
	return bytes.Contains(entry, []byte(string(rune(len(attemptsRole)))+attemptsRole))
}
