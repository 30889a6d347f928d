package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/keys"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// PrincipalStatus says whether a principal or a key may sign.
type PrincipalStatus string

// The statuses. PrincipalRevoked is permanent.
const (
	PrincipalActive     PrincipalStatus = "active"
	PrincipalNotStarted PrincipalStatus = "not_started"
	PrincipalExpired    PrincipalStatus = "expired"
	PrincipalSuspended  PrincipalStatus = "suspended"
	PrincipalRevoked    PrincipalStatus = "revoked"
)

// Principal is a registered person or device.
type Principal struct {
	Name   string          `json:"name"`
	Status PrincipalStatus `json:"status"`
	// Roles are permanent. GrantedRoles are the further ones that Grants give now.
	Roles        []string                `json:"roles"`
	GrantedRoles []string                `json:"granted_roles,omitempty"`
	Grants       []certificate.RoleGrant `json:"grants,omitempty"`
	Period       certificate.Period      `json:"period,omitzero"`
	Attributes   certificate.Context     `json:"attributes"`
	// Keys holds every key that the principal has had, oldest first.
	Keys []RegisteredKey `json:"keys"`
}

// RegisteredKey is one of a principal's keys. It is revoked with its principal. It keeps
// its Status while its principal is suspended or expired, and cannot sign then.
type RegisteredKey struct {
	PublicKey   certificate.PrincipalKey `json:"public_key"`
	Class       certificate.KeyClass     `json:"class"`
	Fingerprint string                   `json:"fingerprint"`
	Status      PrincipalStatus          `json:"status"`
	Period      certificate.Period       `json:"period,omitzero"`
	// IsAttested says that an attestation proved Class.
	IsAttested bool `json:"attested,omitzero"`
	// ReviewPeriod starts when the key counts for reviews.
	ReviewPeriod certificate.Period `json:"review_period,omitzero"`
}

// ListPrincipals returns every principal, sorted by name. A quorum agrees
// on each page of the list. The signer must be an administrator or an auditor.
func (c *Client) ListPrincipals(ctx context.Context, signer Signer) (principals []Principal, err error) {
	for startName := ""; ; {
		page, nextName, err := c.fetchPrincipals(ctx, signer, &bulwarkv1.ListPrincipalsRequest{StartName: startName})
		if err != nil {
			return nil, err
		}
		wait.ReportProgress(ctx)
		if principals, startName = append(principals, page...), nextName; startName == "" {
			return principals, nil
		}
	}
}

// GetPrincipal is ListPrincipals for one name. If the name is not registered,
// the error matches ErrNotFound. Every principal may read their own record.
func (c *Client) GetPrincipal(ctx context.Context, signer Signer, name string) (*Principal, error) {
	if err := certificate.ValidateName("principal", name); err != nil {
		return nil, err
	}
	page, _, err := c.fetchPrincipals(ctx, signer, &bulwarkv1.ListPrincipalsRequest{StartName: name, PageSize: 1})
	if err != nil {
		return nil, err
	}
	if len(page) == 0 || page[0].Name != name {
		return nil, &RefusalError{Reason: bulwarkv1.Reason_REASON_NOT_FOUND, Message: fmt.Sprintf("principal %s is not registered", name)}
	}
	return &page[0], nil
}

func (c *Client) fetchPrincipals(ctx context.Context, signer Signer, message *bulwarkv1.ListPrincipalsRequest) (page []Principal, nextName string, err error) {
	response, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.ListPrincipalsResponse, error) {
		return e.getService().ListPrincipals(ctx, message)
	})
	if err != nil {
		return nil, "", err
	}
	page = make([]Principal, len(response.GetPrincipals()))
	for i, described := range response.GetPrincipals() {
		page[i], err = parsePrincipal(described)
		if err != nil {
			return nil, "", fmt.Errorf("principal %.80q: %w", described.GetName(), err)
		}
	}
	return page, response.GetNextName(), nil
}

func parsePrincipal(described *bulwarkv1.Principal) (principal Principal, err error) {
	principal = Principal{
		Name: described.GetName(), Status: PrincipalStatus(described.GetStatus()),
		Roles: append([]string{}, described.GetRoles()...), Keys: make([]RegisteredKey, len(described.GetKeys())),
		GrantedRoles: described.GetGrantedRoles(), Period: parsePeriod(described.GetPeriod()),
	}
	for _, grant := range described.GetGrants() {
		principal.Grants = append(principal.Grants, certificate.RoleGrant{Role: grant.GetRole(), Period: parsePeriod(grant.GetPeriod())})
	}
	if err = principal.Attributes.UnmarshalJSON([]byte(described.GetAttributes())); err != nil {
		return Principal{}, err
	}
	for i, key := range described.GetKeys() {
		parsed, _, err := keys.ParsePublicKey([]byte(key.GetPublicKey()))
		if err != nil {
			return Principal{}, err
		}
		publicKey, err := certificate.NewPrincipalKey(parsed)
		if err != nil {
			return Principal{}, err
		}
		principal.Keys[i] = RegisteredKey{
			PublicKey: publicKey, Fingerprint: publicKey.Fingerprint(), Status: PrincipalStatus(key.GetStatus()), Period: parsePeriod(key.GetPeriod()),
			IsAttested: key.GetAttested(), ReviewPeriod: certificate.Period{StartsAt: certificate.Timestamp(key.GetReviewsFromUs())},
		}
		if err := principal.Keys[i].Class.UnmarshalText([]byte(cmp.Or(key.GetKeyClass(), certificate.KeyClassFile.String()))); err != nil {
			return Principal{}, err
		}
	}
	return principal, nil
}

// Resource is a registered resource.
type Resource struct {
	Name       string              `json:"name"`
	Attributes certificate.Context `json:"attributes"`
}

// ListResources returns the registered resources whose names start with prefix,
// sorted by name. A quorum agrees on each page of the list. The signer must
// be an administrator or an auditor.
func (c *Client) ListResources(ctx context.Context, signer Signer, prefix string) ([]Resource, error) {
	resources := []Resource{}
	for startName := prefix; ; {
		page, nextName, err := c.fetchResources(ctx, signer, startName)
		if err != nil {
			return nil, err
		}
		wait.ReportProgress(ctx)
		for _, resource := range page {
			if !strings.HasPrefix(resource.Name, prefix) {
				return resources, nil
			}
			resources = append(resources, resource)
		}
		if startName = nextName; startName == "" {
			return resources, nil
		}
	}
}

func (c *Client) fetchResources(ctx context.Context, signer Signer, startName string) (page []Resource, nextName string, err error) {
	message := &bulwarkv1.ListResourcesRequest{StartName: startName}
	response, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.ListResourcesResponse, error) {
		return e.getService().ListResources(ctx, message)
	})
	if err != nil {
		return nil, "", err
	}
	for _, described := range response.GetResources() {
		var attributes certificate.Context
		if err := attributes.UnmarshalJSON([]byte(described.GetAttributes())); err != nil {
			return nil, "", fmt.Errorf("resource %.80q: %w", described.GetName(), err)
		}
		page = append(page, Resource{described.GetName(), attributes})
	}
	return page, response.GetNextName(), nil
}

// readAgreed returns a response that a quorum gives identically, so it includes every change that was certified before the call.
func readAgreed[M proto.Message](ctx context.Context, c *Client, signer Signer, call func(context.Context, *endpoint) (M, error)) (M, error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: true, hedgeDelay: scanHedgeDelay}
	return takeFirst(runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (M, claim, error) {
		response, err := call(ctx, e)
		if err != nil {
			return response, claimNothing, err
		}
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(response)
		return response, claim(fmt.Sprintf("response %x", sha256.Sum256(encoded))) + claimAbsence, err
	}))
}
