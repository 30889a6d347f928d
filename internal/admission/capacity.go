package admission

import (
	"maps"
	"time"
)

// A member has spare capacity unless the council is busy or, within congestionMemory, it has refused a submission for overload or
// has had one wait for congestedLatency. Clients then send it copies of the requests that other members may withhold.
// They do so only for older requests, so a council whose latency rises stops inviting copies before they start.
const (
	congestedLatency = 500 * time.Millisecond
	congestionMemory = SweepInterval + congestedLatency
	// The waits and refusals of up to maxColluderCount principals count only for their own streams.
	maxColluderCount = 10
	// A gap of minStallDuration between commits is a stall, unless a late submission was committed within
	// minStallInterval: a council that is short of CPU has such gaps all the time.
	minStallDuration = congestedLatency / 2
	minStallInterval = 5 * time.Second
	// The waits of a stall count for minDrainMemory, plus drainMemoryFactor times the time that its backlog has taken to drain.
	minDrainMemory    = 100 * time.Millisecond
	drainMemoryFactor = 2
)

// congestion holds the last times at which a submission was found late, and refused for overload.
type congestion struct{ lateAt, shedAt time.Time }

// isRecent reports whether c still counts. resumedAt is the end of the last stall.
func (c congestion) isRecent(resumedAt, now time.Time) bool {
	drainTime := max(c.lateAt.Sub(resumedAt), 0)
	isDrained := drainTime < congestionMemory && now.Sub(resumedAt)-drainTime >= minDrainMemory+drainMemoryFactor*drainTime
	return now.Sub(c.shedAt) < congestionMemory || now.Sub(c.lateAt) < congestionMemory && !isDrained
}

// load is the part of a Table that answers queries for spare capacity.
type load struct {
	// congestions is indexed by principal.
	congestions map[string]congestion
	// resumedAt is the end of the last stall, and lateCommitAt the time of the last commit of a late submission.
	resumedAt, lateCommitAt time.Time
	committedAt             time.Time
	// forgottenAt is the time of the last forgetCongestions.
	forgottenAt time.Time
}

func (l *load) recordCommit(now time.Time) {
	if now.Sub(l.committedAt) >= minStallDuration && now.Sub(l.lateCommitAt) >= minStallInterval {
		l.resumedAt = now
	}
	l.committedAt = now
}

// GetCommitTime returns the time of the last Resolve.
func (l *load) GetCommitTime() time.Time { return l.committedAt }

// MarkShed takes a refusal for overload, whose principal may be unverified.
func (c *Call) MarkShed(now time.Time) { c.congestion.shedAt = now }

func (l *load) markPrincipalShed(principal string, now time.Time) {
	l.congestions[principal] = congestion{lateAt: l.congestions[principal].lateAt, shedAt: now}
}

func (l *load) markPrincipalLate(principal string, now time.Time) {
	l.congestions[principal] = congestion{lateAt: now, shedAt: l.congestions[principal].shedAt}
}

// forgetCongestions removes all that no longer count. A removal of only some would depend on the order of the map.
func (l *load) forgetCongestions(now time.Time) {
	l.forgottenAt = now
	maps.DeleteFunc(l.congestions, func(_ string, found congestion) bool { return !found.isRecent(l.resumedAt, now) })
}

// IsCongested reports a recent congestion of call, of its principal, or of more than
// maxColluderCount principals. A call without a submission may be that of any principal.
func (l *load) IsCongested(call *Call, now time.Time) bool {
	if now.Sub(l.forgottenAt) >= minDrainMemory { // so that few queries scan obsolete congestions
		l.forgetCongestions(now)
	}
	recentCount := 0
	for principal, found := range l.congestions {
		if !found.isRecent(l.resumedAt, now) {
			continue
		}
		recentCount++
		if recentCount > maxColluderCount || call.principal == principal || call.principal == "" {
			return true
		}
	}
	return call.congestion.isRecent(l.resumedAt, now)
}
