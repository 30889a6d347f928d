package changeset

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// FetchOverrides returns the overrides that changes would introduce now.
func (r Reader) FetchOverrides(changes certificate.ChangeSet) ([]policy.Override, error) {
	names := policy.ListResourceNames(changes)
	if len(names) == 0 {
		return nil, nil
	}
	ctx, cancel := wait.WithProgressTimeout(context.Background(), r.NewContext)
	defer cancel()
	// One listing holds the named resources, their descendants, and all ancestors but those of the prefix.
	prefix := findCommonPrefix(names)
	listed, err := r.Client.ListResources(ctx, r.Signer, prefix)
	if err != nil {
		return nil, err
	}
	ancestors, err := r.Client.FindResources(ctx, r.Signer, slices.Collect(policy.ResourceLineage(prefix))[1:])
	if err != nil {
		return nil, err
	}
	current := map[string]certificate.Context{}
	for _, resource := range slices.AppendSeq(listed, maps.Values(ancestors)) {
		current[resource.Name] = resource.Attributes
	}
	return policy.ListOverrides(current, changes), nil
}

// findCommonPrefix returns the longest valid UTF-8 with which all of names start.
func findCommonPrefix(names []string) string {
	first, last := slices.Min(names), slices.Max(names)
	size := 0
	for size < min(len(first), len(last)) && first[size] == last[size] {
		size++
	}
	return strings.ToValidUTF8(first[:size], "")
}
