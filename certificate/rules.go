package certificate

import "fmt"

// RulesVersion identifies how a council validates and decides requests. A
// version never changes once it is released, so that every log replays.
type RulesVersion uint32

// The rules versions. docs/formats-entries.md lists their differences.
const (
	Rules1 RulesVersion = iota + 1
	Rules2
	Rules3
	Rules4
	Rules5
	Rules6

	// LatestRules is the highest version that this program implements.
	LatestRules = Rules6
)

// UnknownRulesError means that a council uses, or is switching to, a version above LatestRules.
type UnknownRulesError struct{ Version RulesVersion }

func (e *UnknownRulesError) Error() string {
	return fmt.Sprintf("the council needs rules version %d, and this program implements versions 1 to %d; install a newer release", e.Version, LatestRules)
}

// Validate checks that this program implements v.
func (v RulesVersion) Validate() error {
	switch {
	case v < Rules1:
		return fmt.Errorf("rules version %d must be at least %d", v, Rules1)
	case v > LatestRules:
		return &UnknownRulesError{v}
	}
	return nil
}

// ReadinessStatement returns the statement by which a member of membership
// declares that its program implements version.
func ReadinessStatement(membership *Membership, version RulesVersion) Statement {
	return Statement{Kind: KindReadiness, Height: uint64(version), Hash: membership.Hash()}
}

// NeedsRules5 reports whether r has a kind or a field that the releases before Rules5 cannot parse.
func (r *Request) NeedsRules5() bool {
	return r.Assertion != nil || r.NotBefore != 0 || r.Kind > RequestEvidence
}
