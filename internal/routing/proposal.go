package routing

// minRelayedSize is the size in bytes from which the copies of a block cost
// more than the hop through a relay (journal/vote-routing.md).
const minRelayedSize = 1 << 10

// IsWorthRelaying reports whether a leader sends a block to other sites through their relays.
func IsWorthRelaying(blockSize int, isSingleSite bool) bool {
	return !isSingleSite && blockSize >= minRelayedSize
}
