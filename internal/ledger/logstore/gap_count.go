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
