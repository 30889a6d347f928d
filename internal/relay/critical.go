package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A bundle arrives about 1.5 ms after its first votes could have. That matters only for the critical
// sites, whose votes complete a quorum. So a member that takes bundles asks those for direct copies too.
// journal/vote-routing.md has the measurements behind these values.
const (
	// A bundle is critical if it arrives between criticalLead before its QC is formed and criticalLag after.
	criticalLead = time.Millisecond / 2
	criticalLag  = 3 * time.Millisecond
	// A site is critical if that holds for minCriticalShare of about the last shareWindow QCs,
	// and for fewer than maxCriticalCount sites more often.
	minCriticalShare = 0.25
	shareWindow      = 32
	maxCriticalCount = 2
)

// arrivals times the bundles of one kind of vote.
type arrivals struct {
	// qcHeight and qcAt describe the last QC.
	qcHeight uint64
	qcAt     time.Duration
	sites    []siteArrivals
}

type siteArrivals struct {
	site string
	// height and arrivedAt describe the last bundle, and criticalHeight the last critical one.
	height, criticalHeight uint64
	arrivedAt              time.Duration
	criticalShare          float64
}

func (a *arrivals) findSite(site string) int {
	return slices.IndexFunc(a.sites, func(held siteArrivals) bool { return held.site == site })
}

func (a *arrivals) observeBundle(now time.Duration, site string, height uint64) {
	index := a.findSite(site)
	if index < 0 {
		index, a.sites = len(a.sites), append(a.sites, siteArrivals{site: site})
	}
	a.sites[index].height, a.sites[index].arrivedAt = height, now
	a.countIfCritical(&a.sites[index])
}

func (a *arrivals) observeQC(now time.Duration, height uint64) {
	a.qcHeight, a.qcAt = height, now
	for i := range a.sites {
		a.sites[i].criticalShare -= a.sites[i].criticalShare / shareWindow
		a.countIfCritical(&a.sites[i])
	}
}

func (a *arrivals) countIfCritical(last *siteArrivals) {
	lag := last.arrivedAt - a.qcAt
	if last.height == a.qcHeight && last.height != last.criticalHeight && lag >= -criticalLead && lag <= criticalLag {
		last.criticalHeight, last.criticalShare = last.height, last.criticalShare+1.0/shareWindow
	}
}

func (a *arrivals) isCritical(site string) bool {
	index, rank := a.findSite(site), 0
	if index < 0 || a.sites[index].criticalShare < minCriticalShare {
		return false
	}
	for i := range a.sites {
		if a.sites[i].criticalShare > a.sites[index].criticalShare {
			rank++
		}
	}
	return rank < maxCriticalCount
}

func (r *Router) getArrivals(kind certificate.StatementKind) *arrivals {
	if kind == certificate.KindPrepare {
		return &r.prepareArrivals
	}
	return &r.commitArrivals
}

// ObserveBundle takes the time at which a peer's bundle arrived.
func (r *Router) ObserveBundle(now time.Duration, from certificate.MemberID, bundle *wire.Bundle) {
	if sender, isMember := r.core.Membership().Find(from); isMember {
		r.getArrivals(bundle.Kind).observeBundle(now, sender.Site, bundle.Height)
	}
}

// FillHeartbeat asks the recipient for direct copies of its votes, if its site is critical.
func (r *Router) FillHeartbeat(recipient certificate.MemberID, heartbeat *wire.Heartbeat) {
	if member, isMember := r.core.Membership().Find(recipient); isMember && r.Route().TakesBundles {
		heartbeat.NeedsPrepareVotes, heartbeat.NeedsCommitVotes = r.prepareArrivals.isCritical(member.Site), r.commitArrivals.isCritical(member.Site)
	}
}

// needsDirectCopy reports whether the sender of heartbeat has asked for any of votes.
func needsDirectCopy(heartbeat *wire.Heartbeat, votes []certificate.SignedStatement) bool {
	return slices.ContainsFunc(votes, func(vote certificate.SignedStatement) bool {
		return vote.Kind == certificate.KindPrepare && heartbeat.NeedsPrepareVotes || vote.Kind == certificate.KindCommit && heartbeat.NeedsCommitVotes
	})
}
