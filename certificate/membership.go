package certificate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Limits on the size of a membership.
const (
	MinMemberCount = 4
	MaxMemberCount = 256
)

const (
	membershipDomain = "bulwark/membership/v1\x00"
	maxSiteLength    = 63
	maxHostLength    = 240
)

var (
	sitePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]+$`)
)

// Member is the public description of one council member.
type Member struct {
	ID   MemberID `json:"id"`
	Site string   `json:"site"`
	// SigningKey signs votes and checkpoints.
	SigningKey PublicKey `json:"signing_key"`
	// TransportKey is the TLS key that peers and clients pin.
	TransportKey PublicKey `json:"transport_key"`
	PeerAddress  string    `json:"peer_address"`
	APIAddress   string    `json:"api_address"`
}

// Validate checks the site name, the keys and the addresses.
func (m *Member) Validate() error {
	if len(m.Site) > maxSiteLength || !sitePattern.MatchString(m.Site) {
		return fmt.Errorf("member %d: site %q must match %s and have at most %d bytes", m.ID, m.Site, sitePattern, maxSiteLength)
	}
	for _, key := range []PublicKey{m.SigningKey, m.TransportKey} {
		if err := key.Validate(); err != nil {
			return fmt.Errorf("member %d: %w", m.ID, err)
		}
	}
	for _, address := range []string{m.PeerAddress, m.APIAddress} {
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || portErr != nil || port == 0 || len(portText) > 5 || len(host) > maxHostLength || !hostPattern.MatchString(host) {
			return fmt.Errorf("member %d: address %q is not host:port", m.ID, address)
		}
	}
	return nil
}

// Write adds the canonical encoding of m.
func (m *Member) Write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(m.ID))
	codec.AddString8(builder, m.Site)
	builder.AddBytes(m.SigningKey[:])
	builder.AddBytes(m.TransportKey[:])
	codec.AddString8(builder, m.PeerAddress)
	codec.AddString8(builder, m.APIAddress)
}

// Read is the inverse of Write. It does not call Validate.
func (m *Member) Read(input *cryptobyte.String) bool {
	return codec.ReadByte(input, &m.ID) && codec.ReadString8(input, &m.Site) &&
		input.CopyBytes(m.SigningKey[:]) && input.CopyBytes(m.TransportKey[:]) &&
		codec.ReadString8(input, &m.PeerAddress) && codec.ReadString8(input, &m.APIAddress)
}

// Membership is an immutable, validated set of members.
type Membership struct {
	sequence uint64
	members  []Member
	byID     [MaxMemberCount]*Member
	hash     Hash
}

// NewMembership validates members and sorts a copy of them by ID. The sequence
// is 0 at genesis and grows by 1 with each change, so no hash ever recurs.
func NewMembership(sequence uint64, members []Member) (*Membership, error) {
	if len(members) < MinMemberCount || len(members) > MaxMemberCount {
		return nil, fmt.Errorf("a council has %d to %d members, found %d", MinMemberCount, MaxMemberCount, len(members))
	}
	membership := &Membership{sequence: sequence, members: slices.Clone(members)}
	slices.SortFunc(membership.members, compareMembers)
	keyOwners := make(map[PublicKey]MemberID)
	for i := range membership.members {
		member := &membership.members[i]
		if err := member.Validate(); err != nil {
			return nil, err
		}
		if membership.byID[member.ID] != nil {
			return nil, fmt.Errorf("member ID %d appears twice", member.ID)
		}
		membership.byID[member.ID] = member
		for _, key := range []PublicKey{member.SigningKey, member.TransportKey} {
			if owner, exists := keyOwners[key]; exists {
				return nil, fmt.Errorf("member %d: key %s is already a key of member %d", member.ID, key, owner)
			}
			keyOwners[key] = member.ID
		}
	}
	membership.hash = hashWithDomain(membershipDomain, membership.Encode())
	return membership, nil
}

func compareMembers(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// ParseMembership is the inverse of Encode.
func ParseMembership(data []byte) (*Membership, error) {
	var sequence uint64
	var members []Member
	if err := codec.Parse("membership", data, func(input *cryptobyte.String) bool {
		return input.ReadUint64(&sequence) && codec.ReadList(input, &members, MaxMemberCount, (*Member).Read) &&
			slices.IsSortedFunc(members, compareMembers)
	}); err != nil {
		return nil, err
	}
	return NewMembership(sequence, members)
}

// Encode returns the canonical encoding.
func (m *Membership) Encode() []byte {
	return codec.Encode(128*len(m.members), func(builder *cryptobyte.Builder) {
		builder.AddUint64(m.sequence)
		codec.AddList(builder, m.members, (*Member).Write)
	})
}

// Hash returns the hash that block headers commit to.
func (m *Membership) Hash() Hash { return m.hash }

// Sequence returns the number of membership changes since genesis.
func (m *Membership) Sequence() uint64 { return m.sequence }

// Members returns the members in ID order. The caller must not modify them.
func (m *Membership) Members() []Member { return m.members }

// Find returns the member with the given ID.
func (m *Membership) Find(id MemberID) (*Member, bool) { return m.byID[id], m.byID[id] != nil }

// FaultLimit returns f, the number of faulty members that the council tolerates.
func (m *Membership) FaultLimit() int { return computeFaultLimit(len(m.members)) }

// QuorumSize returns the smallest size for which two quorums share more than f members.
func (m *Membership) QuorumSize() int { return ComputeQuorumSize(len(m.members)) }

// ComputeQuorumSize returns the QuorumSize of a membership of memberCount members.
func ComputeQuorumSize(memberCount int) int {
	return (memberCount+computeFaultLimit(memberCount))/2 + 1
}

func computeFaultLimit(memberCount int) int { return (memberCount - 1) / 3 }

type membershipJSON struct {
	Sequence uint64   `json:"sequence"`
	Members  []Member `json:"members"`
}

// MarshalJSON implements json.Marshaler.
func (m *Membership) MarshalJSON() ([]byte, error) {
	return json.Marshal(membershipJSON{m.sequence, m.members})
}

// UnmarshalJSON implements json.Unmarshaler and validates as NewMembership does.
func (m *Membership) UnmarshalJSON(data []byte) error {
	var fields membershipJSON
	if err := codec.DecodeJSON(data, &fields); err != nil {
		return err
	}
	membership, err := NewMembership(fields.Sequence, fields.Members)
	if err == nil {
		*m = *membership
	}
	return err
}

// ListSites returns the distinct sites of the members, sorted.
func (m *Membership) ListSites() (sites []string) {
	for _, member := range m.Members() {
		sites = append(sites, member.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// ValidateLeaderOrder checks that order names distinct elements of sites.
func ValidateLeaderOrder(order, sites []string) error {
	for i, site := range order {
		if !slices.Contains(sites, site) {
			return fmt.Errorf("leader order: site %.80q has no member; the sites are %q", site, sites)
		}
		if slices.Contains(order[:i], site) {
			return fmt.Errorf("leader order: site %q is listed twice", site)
		}
	}
	return nil
}
