package certificate

import (
	"errors"
	"fmt"
	"iter"
	"slices"
)

// A fleet request is an action on several resources. It and its uses have a
// request version of their own, so a program that predates them cannot parse
// them, and so cannot mistake one for the approval of a single resource.
const fleetRequestVersion = 2

// IsFleet reports whether r asks for an action on Resources. Its Resource is empty.
func (r *Request) IsFleet() bool { return r.Kind == RequestAction && !r.Resources.IsZero() }

// IsFleetUse reports whether r redeems or revokes a fleet approval. The council
// holds that approval in its state, so r carries no Certificate. It repeats the
// approved Action, and names one Resource, or none to revoke every unused one.
func (r *Request) IsFleetUse() bool {
	return r.Kind.IsUse() && r.Action != "" && len(r.Certificate) == 0
}

// IsFleet reports whether the entry's request is a fleet request or the use of one.
func (s *EntrySummary) IsFleet() bool {
	return len(s.Request) > 0 && s.Request[0] == fleetRequestVersion
}

func (r *Request) getVersion() uint8 {
	if r.IsFleet() || r.IsFleetUse() {
		return fleetRequestVersion
	}
	return requestVersion
}

// Covers reports whether r is an action on exactly resource, alone or in a fleet.
func (r *Request) Covers(resource string) bool {
	return r.Kind == RequestAction && resource != "" && (r.Resource == resource || r.Resources.Contains(resource))
}

// AllResources iterates over the resources that r names.
func (r *Request) AllResources() iter.Seq[string] {
	if r.Resource != "" {
		return slices.Values([]string{r.Resource})
	}
	return r.Resources.All()
}

// DescribeResources returns Resource, or the number and the range of Resources.
func (r *Request) DescribeResources() string {
	names := slices.Collect(r.AllResources())
	switch len(names) {
	case 0:
		return ""
	case 1:
		return names[0]
	}
	return fmt.Sprintf("%d resources, %s to %s", len(names), names[0], names[len(names)-1])
}

func (r *Request) validateFleetUse() error {
	if r.Kind == RequestRedeem || r.Resource != "" {
		return errors.Join(validateLabel("action", r.Action, MaxActionSize), ValidateResource(r.Resource))
	}
	return validateLabel("action", r.Action, MaxActionSize)
}

// NewApprovalRequest is NewUseRequest without a resource.
func NewApprovalRequest(kind RequestKind, approval *Certificate) (*Request, error) {
	return NewUseRequest(kind, approval, "")
}

// NewUseRequest returns the RequestRedeem or RequestRevoke of an approval for
// resource, without ID, Principal and signature. An empty resource stands for
// the whole approval, which for a fleet can be revoked but not redeemed.
func NewUseRequest(kind RequestKind, approval *Certificate, resource string) (*Request, error) {
	proof := *approval
	proof.Transitions = nil
	return newUseRequest(kind, approval, resource, proof.Encode)
}

func newUseRequest(kind RequestKind, approval *Certificate, resource string, encodeProof func() []byte) (*Request, error) {
	entry, err := ParseEntry(approval.Entry)
	switch {
	case err != nil:
		return nil, err
	case !entry.IsApproval():
		return nil, fmt.Errorf("cannot %s entry %d: %w", kind, approval.Index, entry.CheckApproval())
	case resource != "" && !entry.Request.Covers(resource):
		return nil, fmt.Errorf("cannot %s entry %d for resource %q: it approves %q", kind, approval.Index, resource, entry.Request.DescribeResources())
	case !entry.Request.IsFleet():
		return &Request{Kind: kind, Target: entry.Request.AsTarget(), Certificate: encodeProof()}, nil
	case kind == RequestRedeem && resource == "":
		return nil, fmt.Errorf("entry %d is a fleet approval, so a redemption must name one of its %d resources", approval.Index, entry.Request.Resources.Len())
	}
	return &Request{Kind: kind, Target: entry.Request.AsTarget(), Action: entry.Request.Action, Resource: resource}, nil
}
