package console

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A fleet's entry does not say on which of its resources the policy had a lease or freeze operation. The scopes of its
// permits usually do. The console can read only the policy in force, and only with some roles, so a search names the entries that it cannot judge.

// operationFilter serves one search.
type operationFilter struct {
	foldedTerms []string
	// loadPolicy returns the policy in force, or nil.
	loadPolicy func() *policy.Set
}

func (c *Console) newOperationFilter(ctx context.Context, foldedTerms []string) *operationFilter {
	return &operationFilter{foldedTerms, sync.OnceValue(func() *policy.Set {
		text, err := c.client.GetPolicy(ctx, c.signer)
		if err != nil {
			return nil
		}
		set, _ := policy.CompileUnder(certificate.LatestRules, text) // it is nil after an error
		return set
	})}
}

// limitView makes view, which shows entry, match only below the resources that may have had its operation. It reports whether all of those had it.
func (f *operationFilter) limitView(view *entryView, entry *certificate.Entry) (isCertain bool) {
	// With one permit, every resource has its operation.
	if entry.Request == nil || !entry.Request.IsFleet() || len(entry.Decision.PolicyIDs) < 2 || describe.NewOperation(entry) == nil {
		return true
	}
	resources := describe.ListCoveringResources(entry.Request, f.foldedTerms)
	if len(resources) == 0 {
		return true
	}
	set := f.loadPolicy()
	if set == nil || set.Digest() != entry.Decision.PolicyDigest {
		return false
	}
	isCertain = true
	view.LimitOperation(slices.DeleteFunc(resources, func(resource string) bool {
		hasOperation, isKnown := set.PredictOperation(entry.Decision.PolicyIDs, resource)
		isCertain = isCertain && isKnown
		return isKnown && !hasOperation
	}))
	return isCertain
}

func describeUncertainOperation(view *entryView) string {
	return fmt.Sprintf("Entry %s names an ancestor of that resource, but its lease or freeze may be on other resources; `bulwark audit search --resource` can tell.", view.Index)
}
