package certificate

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// The roles to which the council itself gives a meaning. Policies may use any others.
const (
	// RoleAdministrator proposes and reviews governance changes.
	RoleAdministrator = "admin"
	// RoleAuditor reads the whole log.
	RoleAuditor = "auditor"
	// RoleResponder gets reserved capacity for requests marked urgent.
	RoleResponder = "responder"
)

// Limits of a change set.
const (
	// PartSize is the size in bytes of the parts into which a change set is split.
	PartSize = 30 << 10
	// MaxPartCount bounds Request.Parts.
	MaxPartCount = 256
	// MaxChangeSetSize bounds an encoded change set.
	MaxChangeSetSize = MaxPartCount * PartSize
	// MaxRoleCount bounds the roles of one principal.
	MaxRoleCount = 64
	// MaxKeyCount bounds Change.Keys.
	MaxKeyCount = 16
	// MaxProposalItemCount bounds the changes plus the roles of a proposal, and
	// MaxProposalKeyCount its keys. Every member checks a proposal within one
	// block, so these bound the time for which other requests wait.
	MaxProposalItemCount = 1 << 15
	MaxProposalKeyCount  = 1 << 13
	// maxProposalMemberCount bounds the members in a proposal's memberships, whose keys parsing
	// validates. Only one membership can apply, and no proposal beyond this is within the cost limit.
	maxProposalMemberCount = 1 << 11
)

const changeSetVersion = 1

// ChangeKind says what a governance change does.
type ChangeKind uint8

// The kinds of change, with the fields that each uses.
const (
	// ChangeSetPolicy replaces the policy with the Cedar text Policy.
	ChangeSetPolicy ChangeKind = iota + 1
	// ChangePutPrincipal creates the principal Name or updates it: it replaces
	// Roles and Attributes, and adds those of Keys that are new.
	ChangePutPrincipal
	// ChangeAddKeys adds Keys to the principal Name.
	ChangeAddKeys
	// ChangeRevoke permanently revokes Keys of the principal Name or, if Keys is
	// empty, the principal.
	ChangeRevoke
	// ChangeSuspend is like ChangeRevoke, but ChangeResume undoes it. A change
	// set of only this kind needs no reviewers, unless it suspends an administrator
	// and those other than the proposer would no longer reach the threshold.
	ChangeSuspend
	// ChangeResume undoes the ChangeSuspend with the same Name and Keys.
	ChangeResume
	// ChangePutResource registers the resource Name with Attributes.
	ChangePutResource
	// ChangeDeleteResource removes the registration of the resource Name.
	ChangeDeleteResource
	// ChangeSetThreshold sets to Value the number of administrators, counting
	// the proposer, who must agree to a change set.
	ChangeSetThreshold
	// ChangeSetMembership hands the council over to Membership, whose sequence
	// number is one above the current one.
	ChangeSetMembership
	// ChangeSetSnapshotPeriod sets the time between snapshots to Value milliseconds.
	ChangeSetSnapshotPeriod
	// ChangeSetRules switches to the RulesVersion Value after its block, which
	// seals the epoch. As the first change of a genesis, it sets the first version.
	ChangeSetRules
	// ChangeSetLeaderOrder sets the preferred sites of the leader to Sites, best
	// first. An empty list clears the preference. It needs Rules2.
	ChangeSetLeaderOrder
	// ChangeSetPeriod limits the principal Name to Period. This kind and all later ones need Rules5.
	ChangeSetPeriod
	// ChangeSetGrants replaces the role grants of the principal Name with Grants. They add to the Roles of ChangePutPrincipal.
	ChangeSetGrants
	// ChangeSetKeyPeriod limits Keys of the principal Name to Period.
	ChangeSetKeyPeriod
	// ChangeSetKeyClass registers KeyClass and IsAttested for Keys of the principal Name.
	ChangeSetKeyClass
	// ChangeSetReviewStart sets to Period.StartsAt the time from which Keys of the principal Name count for reviews.
	ChangeSetReviewStart
	// ChangeSetRetention lets entries expire once they are Value days old, after a notice period. 0 keeps them.
	ChangeSetRetention
	// ChangePlaceHold adds the legal hold LegalHold, which stops all deletion. A change set of only this kind needs no reviewers.
	ChangePlaceHold
	// ChangeReleaseHold ends the legal hold LegalHold.
	ChangeReleaseHold
	// ChangeSetHelpdeskThreshold sets to Value the number of holders of RoleHelpdesk, counting the
	// proposer, who must agree to an enrollment or a revocation. 0 leaves the role without powers.
	ChangeSetHelpdeskThreshold
	// ChangeSetEnrollmentDelay sets to Value seconds the time until a key that the help desk enrolls counts for reviews.
	ChangeSetEnrollmentDelay
	// ChangeOverrideInherited lets the change set take Attribute from resources that would inherit it, or give them another value.
	// This kind and all later ones need Rules6.
	ChangeOverrideInherited
	// ChangeIgnoreProblems lets members admit the change set although the policy and the registry would disagree.
	ChangeIgnoreProblems
)

var changeKindNames = []string{"", "set-policy", "put-principal", "add-keys", "revoke", "suspend", "resume",
	"put-resource", "delete-resource", "set-threshold", "set-membership", "set-snapshot-period", "set-rules", "set-leader-order",
	"set-period", "set-grants", "set-key-period", "set-key-class", "set-review-start", "set-retention", "place-hold", "release-hold",
	"set-helpdesk-threshold", "set-enrollment-delay", "override-inherited", "ignore-problems"}

// hasName reports whether a change of this kind is about one principal or resource.
func (k ChangeKind) hasName() bool {
	return k >= ChangePutPrincipal && k <= ChangeDeleteResource || k >= ChangeSetPeriod && k <= ChangeSetReviewStart
}

func (k ChangeKind) String() string { return formatEnum(changeKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k ChangeKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Change is one step of a change set. Fields that its Kind does not use are zero.
type Change struct {
	Kind       ChangeKind     `json:"kind"`
	Name       string         `json:"name,omitzero"`
	Roles      []string       `json:"roles,omitempty"`
	Attributes Context        `json:"attributes,omitzero"`
	Keys       []PrincipalKey `json:"keys,omitempty"`
	Policy     string         `json:"policy,omitzero"`
	Value      uint32         `json:"value,omitzero"`
	Membership *Membership    `json:"membership,omitzero"`
	Sites      []string       `json:"sites,omitempty"`
	Period     Period         `json:"period,omitzero"`
	Grants     []RoleGrant    `json:"grants,omitempty"`
	KeyClass   KeyClass       `json:"key_class,omitzero"`
	LegalHold  string         `json:"legal_hold,omitzero"`
	Attribute  string         `json:"attribute,omitzero"`
	// IsAttested says that an attestation by the authenticator's maker proves KeyClass.
	IsAttested bool `json:"attested,omitzero"`
	// Attestation is that proof, for the reviewers and the auditors, who check it with keys.VerifyAttestation. Members ignore it.
	Attestation []byte `json:"attestation,omitempty"`
	// Previous names the state that a change replaces, if Kind.ReplacesValue(), or the period of the first key of a ChangeSetKeyPeriod.
	// It is optional, and needs Rules2.
	Previous *Previous `json:"previous,omitzero"`
}

// ChangeSet is a list of changes that take effect together, in order, or not at all.
type ChangeSet []Change

// Encode returns the canonical encoding. It checks only that each field fits:
// whether the changes apply depends on the council's state.
func (c ChangeSet) Encode() ([]byte, error) {
	var builder cryptobyte.Builder
	builder.AddUint8(changeSetVersion)
	for i := range c {
		c[i].write(&builder)
		if _, err := builder.Bytes(); err != nil {
			return nil, fmt.Errorf("change %d (%s %.80q): %w", i+1, c[i].Kind, c[i].Name, err)
		}
	}
	return builder.Bytes()
}

func (c *Change) write(builder *cryptobyte.Builder) {
	if c.Previous != nil {
		c.Previous.write(builder, c.Kind)
	}
	builder.AddUint8(uint8(c.Kind))
	if c.Kind.hasName() {
		codec.AddString8(builder, c.Name)
	}
	switch c.Kind {
	case ChangeSetPolicy:
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(c.Policy)) })
	case ChangePutPrincipal:
		codec.AddList(builder, c.Roles, writeName)
		c.Attributes.Write(builder)
		fallthrough
	case ChangeAddKeys, ChangeRevoke, ChangeSuspend, ChangeResume:
		codec.AddList(builder, c.Keys, (*PrincipalKey).Write)
	case ChangePutResource:
		c.Attributes.Write(builder)
	case ChangeDeleteResource, ChangeIgnoreProblems:
	case ChangeOverrideInherited:
		codec.AddString8(builder, c.Attribute)
	case ChangeSetThreshold, ChangeSetSnapshotPeriod, ChangeSetRules, ChangeSetRetention, ChangeSetHelpdeskThreshold, ChangeSetEnrollmentDelay:
		builder.AddUint32(c.Value)
	case ChangePlaceHold, ChangeReleaseHold:
		codec.AddString8(builder, c.LegalHold)
	case ChangeSetLeaderOrder:
		codec.AddList(builder, c.Sites, writeName)
	case ChangeSetPeriod:
		c.Period.write(builder)
	case ChangeSetGrants:
		codec.AddList(builder, c.Grants, (*RoleGrant).write)
	case ChangeSetKeyPeriod:
		codec.AddList(builder, c.Keys, (*PrincipalKey).Write)
		c.Period.write(builder)
	case ChangeSetKeyClass:
		codec.AddList(builder, c.Keys, (*PrincipalKey).Write)
		builder.AddUint8(uint8(c.KeyClass))
		codec.AddBool(builder, c.IsAttested)
		codec.AddBytes16(builder, c.Attestation)
	case ChangeSetReviewStart:
		codec.AddList(builder, c.Keys, (*PrincipalKey).Write)
		builder.AddUint64(uint64(c.Period.StartsAt))
	case ChangeSetMembership:
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(c.Membership.Encode()) })
	default:
		builder.SetError(fmt.Errorf("change kind %d is unknown", c.Kind))
	}
}

// ParseChangeSet is the inverse of ChangeSet.Encode.
func ParseChangeSet(data []byte) (ChangeSet, error) {
	return parseChangeSet(data, math.MaxInt, math.MaxInt, math.MaxInt)
}

// ParseProposal is LatestRules.ParseProposal.
func ParseProposal(data []byte) (ChangeSet, error) { return LatestRules.ParseProposal(data) }

// ParseProposal is ParseChangeSet, and fails as soon as the changes exceed
// MaxProposalItemCount or MaxProposalKeyCount or, from Rules3 on, hold thousands of members.
// It also fails if v lacks a kind of change or of key.
func (v RulesVersion) ParseProposal(data []byte) (ChangeSet, error) {
	maxMemberCount := maxProposalMemberCount
	if v < Rules3 {
		maxMemberCount = math.MaxInt
	}
	changes, err := parseChangeSet(data, MaxProposalItemCount, MaxProposalKeyCount, maxMemberCount)
	if err == nil {
		err = v.CheckChangeKinds(changes)
	}
	if err != nil {
		return nil, err
	}
	return changes, nil
}

// CheckChangeKinds fails if one of changes needs a later version than v.
func (v RulesVersion) CheckChangeKinds(changes ChangeSet) error {
	for i := range changes {
		if required := changes[i].getRequiredRules(); v < required {
			return fmt.Errorf("change %d (%s) needs rules version %d, and the council uses version %d", i+1, changes[i].Kind, required, v)
		}
	}
	return nil
}

func parseChangeSet(data []byte, maxItemCount, maxKeyCount, maxMemberCount int) (changes ChangeSet, err error) {
	if len(data) > 0 && data[0] != changeSetVersion {
		return nil, fmt.Errorf("change set version %d is not supported, expected %d", data[0], changeSetVersion)
	}
	itemCount, keyCount, memberCount := 0, 0, 0
	err = codec.Parse("change set", data, func(input *cryptobyte.String) bool {
		ok := input.Skip(1)
		for ok && !input.Empty() && itemCount <= maxItemCount && keyCount <= maxKeyCount && memberCount <= maxMemberCount {
			changes = append(changes, Change{})
			change := &changes[len(changes)-1]
			ok = change.read(input)
			itemCount, keyCount = itemCount+1+len(change.Roles)+len(change.Grants)+len(change.Sites), keyCount+len(change.Keys)
			if change.Membership != nil {
				memberCount += len(change.Membership.Members())
			}
		}
		return ok
	})
	switch {
	case itemCount > maxItemCount:
		return nil, fmt.Errorf("change set has more than %d changes and roles; split it at change %d", maxItemCount, len(changes))
	case keyCount > maxKeyCount:
		return nil, fmt.Errorf("change set has more than %d keys; split it at change %d", maxKeyCount, len(changes))
	case memberCount > maxMemberCount:
		return nil, fmt.Errorf("change set has memberships of more than %d members in all, and can hold only one membership", maxMemberCount)
	case err != nil:
		return nil, err
	}
	return changes, nil
}

func (c *Change) read(input *cryptobyte.String) bool {
	if !codec.ReadByte(input, &c.Kind) {
		return false
	}
	if tag := c.Kind; tag == previousTag || tag == previousTermsTag {
		c.Previous = new(Previous)
		if !c.Previous.read(input, tag) || !codec.ReadByte(input, &c.Kind) || !c.Kind.allowsPrevious() || c.Kind.getPreviousTag() != tag {
			return false
		}
	}
	if c.Kind.hasName() && !codec.ReadString8(input, &c.Name) {
		return false
	}
	var contents cryptobyte.String
	switch c.Kind {
	case ChangeSetPolicy:
		ok := input.ReadUint24LengthPrefixed(&contents)
		c.Policy = string(contents)
		return ok
	case ChangePutPrincipal:
		return codec.ReadList(input, &c.Roles, MaxRoleCount, readName) && c.Attributes.Read(input) && c.readKeys(input)
	case ChangeAddKeys, ChangeRevoke, ChangeSuspend, ChangeResume:
		return c.readKeys(input)
	case ChangePutResource:
		return c.Attributes.Read(input)
	case ChangeDeleteResource, ChangeIgnoreProblems:
		return true
	case ChangeOverrideInherited:
		return codec.ReadString8(input, &c.Attribute)
	case ChangeSetThreshold, ChangeSetSnapshotPeriod, ChangeSetRules, ChangeSetRetention, ChangeSetHelpdeskThreshold, ChangeSetEnrollmentDelay:
		return input.ReadUint32(&c.Value)
	case ChangePlaceHold, ChangeReleaseHold:
		return codec.ReadString8(input, &c.LegalHold)
	case ChangeSetLeaderOrder:
		return codec.ReadList(input, &c.Sites, MaxMemberCount, readName)
	case ChangeSetPeriod:
		return c.Period.read(input)
	case ChangeSetGrants:
		return codec.ReadList(input, &c.Grants, MaxGrantCount, (*RoleGrant).read)
	case ChangeSetKeyPeriod:
		return c.readKeys(input) && c.Period.read(input)
	case ChangeSetKeyClass:
		return c.readKeys(input) && codec.ReadByte(input, &c.KeyClass) && isEnumKnown(keyClassNames, c.KeyClass) &&
			codec.ReadBool(input, &c.IsAttested) && codec.ReadBytes16(input, &c.Attestation)
	case ChangeSetReviewStart:
		return c.readKeys(input) && codec.ReadInt64(input, &c.Period.StartsAt)
	case ChangeSetMembership:
		if !input.ReadUint24LengthPrefixed(&contents) {
			return false
		}
		var err error
		c.Membership, err = ParseMembership(contents)
		return err == nil
	}
	return false
}

func (c *Change) readKeys(input *cryptobyte.String) bool {
	return codec.ReadList(input, &c.Keys, MaxKeyCount, (*PrincipalKey).Read)
}

// getRequiredRules returns Rules5 or Rules6 if the releases before that version could not parse c, and otherwise 0.
func (c *Change) getRequiredRules() RulesVersion {
	switch {
	case c.Kind > ChangeSetEnrollmentDelay || c.Kind == ChangeSetKeyPeriod && c.Previous != nil:
		return Rules6
	case c.Kind > ChangeSetLeaderOrder || slices.ContainsFunc(c.Keys, PrincipalKey.NeedsAssertion):
		return Rules5
	}
	return 0
}

func writeName(name *string, builder *cryptobyte.Builder) { codec.AddString8(builder, *name) }

// HashPart returns the value by which Request.Parts cites an uploaded payload.
func HashPart(payload []byte) Hash { return sha256.Sum256(payload) }

// NewGovernanceRequests returns the requests that propose changes, without ID,
// Principal and signature. The last is the RequestGovernance. Those before it
// are uploads, which the same principal must have accepted first, in any order.
func NewGovernanceRequests(changes ChangeSet, justification string) ([]*Request, error) {
	encoded, err := changes.Encode()
	if err != nil {
		return nil, err
	}
	if len(encoded) > MaxChangeSetSize {
		return nil, fmt.Errorf("change set has %d bytes, the limit is %d; split it", len(encoded), MaxChangeSetSize)
	}
	if _, err := ParseProposal(encoded); err != nil {
		return nil, err
	}
	proposal := &Request{Kind: RequestGovernance, Justification: justification}
	if len(encoded) <= PartSize {
		proposal.Payload = encoded
		return []*Request{proposal}, nil
	}
	var requests []*Request
	for part := range slices.Chunk(encoded, PartSize) {
		requests = append(requests, &Request{Kind: RequestUpload, Payload: part})
		proposal.Parts = append(proposal.Parts, HashPart(part))
	}
	return append(requests, proposal), nil
}
