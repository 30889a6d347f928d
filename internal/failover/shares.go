package failover

// shares counts the slots of a window that each principal holds.
type shares struct {
	activeCount int
	// activeCounts is indexed by principal, and has no zeros.
	activeCounts map[string]int
}

// admits lets a principal below its equal share into a second window, so that
// it does not wait for the calls of one that filled the first.
func (s *shares) admits(principal string, limit int) bool {
	return s.activeCount < limit || s.activeCount < 2*limit && s.activeCounts[principal]*(len(s.activeCounts)+1) < limit
}

func (s *shares) add(principal string) {
	if s.activeCounts == nil {
		s.activeCounts = map[string]int{}
	}
	s.activeCount++
	s.activeCounts[principal]++
}

func (s *shares) remove(principal string) {
	s.activeCount--
	s.activeCounts[principal]--
	if s.activeCounts[principal] == 0 {
		delete(s.activeCounts, principal)
	}
}
