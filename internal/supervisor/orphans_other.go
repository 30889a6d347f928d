//go:build !linux

package supervisor

// orphanTracker cannot find the descendants of a command on this system.
type orphanTracker struct{}

func newOrphanTracker() *orphanTracker { return nil }

func (*orphanTracker) startReaping(int) {}

func (*orphanTracker) waitForOrphans() []int { return nil }

func (*orphanTracker) stopTracking() {}
