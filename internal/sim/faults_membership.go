package sim

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// proposeMembership submits the membership that follows the latest one, unless
// it would exceed the fault limit.
func (s *simulation) proposeMembership(members []certificate.Member) bool {
	next := must(certificate.NewMembership(uint64(len(s.memberships)), members))
	s.memberships = append(s.memberships, next)
	if !s.isWithinFaultLimit() {
		s.memberships = s.memberships[:len(s.memberships)-1]
		return false
	}
	s.submitChange(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: next}, s.nodes)
	return true
}

func (s *simulation) isMembershipChanging() bool {
	return s.getMembership() != s.memberships[len(s.memberships)-1]
}

// rotateKeys gives targets new signing keys.
func (s *simulation) rotateKeys(targets []*node) bool {
	members := slices.Clone(s.getMembership().Members())
	for i := range members {
		if !slices.ContainsFunc(targets, func(target *node) bool { return target.id == members[i].ID }) {
			continue
		}
		key := s.generateKey()
		members[i].SigningKey = certificate.PublicKeyOf(key)
		for _, holder := range filter(s.nodes, func(candidate *node) bool { return candidate.id == members[i].ID }) {
			holder.keys = append(slices.Clip(holder.keys), key)
			if holder.process != nil {
				holder.process.keyring.SetKeys(holder.keys)
			}
		}
	}
	return s.proposeMembership(members)
}

func (s *simulation) injectKeyRotation() bool {
	return !s.isMembershipChanging() && s.rotateKeys(s.chooseTargets())
}

// injectMemberChange adds, removes or replaces one member, once in a run. A new
// member starts with an empty disk, so it is impaired until it has rejoined.
func (s *simulation) injectMemberChange() bool {
	members, newID := slices.Clone(s.getMembership().Members()), certificate.MemberID(s.config.MemberCount)
	if s.isMembershipChanging() || len(members) != s.config.MemberCount || members[len(members)-1].ID == newID {
		return false
	}
	if s.drawChance(0.7) {
		removedID := choose(s, s.findLeader().id, choose(s, s.nodes...).id)
		members = slices.DeleteFunc(members, func(member certificate.Member) bool { return member.ID == removedID })
		if len(members) >= certificate.MinMemberCount && s.drawChance(0.3) {
			return s.proposeMembership(members)
		}
	}
	members = append(members, s.createMember(newID))
	added := s.findNode(newID)
	added.history.isImpaired = true
	if !s.proposeMembership(members) {
		s.nodes = s.nodes[:added.index:added.index]
		return false
	}
	added.start()
	return true
}
