package changeset

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// GainKind says how a change extends the access that a privileged role gives.
type GainKind string

// The kinds of gain.
const (
	// GainRole gives the role to a principal that lacks it.
	GainRole GainKind = "role"
	// GainKey gives a key to a principal that has the role.
	GainKey GainKind = "key"
	// GainResume ends the suspension of a principal that has the role, or of its key.
	GainResume GainKind = "resume"
	// GainPeriod may extend the period of a principal that has the role, or of its key.
	GainPeriod GainKind = "period"
	// GainUnknown sets the role, and the log does not record whether the principal had it.
	GainUnknown GainKind = "unknown"
)

// Gain is new access as an administrator or an auditor.
type Gain struct {
	Principal string   `json:"principal"`
	Role      string   `json:"role"`
	Kind      GainKind `json:"kind"`
}

func (g Gain) formatMark() string {
	return map[GainKind]string{GainRole: "GAINS ", GainKey: "NEW KEY FOR ", GainResume: "REGAINS ", GainPeriod: "NEW PERIOD FOR ", GainUnknown: "HAS OR GAINS "}[g.Kind] + g.Role
}

// listGains takes the roles of a principal whose keys or status change from
// change.Previous, which only Reader.Describe sets for those kinds.
func listGains(change *certificate.Change) (gains []Gain) {
	for _, role := range privilegedRoles {
		hadRole := change.Previous != nil && slices.Contains(change.Previous.Roles, role)
		isSet := slices.Contains(change.Roles, role)
		mayHaveHeld := mayHaveHeldRole(change.Previous, role)
		var kind GainKind
		switch {
		case isTermsKind(change.Kind):
			kind = findTermsGain(change, role)
		case isSet && change.Previous == nil:
			kind = GainUnknown
		case isSet && !hadRole:
			kind = GainRole
		case len(change.Keys) > 0 && (isSet || mayHaveHeld && !hadRole && change.Kind == certificate.ChangePutPrincipal), mayHaveHeld && change.Kind == certificate.ChangeAddKeys:
			kind = GainKey
		case mayHaveHeld && change.Kind == certificate.ChangeResume:
			kind = GainResume
		}
		if kind != "" {
			gains = append(gains, Gain{change.Name, role, kind})
		}
	}
	return gains
}
