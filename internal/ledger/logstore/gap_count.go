package logstore

// CountDamagedSegments returns the number of gaps that are damaged segments.
func (s *Store) CountDamagedSegments() (count int) {
	for _, gap := range s.Gaps() {
		if gap.IsDamaged {
			count++
		}
	}
	return count
}

// SetArchiveReachable records whether the archive serves reads. The default is true.
func (s *Store) SetArchiveReachable(isReachable bool) { s.isArchiveUnreachable.Store(!isReachable) }

// CountUnreachableEntries returns the number of evicted entries if the store has no reachable archive, and otherwise 0.
func (s *Store) CountUnreachableEntries() (count uint64) {
	if s.Archive() != nil && !s.isArchiveUnreachable.Load() {
		return 0
	}
	for _, segment := range s.ListSealed() {
		if segment.IsEvicted {
			count += segment.End.LogSize - segment.Start.LogSize
		}
	}
	return count
}

// CountUnavailableEntries returns the number of missing and unreachable entries. A whole log has none.
func (s *Store) CountUnavailableEntries() uint64 {
	return s.CountMissingEntries() + s.CountUnreachableEntries()
}
