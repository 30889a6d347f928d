package scenario

import (
	"fmt"
	"net"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// Role is what one machine does. It has members, a share of the load, or an auditor.
type Role struct {
	MemberIDs []certificate.MemberID
	// Share also has the sites of the other kinds of machine.
	Share   lab.LoadShare
	Auditor *auditor.Assignment
}

// maxSiteShardCount bounds the shards of one site, since each downloads up to 2 million entries before its own.
const maxSiteShardCount = 4

// AssignRoles returns the role of each machine. The first ones are the members' hosts, in the order of the member IDs.
// The next ones offer the load, in one block of consecutive machines for each site. If they are fewer than the sites, each has several.
// The last auditorCount machines audit, also in a block for each site.
func AssignRoles(members []certificate.Member, machineCount, auditorCount int) ([]Role, error) {
	var hosts, sites []string
	var roles []Role
	for _, member := range members {
		host, _, err := net.SplitHostPort(member.PeerAddress)
		if err != nil {
			return nil, fmt.Errorf("the address of member %d: %w", member.ID, err)
		}
		if !slices.Contains(hosts, host) {
			hosts, roles = append(hosts, host), append(roles, Role{})
		}
		if !slices.Contains(sites, member.Site) {
			sites = append(sites, member.Site)
		}
		role := &roles[slices.Index(hosts, host)]
		role.MemberIDs = append(role.MemberIDs, member.ID)
		if !slices.Contains(role.Share.Sites, member.Site) {
			role.Share.Sites = append(role.Share.Sites, member.Site)
		}
	}
	loadMachineCount := machineCount - len(hosts) - auditorCount
	if loadMachineCount < 1 {
		return nil, fmt.Errorf("the run has %d machines, expected the council's %d hosts, %d for auditors and at least one for the load", machineCount, len(hosts), auditorCount)
	}
	return append(appendLoadRoles(roles, sites, loadMachineCount), listAuditorRoles(sites, auditorCount)...), nil
}

// listAuditorRoles gives the first auditor of each site a mirror, and the next ones a shard each.
func listAuditorRoles(sites []string, auditorCount int) (roles []Role) {
	shardCount := 0
	for siteIndex, site := range sites {
		for index := range (auditorCount + len(sites) - 1 - siteIndex) / len(sites) {
			assignment := &auditor.Assignment{Site: site, HasMirror: index == 0}
			if index > 0 && index <= maxSiteShardCount {
				shardCount++
				assignment.ShardNumber = shardCount
			}
			roles = append(roles, Role{Share: lab.LoadShare{Sites: []string{site}}, Auditor: assignment})
		}
	}
	for _, role := range roles {
		role.Auditor.ShardCount = shardCount
	}
	return roles
}

func appendLoadRoles(roles []Role, sites []string, loadMachineCount int) []Role {
	siteFraction := 1 / float64(len(sites))
	if loadMachineCount < len(sites) {
		for _, group := range provision.SpreadMembers(len(sites), loadMachineCount) {
			fraction := siteFraction * float64(group.MemberCount)
			roles = append(roles, Role{Share: lab.LoadShare{MachineIndex: len(roles), Sites: sites[:group.MemberCount], Fraction: fraction, AttackFraction: fraction}})
			sites = sites[group.MemberCount:]
		}
		return roles
	}
	for siteIndex, block := range provision.SpreadMembers(loadMachineCount, len(sites)) {
		for index := range block.MemberCount {
			share := lab.LoadShare{MachineIndex: len(roles), Sites: []string{sites[siteIndex]}, Fraction: siteFraction / float64(block.MemberCount)}
			if index == 0 {
				share.AttackFraction = siteFraction
			}
			roles = append(roles, Role{Share: share})
		}
	}
	return roles
}
