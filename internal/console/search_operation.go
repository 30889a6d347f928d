package console

import (
	"context"
	"fmt"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Members omit a fleet whose lease or freeze the policy in force had on other resources, but a faulty one may list it.
// The console can read only the policy in force, and only with some roles, so a search names the entries that it cannot judge.

// operationFilter serves one search.
type operationFilter struct {
	foldedTerms []string
	// loadPolicy returns the policy in force, or nil.
	loadPolicy func() describe.OperationPolicy
}

func (c *Console) newOperationFilter(ctx context.Context, foldedTerms []string) *operationFilter {
	return &operationFilter{foldedTerms, sync.OnceValue(func() describe.OperationPolicy {
		text, err := c.client.GetPolicy(ctx, c.signer)
		if err != nil {
			return nil
		}
		set, err := policy.CompileUnder(certificate.LatestRules, text)
		if err != nil {
			return nil
		}
		return set
	})}
}

// limitView makes view, which shows entry, match only below the resources that may have had its operation. It reports whether all of those had it.
func (f *operationFilter) limitView(view *entryView, entry *certificate.Entry) (isCertain bool) {
	return view.LimitOperation(entry, f.foldedTerms, f.loadPolicy)
}

func describeUncertainOperation(view *entryView) string {
	return fmt.Sprintf("Entry %s names an ancestor of that resource, but its lease or freeze may be on other resources; `bulwark audit search --resource` can tell.", view.Index)
}
