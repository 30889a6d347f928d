package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Rules returns the version that decides the next block. It is constant within a block.
func (d *Directory) Rules() certificate.RulesVersion { return d.registry.rules }

// compilePolicy is the only place where the state compiles a policy.
func compilePolicy(text string, _ certificate.RulesVersion) (*policy.Set, error) {
	return policy.Compile(text)
}

func newRulesChange(rules certificate.RulesVersion) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetRules, Value: uint32(rules)}
}

// prependRules starts the changes of a genesis or a snapshot with their rules
// version. Version 1 is encoded as no change.
func prependRules(rules certificate.RulesVersion, changes certificate.ChangeSet) certificate.ChangeSet {
	if rules == certificate.Rules1 {
		return changes
	}
	return slices.Concat(certificate.ChangeSet{newRulesChange(rules)}, changes)
}

// cutRules is the inverse of prependRules. It returns defaultRules if changes names no version.
func cutRules(changes certificate.ChangeSet, defaultRules certificate.RulesVersion) (certificate.RulesVersion, certificate.ChangeSet) {
	if len(changes) > 0 && changes[0].Kind == certificate.ChangeSetRules {
		return certificate.RulesVersion(changes[0].Value), changes[1:]
	}
	return defaultRules, changes
}
