package faults

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// The named targets.
const (
	TargetLeader     = "leader"
	TargetLeaderSite = "leader_site"
	TargetAll        = "all"
	sitePrefix       = "site:"
)

// Target is a name or a list of member IDs.
type Target struct {
	Name string
	IDs  []int
}

// IsZero reports whether the target is absent.
func (t Target) IsZero() bool { return t.Name == "" && len(t.IDs) == 0 }

// DependsOnLeader reports whether the target can be resolved only at run time.
func (t Target) DependsOnLeader() bool { return t.Name == TargetLeader || t.Name == TargetLeaderSite }

// MarshalJSON implements json.Marshaler.
func (t Target) MarshalJSON() ([]byte, error) {
	if t.Name != "" {
		return json.Marshal(t.Name)
	}
	return json.Marshal(t.IDs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Target) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &t.Name) == nil {
		if t.DependsOnLeader() || t.Name == TargetAll || strings.HasPrefix(t.Name, sitePrefix) {
			return nil
		}
	} else if json.Unmarshal(data, &t.IDs) == nil {
		return nil
	}
	return fmt.Errorf(`target %s is not "leader", "leader_site", "all", "site:NAME" or a list of member IDs`, data)
}

// Resolve returns the sorted IDs of the members that the fault hits.
// leaderOrder lists every member: the current leader and then its successors.
func (f *Fault) Resolve(leaderOrder []certificate.Member) ([]certificate.MemberID, error) {
	if f.Site != "" && len(selectSite(leaderOrder, f.Site)) == 0 {
		return nil, fmt.Errorf("%s: no member is at site %q", f.Kind, f.Site)
	}
	if _, err := f.ResolvePeers(leaderOrder); err != nil {
		return nil, err
	}
	var members []certificate.Member
	switch name := f.Target.Name; name {
	case TargetAll:
		members = leaderOrder
	case TargetLeader:
		if f.Count > len(leaderOrder) {
			return nil, fmt.Errorf("%s: count is %d, but the council has %d members", f.Kind, f.Count, len(leaderOrder))
		}
		members = leaderOrder[:f.Count]
	case TargetLeaderSite:
		members = selectSite(leaderOrder, leaderOrder[0].Site)
	case "":
		for _, id := range f.Target.IDs {
			index := slices.IndexFunc(leaderOrder, func(member certificate.Member) bool { return int(member.ID) == id })
			if index < 0 {
				return nil, fmt.Errorf("%s: the council has no member %d", f.Kind, id)
			}
			members = append(members, leaderOrder[index])
		}
	default:
		if members = selectSite(leaderOrder, strings.TrimPrefix(name, sitePrefix)); len(members) == 0 {
			return nil, fmt.Errorf("%s: no member matches target %q", f.Kind, name)
		}
	}
	ids := make([]certificate.MemberID, len(members))
	for i, member := range members {
		ids[i] = member.ID
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// ResolvePeers returns the sorted IDs of the members in Peers.
func (f *Fault) ResolvePeers(members []certificate.Member) ([]certificate.MemberID, error) {
	if f.Peers.IsZero() {
		return nil, nil
	}
	return (&Fault{Kind: f.Kind, Target: f.Peers}).Resolve(members)
}

func selectSite(members []certificate.Member, site string) []certificate.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member certificate.Member) bool { return member.Site != site })
}
