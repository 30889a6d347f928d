package state

import (
	"crypto/sha256"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

type compileKey struct {
	digest certificate.Hash
	rules  certificate.RulesVersion
}

// compiledPolicies keeps a governance request's policy for its final review. A miss costs
// time, which the input is charged for in any case.
var compiledPolicies, _ = lru.New[compileKey, func() (*policy.Set, error)](8) // fails only for a size below 1

// compilePolicy is the only place where the state compiles a policy.
func compilePolicy(text string, rules certificate.RulesVersion) (*policy.Set, error) {
	key, compile := compileKey{sha256.Sum256([]byte(text)), rules}, sync.OnceValues(func() (*policy.Set, error) { return policy.CompileUnder(rules, text) })
	if earlier, found, _ := compiledPolicies.PeekOrAdd(key, compile); found {
		compile = earlier
	}
	return compile()
}

// findPolicyText returns the first policy in changes. tryChanges refuses a second without compiling it.
func findPolicyText(changes certificate.ChangeSet) (text string, ok bool) {
	for i := range changes {
		if changes[i].Kind == certificate.ChangeSetPolicy {
			return changes[i].Policy, true
		}
	}
	return "", false
}
