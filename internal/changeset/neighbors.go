package changeset

import (
	"context"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// FetchNeighborNames returns the registered resources below the nearest common ancestor of the resources of changes
// that has any. That ancestor's spelling is known, so these are all the names of which a change could be a misspelling.
func (r Reader) FetchNeighborNames(changes certificate.ChangeSet) (names []string, _ error) {
	changedNames := policy.ListResourceNames(changes)
	if len(changedNames) == 0 {
		return nil, nil
	}
	ctx, cancel := wait.WithProgressTimeout(context.Background(), r.NewContext)
	defer cancel()
	for prefix := findCommonPrefix(changedNames); ; prefix = strings.TrimSuffix(prefix, "/") {
		prefix = prefix[:strings.LastIndexByte(prefix, '/')+1]
		resources, err := r.Client.ListResources(ctx, r.Signer, prefix)
		for _, resource := range resources {
			names = append(names, resource.Name)
		}
		if err != nil || len(names) > 0 || prefix == "" {
			return names, err
		}
	}
}
