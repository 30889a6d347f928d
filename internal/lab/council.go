// Package lab runs experiments on a council of real processes: it offers load,
// injects faults, and checks what clients saw and members stored against the
// promises. docs/lab.md is the manual. The checks of a run are:
//
//   - P1: each certificate has a valid proof and commit signatures of a quorum, for
//     exactly the request that was sent. No request, index or log size is certified
//     in two ways. The log decides no request twice, and holds none that no client sent.
//   - P2: every certified entry is at its index in the logs on disk. A retry gets the same entry.
//   - P3: the members' logs are prefixes of one another, and match every certified root.
//   - P4: no request is sent and certified while kills, pauses and partitions leave
//     its client no quorum.
//   - P5: every equivocator is convicted once, with valid evidence, and no other member is.
//   - P6: no member stops by itself, and every member votes and catches up after the last fault.
//   - single use: by the responses and by the logs, each resource of an approval is redeemed or revoked at most
//     once, before its expiry. No use of a forged or denied request is accepted, and none is denied for a use that never was.
//   - policy: the outcome of each action and its policy IDs are those of plain Cedar over the genesis state.
package lab

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// referenceSiteCount applies when each member has a host of its own.
const referenceSiteCount = 5

// InitCouncil creates a test council with the workload's principals and
// resources and, unless options has one, its policy.
func InitCouncil(options provision.Options) (council *certificate.Council, err error) {
	options.Policy = cmp.Or(options.Policy, workload.BuildPolicy()+workload.BuildUsePolicy())
	if options.Sites == nil && len(options.Hosts) == options.MemberCount {
		options.Sites = provision.SpreadMembers(options.MemberCount, referenceSiteCount)
	}
	population, err := workload.GetPopulation().ListChanges()
	if err != nil {
		return nil, err
	}
	options.Changes = slices.Concat(population, options.Changes)
	return provision.Init(options)
}

// planSites places memberCount members on the sites of profile. With another
// total than the profile's, it spreads them evenly over the first sites.
func planSites(profile *wan.Profile, memberCount int) []provision.Site {
	var sites []provision.Site
	total := 0
	for _, site := range profile.Sites {
		sites, total = append(sites, provision.Site(site)), total+site.MemberCount
	}
	if memberCount == 0 || memberCount == total {
		return sites
	}
	spread := provision.SpreadMembers(memberCount, len(sites))
	for i := range spread {
		spread[i].Name = sites[i].Name
	}
	return spread
}

// SuggestLeaderOrder returns the order that "bulwark doctor" would suggest for memberCount members on profile.
func SuggestLeaderOrder(profile *wan.Profile, memberCount int) []string {
	var memberSites []string
	indexes := map[string]int{}
	for index, site := range planSites(profile, memberCount) {
		indexes[site.Name] = index
		memberSites = append(memberSites, slices.Repeat([]string{site.Name}, site.MemberCount)...)
	}
	return doctor.ListSiteNames(doctor.RankLeaderSites(memberSites, certificate.ComputeQuorumSize(len(memberSites)), func(from, to string) time.Duration {
		return profile.Delay[indexes[from]][indexes[to]]
	}))
}

// validateSchedule finds the faults that do not fit the council before any process starts.
func validateSchedule(schedule []faults.Fault, membership *certificate.Membership) error {
	for index, fault := range schedule {
		_, err := fault.Resolve(membership.Members())
		if err == nil && fault.Principal != "" {
			_, err = workload.GetPopulation().FindPrincipal(fault.Principal)
		}
		if memberCount := len(membership.Members()); err == nil && fault.CopyCount > memberCount {
			err = fmt.Errorf("copies is %d, but the council has %d members", fault.CopyCount, memberCount)
		}
		if err != nil {
			return fmt.Errorf("fault %d: %w", index, err)
		}
	}
	return nil
}

func hasPowerLoss(schedule []faults.Fault) bool {
	for _, fault := range schedule {
		if fault.Kind == faults.PowerLoss && !fault.IsExternal() {
			return true
		}
	}
	return false
}
