package certificate

import (
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// One of these tags starts an encoded change that has a Previous.
const (
	previousTag ChangeKind = 0xff
	// previousTermsTag is for ChangeSetPeriod, ChangeSetGrants and ChangeSetKeyPeriod.
	previousTermsTag ChangeKind = 0xfe
)

// getPreviousTag requires k.allowsPrevious().
func (k ChangeKind) getPreviousTag() ChangeKind {
	if k == ChangeSetPeriod || k == ChangeSetGrants || k == ChangeSetKeyPeriod {
		return previousTermsTag
	}
	return previousTag
}

// ReplacesValue reports whether a change of this kind overwrites or deletes a
// value, and so can have a Previous.
func (k ChangeKind) ReplacesValue() bool {
	switch k {
	case ChangeSetPolicy, ChangePutPrincipal, ChangePutResource, ChangeDeleteResource, ChangeSetThreshold, ChangeSetSnapshotPeriod, ChangeSetLeaderOrder,
		ChangeSetPeriod, ChangeSetGrants, ChangeSetRetention, ChangeSetHelpdeskThreshold, ChangeSetEnrollmentDelay:
		return true
	}
	return false
}

// allowsPrevious includes ChangeSetKeyPeriod, which has a Previous only if it keeps a bound of one key's period. That needs Rules6.
func (k ChangeKind) allowsPrevious() bool { return k.ReplacesValue() || k == ChangeSetKeyPeriod }

// Previous is the value that a change replaces, as it is before the change set.
// The council denies a governance request whose Previous differs from its state, so the
// difference between a pending or accepted change and its Previous is certified.
// Fields that the change's kind does not use are zero.
type Previous struct {
	// Exists is false for a principal, a key or a resource that is not registered.
	Exists bool `json:"exists"`
	// Roles is sorted, without duplicates.
	Roles      []string `json:"roles,omitempty"`
	Attributes Context  `json:"attributes,omitzero"`
	Policy     string   `json:"policy,omitzero"`
	Value      uint32   `json:"value,omitzero"`
	Sites      []string `json:"sites,omitempty"`
	Period     Period   `json:"period,omitzero"`
	// Grants is in the order of SortGrants.
	Grants []RoleGrant `json:"grants,omitempty"`
}

// Equal reports whether p and other are the same value.
func (p *Previous) Equal(other *Previous) bool {
	return p.Exists == other.Exists && slices.Equal(p.Roles, other.Roles) && p.Attributes == other.Attributes &&
		p.Policy == other.Policy && p.Value == other.Value && slices.Equal(p.Sites, other.Sites) &&
		p.Period == other.Period && slices.Equal(p.Grants, other.Grants)
}

func (p *Previous) write(builder *cryptobyte.Builder, kind ChangeKind) {
	if !kind.allowsPrevious() {
		builder.SetError(fmt.Errorf("a change of kind %s cannot have a previous value", kind))
	}
	builder.AddUint8(uint8(kind.getPreviousTag()))
	codec.AddBool(builder, p.Exists)
	if p.Exists && kind.getPreviousTag() == previousTermsTag {
		p.Period.write(builder)
		codec.AddList(builder, p.Grants, (*RoleGrant).write)
	} else if p.Exists {
		codec.AddList(builder, p.Roles, writeName)
		p.Attributes.Write(builder)
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(p.Policy)) })
		builder.AddUint32(p.Value)
		codec.AddList(builder, p.Sites, writeName)
	}
}

// read reads what write adds after tag.
func (p *Previous) read(input *cryptobyte.String, tag ChangeKind) bool {
	if ok := codec.ReadBool(input, &p.Exists); !ok || !p.Exists {
		return ok
	}
	if tag == previousTermsTag {
		return p.Period.read(input) && codec.ReadList(input, &p.Grants, MaxGrantCount, (*RoleGrant).read)
	}
	var policy cryptobyte.String
	ok := codec.ReadList(input, &p.Roles, MaxRoleCount, readName) && p.Attributes.Read(input) &&
		input.ReadUint24LengthPrefixed(&policy) && input.ReadUint32(&p.Value) && codec.ReadList(input, &p.Sites, MaxMemberCount, readName)
	p.Policy = string(policy)
	return ok
}
