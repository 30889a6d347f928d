package describe

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// OperationState says whether the lease or the freeze that an approval started is in force.
type OperationState string

// The states. A redemption or a revocation of the approval changes neither.
const (
	OperationActive OperationState = "active"
	OperationEnded  OperationState = "ended"
)

// Operation is the change of a lease or a freeze that took effect with an approval.
type Operation struct {
	Kind certificate.EffectKind `json:"kind"`
	// State is empty for a release, for the end of a freeze, and if the members do not report it.
	State OperationState `json:"state,omitzero"`
	// ActiveCount is the number of the approval's resources on which its lease or freeze is in force.
	ActiveCount int `json:"active_count"`
}

// NewOperation returns the operation of entry without its State, or nil if it has none.
// Of a fleet with several kinds of operation, it prefers one that lasts.
func NewOperation(entry *certificate.Entry) (operation *Operation) {
	for _, effect := range entry.Decision.Effects {
		if effect.Kind != certificate.EffectQuota && !operation.IsLasting() {
			operation = &Operation{Kind: effect.Kind}
		}
	}
	return operation
}

// EndsOperation reports whether entry ends the lease or the freeze, as kind says, of each of its resources.
func EndsOperation(entry *certificate.Entry, kind certificate.EffectKind) bool {
	endKind := certificate.EffectRelease
	if kind == certificate.EffectFreeze {
		endKind = certificate.EffectUnfreeze
	}
	return slices.ContainsFunc(entry.Decision.Effects, func(effect certificate.Effect) bool { return effect.Kind == endKind })
}

// IsLasting reports whether o starts a lease or a freeze. o may be nil.
func (o *Operation) IsLasting() bool {
	return o != nil && (o.Kind == certificate.EffectLease || o.Kind == certificate.EffectFreeze)
}

// IsActive reports whether the lease or the freeze of o is in force on any resource. o may be nil.
func (o *Operation) IsActive() bool { return o != nil && o.State == OperationActive }

// SetActiveCount sets ActiveCount and State of a lasting operation.
func (o *Operation) SetActiveCount(count int) {
	o.ActiveCount, o.State = count, OperationEnded
	if count > 0 {
		o.State = OperationActive
	}
}

// FormatState returns text such as "lease active", or "" if o is nil or has no State.
func (o *Operation) FormatState() string {
	if o == nil || o.State == "" {
		return ""
	}
	return fmt.Sprintf("%s %s", o.Kind, o.State)
}

// Describe returns a sentence about o, whose approval has the given request and use.
func (o *Operation) Describe(request *certificate.Request, use Use) string {
	switch {
	case o.Kind == certificate.EffectRelease:
		return "the release of the lease took effect with the approval"
	case o.Kind == certificate.EffectUnfreeze:
		return "the end of the freeze took effect with the approval"
	case o.State == "":
		return fmt.Sprintf("the %s took effect with the approval", o.Kind)
	case o.State == OperationEnded:
		return fmt.Sprintf("the %s took effect with the approval, and has since ended", o.Kind)
	}
	sentence := fmt.Sprintf("the %s took effect with the approval, and is in force", o.Kind)
	if request.IsFleet() {
		sentence += fmt.Sprintf(" on %d of its %d resources", o.ActiveCount, request.Resources.Len())
	}
	if use == UseRevoked {
		sentence += fmt.Sprintf("; the revocation of the approval does not end the %s", o.Kind)
	}
	return sentence
}
