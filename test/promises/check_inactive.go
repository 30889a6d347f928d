package main

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// indexRange is a half-open range of log indexes.
type indexRange struct{ start, end uint64 }

// recordSuspension takes a suspension or a resumption at the current entry, before it changes isSuspended.
func (m *model) recordSuspension(change certificate.Change) {
	suspensions := m.suspensions[change.Name]
	switch isSuspended := m.isSuspended[change.Name]; {
	case !isSuspended && change.Kind == certificate.ChangeSuspend:
		m.suspensions[change.Name] = append(suspensions, indexRange{m.index, math.MaxUint64})
	case isSuspended && change.Kind == certificate.ChangeResume:
		suspensions[len(suspensions)-1].end = m.index
	}
}

// findIndexByTime returns the index of the first entry whose time is at least at, or the size of the log.
func (c *checker) findIndexByTime(at certificate.Timestamp) uint64 {
	index, _ := slices.BinarySearchFunc(c.entries, at, func(entry *certificate.Entry, at certificate.Timestamp) int { return cmp.Compare(entry.Time, at) })
	return uint64(index)
}

// mayBeInactive reports whether a state that is up to staleness old could have shown the principal of o as suspended or outside
// its period at some time during o. The load sets a principal's period only once.
func (c *checker) mayBeInactive(o *observation, times timeline, staleness time.Duration) bool {
	knownAt, latestBlockTime := o.SentAt.Add(-staleness), o.EndedAt.Add(maxBlockSkew)
	period, offset := c.model.periods[o.key.principal], c.model.maxTimeOffset
	if period.StartsAt != 0 && !times.wasReached(c.findIndexByTime(period.StartsAt.Add(offset)), knownAt) ||
		period.ExpiresAt != 0 && latestBlockTime.Add(offset) >= period.ExpiresAt {
		return true
	}
	return slices.ContainsFunc(c.model.suspensions[o.key.principal], func(suspension indexRange) bool {
		return c.entries[suspension.start].Time <= latestBlockTime && !times.wasReached(suspension.end, knownAt)
	})
}

// isCertainlyExpired reports whether every member must have known of the expiry of the principal of o when o began.
// The client too may have its conflict from a single member.
func (c *checker) isCertainlyExpired(o *observation, times timeline) bool {
	expiresAt := c.model.periods[o.key.principal].ExpiresAt
	return expiresAt != 0 && times.wasReached(c.findIndexByTime(expiresAt), o.SentAt.Add(-maxStaleness))
}
