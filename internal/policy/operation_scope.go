package policy

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// PredictOperation reports whether the approval of a fleet, which satisfied the permits policyIDs, had a lease
// or freeze operation on its resource. isKnown is false if that depends on more than the scopes of those permits.
func (s *Set) PredictOperation(policyIDs []string, resource string) (hasOperation, isKnown bool) {
	isKnown = len(policyIDs) < certificate.MaxPolicyIDCount // otherwise the list may be truncated
	for _, r := range s.rules {
		if r.operation == 0 || !slices.Contains(policyIDs, r.id) || !r.resource.matchesResource(resource) {
			continue
		}
		if usage := &r.resourceUsage; len(usage.attributes) == 0 && len(usage.nameTests) == 0 && !usage.readsName {
			return true, true
		}
		isKnown = false
	}
	return false, isKnown
}
