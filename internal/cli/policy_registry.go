package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// fetchRegistry returns the selected parts of the council's registry.
func (s *session) fetchRegistry(selection policy.RegistrySelection) (_ *policy.Registry, err error) {
	ctx, cancel := s.newListingContext()
	defer cancel()
	var principals []client.Principal
	if selection.HasPrincipals {
		principals, err = s.client.ListPrincipals(ctx, s.signer)
	}
	var resources []client.Resource
	switch {
	case err != nil || !selection.HasResources:
	case selection.ResourceNames == nil:
		resources, err = s.client.ListResources(ctx, s.signer, "")
	default:
		var found map[string]client.Resource
		found, err = s.client.FindResources(ctx, s.signer, selection.ResourceNames)
		resources = slices.Collect(maps.Values(found))
	}
	if err != nil {
		return nil, fmt.Errorf("list the registry to check the policy against it: %w", err)
	}
	registry := policy.NewRegistry()
	for _, principal := range principals {
		if principal.Status != client.PrincipalRevoked {
			registry.PutPrincipal(principal.Name, principal.Roles, principal.Grants, principal.Attributes)
		}
	}
	for _, resource := range resources {
		registry.Resources[resource.Name] = &policy.Resource{Name: resource.Name, Attributes: resource.Attributes}
	}
	return registry, nil
}

// fetchCompiledPolicy returns the policy and the rules version in force.
func (s *session) fetchCompiledPolicy() (*policy.Set, certificate.RulesVersion, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	settings, err := s.client.GetSettings(ctx, s.signer)
	if err != nil {
		return nil, 0, err
	}
	set, err := policy.CompileUnder(settings.Rules, settings.Policy)
	return set, settings.Rules, err
}

// newProposalCheck returns the check against the council's policy and registry.
func (s *session) newProposalCheck() (policy.ProposalCheck, error) {
	current, rules, err := s.fetchCompiledPolicy()
	return policy.ProposalCheck{Current: current, Rules: rules, LoadRegistry: s.fetchRegistry}, err
}

func printProblems(output io.Writer, problems []string) {
	for _, problem := range problems {
		fmt.Fprintf(output, "PROBLEM: %s\n", codec.EscapeText(problem))
	}
}
