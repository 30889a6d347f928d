package record

import "github.com/bulwark-council/bulwark/certificate"

// Use describes a redemption, a revocation or a result. Package enforce keeps the certificate
// of a redemption to itself, so the record of a use has no Decision.
type Use struct {
	// Approval is the cited request. Record.Resource is empty for the revocation of all its resources.
	Approval Key `json:"approval"`
	// Index is the log index of an accepted use.
	Index uint64 `json:"index,omitzero"`
	// Reason is that of a denial.
	Reason string `json:"reason,omitzero"`
	// IsLate means that the council accepted the redemption, and the device learned so too late to act.
	IsLate bool `json:"late,omitzero"`
	// EarlierIDs are the IDs that the client signed for this use before Record.ID.
	EarlierIDs []certificate.RequestID `json:"earlier_ids,omitzero"`
	// CallCount counts the calls besides submissions that the device's client has made since its previous
	// redemption ended. Concurrent redemptions share calls, so only the sum over the records is meaningful.
	CallCount int `json:"call_count,omitzero"`
}

// IsUse reports whether records of this class have a Use.
func (c Class) IsUse() bool {
	return c == Redeem || c == Contested || c == Revoke || c == Result || c == Forged
}

// IsFollowUp reports whether requests of this class are sent because of an earlier response, and so also after the load's duration.
func (c Class) IsFollowUp() bool { return c == Retry || c == Review || c == Reviewed || c.IsUse() }

// IsAnswered reports whether the client's wait ended with a decision. A redemption
// of class Redeem is valid, so its denial leaves the device unable to act, and is a failure.
func (r *Record) IsAnswered() bool {
	return r.IsCertified() || r.Outcome == Accepted || r.Outcome == Denied && r.Class != Redeem
}

// GetMinLogSize returns the size that the response shows the log to have reached.
func (r *Record) GetMinLogSize() uint64 {
	switch {
	case r.IsCertified():
		return r.LogSize
	case r.Outcome == Accepted:
		return r.Use.Index + 1
	}
	return 0
}
