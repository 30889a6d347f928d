package query

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// A page of the registry ends at whichever bound it reaches first.
const (
	maxRegistryPageLength = 512
	maxRegistryPageSize   = 1 << 20
	// maxRegistryPageFieldCount leaves room for the last item. The largest, a principal, has under 6,000 fields.
	maxRegistryPageFieldCount = bulwarkv1.MaxResponseFieldCount / 2
)

type registryPageRequest interface {
	GetStartName() string
	GetPageSize() uint32
}

// ListPrincipals returns a page of the registered principals.
func (s *Service) ListPrincipals(ctx context.Context, message *bulwarkv1.ListPrincipalsRequest) (*bulwarkv1.ListPrincipalsResponse, error) {
	getName := func(principal *state.Principal) string { return principal.Name }
	isOwnRecord := false
	mayList := func(caller reader) bool {
		if caller.mayListRegistry() || caller.directory.IsHelpdesk(caller.Principal) {
			return true
		}
		isOwnRecord = message.GetStartName() == caller.Name && message.GetPageSize() == 1
		return isOwnRecord
	}
	page, nextName, err := readRegistryPage(ctx, s, message, (*state.Directory).IteratePrincipals, getName, describePrincipal, mayList)
	if err != nil {
		return nil, err
	}
	if isOwnRecord {
		nextName = ""
	}
	return &bulwarkv1.ListPrincipalsResponse{Principals: page, NextName: nextName}, nil
}

// ListResources returns a page of the registered resources.
func (s *Service) ListResources(ctx context.Context, message *bulwarkv1.ListResourcesRequest) (*bulwarkv1.ListResourcesResponse, error) {
	getName := func(resource *policy.Resource) string { return resource.Name }
	page, nextName, err := readRegistryPage(ctx, s, message, (*state.Directory).IterateResources, getName, describeResource, reader.mayListRegistry)
	if err != nil {
		return nil, err
	}
	return &bulwarkv1.ListResourcesResponse{Resources: page, NextName: nextName}, nil
}

func (r reader) mayListRegistry() bool {
	return r.HasRole(certificate.RoleAdministrator) || r.HasRole(certificate.RoleAuditor)
}

// readRegistryPage describes a part of what iterate yields, which is sorted by getName.
func readRegistryPage[T any, M proto.Message](ctx context.Context, s *Service, request registryPageRequest,
	iterate func(*state.Directory, string) iter.Seq[T], getName func(T) string, describe func(T) M, mayList func(reader) bool,
) (page []M, nextName string, err error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, "", err
	}
	if !mayList(caller) {
		return nil, "", s.Refusef(bulwarkv1.Reason_REASON_PERMISSION_DENIED, "listing principals or resources needs the role %s or %s", certificate.RoleAdministrator, certificate.RoleAuditor)
	}
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, "", s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	pageLength := int(min(cmp.Or(request.GetPageSize(), maxRegistryPageLength), maxRegistryPageLength))
	size, fieldCount := 0, 0
	for item := range iterate(caller.directory, request.GetStartName()) {
		if len(page) == pageLength || size >= maxRegistryPageSize || fieldCount >= maxRegistryPageFieldCount {
			return page, getName(item), nil
		}
		described := describe(item)
		page = append(page, described)
		size += proto.Size(described)
		fieldCount += bulwarkv1.CountFields(described)
	}
	return page, "", nil
}

func describeResource(resource *policy.Resource) *bulwarkv1.Resource {
	return &bulwarkv1.Resource{Name: resource.Name, Attributes: resource.Attributes.String()}
}

func describePrincipal(principal *state.Principal) *bulwarkv1.Principal {
	described := &bulwarkv1.Principal{
		Name: principal.Name, Status: principal.Status.String(), Roles: principal.PermanentRoles, Attributes: principal.Attributes.String(),
		Period: describePeriod(principal.Period), GrantedRoles: principal.ListGrantedRoles(),
	}
	for _, grant := range principal.Grants {
		described.Grants = append(described.Grants, &bulwarkv1.RoleGrant{Role: grant.Role, Period: describePeriod(grant.Period)})
	}
	for _, key := range principal.Keys {
		describedKey := &bulwarkv1.PrincipalKey{
			PublicKey: key.PublicKey.String(), Status: principal.GetKeyStatus(key).String(),
			Period: describePeriod(key.Period), Attested: key.IsAttested, ReviewsFromUs: int64(key.ReviewsFrom),
		}
		if key.Class != certificate.KeyClassFile {
			describedKey.KeyClass = key.Class.String()
		}
		described.Keys = append(described.Keys, describedKey)
	}
	return described
}

func describePeriod(period certificate.Period) *bulwarkv1.Period {
	if period == (certificate.Period{}) {
		return nil
	}
	return &bulwarkv1.Period{StartsAtUs: int64(period.StartsAt), ExpiresAtUs: int64(period.ExpiresAt)}
}
