package client

import "time"

// A primary that forwards most requests but not all wins every race, and its other
// answers look healthy. It is detected by a run of calls that needed a hedge
// although it answered later ones. A censoring leader looks the same until it is
// replaced, so each eviction doubles the run that the next one takes.
const (
	minCensoredCount = 3
	minCensoredRun   = 300 * time.Millisecond
	// maxCensoredGap is the longest time between two calls of one run.
	maxCensoredGap = 10 * time.Second
)

// censoredRun counts the calls that one primary seems to have dropped.
type censoredRun struct {
	primary         *stream
	count           int
	firstAt, lastAt time.Time
	evictionCount   int
}

// recordOvertaken takes a successful call that was overtaken before its first
// hedge, and reports whether the primary should be replaced.
func (r *routerState) recordOvertaken(now time.Time) bool {
	run := &r.censored
	// An overloaded council serves a principal with a backlog after the others.
	if r.isOverloaded(now) {
		return false
	}
	if now.Sub(run.lastAt) > 2*maxSuspicionTime {
		run.evictionCount = 0
	}
	if run.primary != r.primary || now.Sub(run.lastAt) > maxCensoredGap {
		run.primary, run.count, run.firstAt = r.primary, 0, now
	}
	run.count, run.lastAt = run.count+1, now
	if run.count < minCensoredCount || now.Sub(run.firstAt) < min(minCensoredRun<<min(run.evictionCount, 16), maxSuspicionTime) {
		return false
	}
	run.evictionCount++
	return true
}
