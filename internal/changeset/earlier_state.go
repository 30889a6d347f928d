package changeset

import (
	"context"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// RollBack sets the principals and resources of current to their values before the log's entry first, by
// undoing the change sets that were accepted since. A value that a change did not record becomes absent.
// It searches the log from its end, and ctx bounds the whole search.
func (r Reader) RollBack(ctx context.Context, current *Current, first *client.Result) error {
	filter := client.SearchFilter{Terms: []string{certificate.RequestGovernance.String(), certificate.OutcomeAccepted.String()}, Since: first.Entry.Time.Time()}
	for endIndex := uint64(0); ; {
		page, err := r.Client.SearchWithFilter(ctx, r.Signer, filter, endIndex)
		if err != nil {
			return err
		}
		for _, result := range page.Results {
			entry := result.Entry
			if result.Certificate.Index < first.Certificate.Index || entry.Request.Kind != certificate.RequestGovernance || entry.Decision.Outcome != certificate.OutcomeAccepted {
				continue
			}
			changes, err := r.FetchChanges(entry.Request)
			if err != nil {
				return err
			}
			for _, change := range slices.Backward(changes) {
				current.undoChange(change)
			}
		}
		if endIndex = page.NextIndex; endIndex == 0 {
			return nil
		}
	}
}

// RollBackPrincipals is RollBack for principals, which it modifies.
func (r Reader) RollBackPrincipals(ctx context.Context, principals map[string]client.Principal, first *client.Result) error {
	return r.RollBack(ctx, &Current{principals: principals, resources: map[string]client.Resource{}}, first)
}

// undoChange restores the fields that Complete reads.
func (c *Current) undoChange(change certificate.Change) {
	existed := change.Previous != nil && change.Previous.Exists
	switch change.Kind {
	case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		if delete(c.resources, change.Name); existed {
			c.resources[change.Name] = client.Resource{Name: change.Name, Attributes: change.Previous.Attributes}
		}
	case certificate.ChangePutPrincipal:
		c.undoKeyChange(change)
		principal, exists := c.principals[change.Name]
		if delete(c.principals, change.Name); exists && existed {
			principal.Roles, principal.Attributes = change.Previous.Roles, change.Previous.Attributes
			c.principals[change.Name] = principal
		}
	case certificate.ChangeSetPeriod, certificate.ChangeSetGrants:
		c.undoTerms(change)
	case certificate.ChangeAddKeys, certificate.ChangeRevoke:
		c.undoKeyChange(change)
	}
}

// undoKeyChange reactivates the principal or the keys that change revokes, or removes those that it adds.
func (c *Current) undoKeyChange(change certificate.Change) {
	principal, exists := c.principals[change.Name]
	if !exists {
		return
	}
	principal.Keys = slices.DeleteFunc(principal.Keys, func(key client.RegisteredKey) bool { return slices.Contains(change.Keys, key.PublicKey) })
	if change.Kind == certificate.ChangeRevoke {
		if len(change.Keys) == 0 {
			principal.Status = client.PrincipalActive
		}
		for _, key := range change.Keys {
			principal.Keys = append(principal.Keys, client.RegisteredKey{PublicKey: key, Status: client.PrincipalActive})
		}
	}
	c.principals[change.Name] = principal
}
