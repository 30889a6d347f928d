package logstore

import (
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// ErrAssigned means that a segment must stay on the local disk.
var ErrAssigned = errors.New("this member is responsible for the segment")

// Assignment says which segments the local disk must hold, by their first
// heights. Its methods are called on any goroutine, and must not call the store.
type Assignment interface {
	// IsAssigned reports that the segment must be fetched if it is evicted.
	IsAssigned(firstHeight uint64) bool
	// CanEvict is false for an assigned segment, and for one that its new holders may still lack.
	CanEvict(firstHeight uint64) bool
}

// SetAssignment sets the assignment. Without one, no segment is assigned and any can be evicted.
func (s *Store) SetAssignment(assignment Assignment) { s.assignment.Store(&assignment) }

// IsAssigned reports whether segment must be on the local disk.
func (s *Store) IsAssigned(segment segment.SegmentRange) bool {
	assignment := s.assignment.Load()
	return assignment != nil && (*assignment).IsAssigned(segment.Start.BlockCount)
}

// CanEvict reports whether the assignment lets segment leave the local disk.
func (s *Store) CanEvict(segment segment.SegmentRange) bool {
	assignment := s.assignment.Load()
	return assignment == nil || (*assignment).CanEvict(segment.Start.BlockCount)
}

// ListEvictedAssigned returns the assigned segments that are evicted, newest first, for Restore.
// It omits those that are among Gaps, and Gaps omits the others, since the archive serves them.
func (s *Store) ListEvictedAssigned() (gaps []Gap) {
	current := s.view.Load()
	for _, segment := range slices.Backward(current.sealed) {
		if segment.IsEvicted && !current.start.isExpired(segment.End) && s.IsAssigned(segment.SegmentRange) && !s.isDamaged(segment.SegmentRange) {
			gaps = append(gaps, Gap{FirstHeight: segment.Start.BlockCount, LastHeight: segment.End.BlockCount - 1, IsEvicted: true})
		}
	}
	return gaps
}
