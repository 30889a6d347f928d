package describe

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// The states of an Acknowledgment.
const (
	AcknowledgmentAwaited = "unacknowledged"
	AcknowledgmentOverdue = "overdue"
	AcknowledgmentLogged  = "acknowledged"
)

// Acknowledgment is the follow-up of an approval by break-glass.
type Acknowledgment struct {
	State string    `json:"state"`
	DueAt time.Time `json:"due_at"`
	// The other fields describe the accepted acknowledgment. Reason is its signer's own text.
	Principal string    `json:"principal,omitzero"`
	Reason    string    `json:"reason,omitzero"`
	Index     uint64    `json:"index,omitzero"`
	Time      time.Time `json:"time,omitzero"`
}

// NewAcknowledgment returns nil unless approval needs one.
func NewAcknowledgment(approval *certificate.Entry) *Acknowledgment {
	if approval.Decision.Acknowledgment == nil {
		return nil
	}
	return &Acknowledgment{State: AcknowledgmentAwaited, DueAt: approval.GetAcknowledgmentDeadline().Time()}
}

// Apply records the accepted acknowledgment at index.
func (a *Acknowledgment) Apply(entry *certificate.Entry, index uint64) {
	a.State, a.Principal, a.Reason = AcknowledgmentLogged, entry.Request.Principal, entry.Request.Justification
	a.Index, a.Time = index, entry.Time.Time()
}

// IsMissing reports whether a is needed and not logged. It accepts a nil receiver.
func (a *Acknowledgment) IsMissing() bool { return a != nil && a.State != AcknowledgmentLogged }

// Describe returns unescaped text.
func (a *Acknowledgment) Describe() string {
	switch a.State {
	case AcknowledgmentAwaited:
		return "due by " + a.DueAt.UTC().Format(time.RFC3339)
	case AcknowledgmentOverdue:
		return "overdue since " + a.DueAt.UTC().Format(time.RFC3339)
	}
	text := fmt.Sprintf("by %s at %s, log index %d", a.Principal, a.Time.UTC().Format(time.RFC3339), a.Index)
	if a.Reason != "" {
		text += ": " + a.Reason
	}
	return text
}

// Advance marks a missing acknowledgment as overdue if it is at the time now.
func (a *Acknowledgment) Advance(now time.Time) {
	if a.IsMissing() && !now.Before(a.DueAt) {
		a.State = AcknowledgmentOverdue
	}
}
