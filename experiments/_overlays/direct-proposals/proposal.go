package routing

// IsWorthRelaying makes the leader send every proposal to each member itself.
func IsWorthRelaying(int, bool) bool { return false }
