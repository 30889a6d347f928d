package check

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// Outages checks that no request was both sent and certified while its client
// could reach no quorum of connected, running members.
func Outages(records []*record.Record, membership *certificate.Membership, injections []*faults.Injection, report *Report) {
	firstSent := make(map[record.Key]certificate.Timestamp, len(records))
	recordsBySite := map[string][]*record.Record{}
	for _, current := range records {
		if sent, exists := firstSent[current.Key()]; !exists || current.Scheduled < sent {
			firstSent[current.Key()] = current.Scheduled
		}
		recordsBySite[current.Site] = append(recordsBySite[current.Site], current)
	}
	for site, siteRecords := range recordsBySite {
		for _, latest := range injections {
			end, isOutage := findOutageEnd(site, membership, injections, latest)
			if !isOutage {
				continue
			}
			for _, current := range siteRecords {
				if sent := firstSent[current.Key()].Time(); sent.After(latest.Began) && sent.Before(end) {
					report.Expect(NoQuorum, !current.IsCertified() && current.Outcome != record.Accepted || !current.Completed.Time().Before(end),
						"%s was sent and certified at site %q without a quorum, %v into a %s fault",
						current.Key(), site, current.Completed.Time().Sub(latest.Began).Round(time.Millisecond), latest.Kind)
				}
			}
		}
	}
}

// findOutageEnd returns the end of the longest outage for clientSite that begins with the fault latest.
// One set of faults must last throughout, because members that take turns could still certify a request.
func findOutageEnd(clientSite string, membership *certificate.Membership, injections []*faults.Injection, latest *faults.Injection) (end time.Time, isOutage bool) {
	active := slices.DeleteFunc(slices.Clone(injections), func(other *faults.Injection) bool {
		return other.Began.After(latest.Began) || !other.Ended.After(latest.Began) || !other.StopsVotes()
	})
	slices.SortStableFunc(active, func(a, b *faults.Injection) int { return b.Ended.Compare(a.Ended) })
	for i, shortest := range active {
		// The faults up to index i last at least until shortest ends. An outage without latest began earlier.
		if lasting := active[:i+1]; !canReachQuorum(clientSite, membership, lasting) {
			return shortest.Ended, slices.Contains(lasting, latest)
		}
	}
	return time.Time{}, false
}

func canReachQuorum(clientSite string, membership *certificate.Membership, active []*faults.Injection) bool {
	// Two members are connected if they are on the same side of every partition.
	groupSizes := map[string]int{}
	for _, member := range membership.Members() {
		var sides []byte
		isUsable := true
		for _, injection := range active {
			isTarget := slices.Contains(injection.Members, member.ID)
			switch {
			case injection.Kind != faults.Partition:
				isUsable = isUsable && !isTarget
			case len(injection.Members) == len(membership.Members()):
				return false // every member is isolated
			case injection.WithClients && isTarget != slices.Contains(injection.ListSites(membership), clientSite):
				isUsable = false
			case isTarget:
				sides = append(sides, 1)
			default:
				sides = append(sides, 0)
			}
		}
		if isUsable {
			groupSizes[string(sides)]++
			if groupSizes[string(sides)] == GetQuorumSize(len(membership.Members())) {
				return true
			}
		}
	}
	return false
}
