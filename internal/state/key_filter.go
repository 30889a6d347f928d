package state

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
)

// KeyFilter remembers most of the latest keys. It only saves work, so a wrong answer is harmless. It is safe for concurrent use.
type KeyFilter [4 * MaxBlockCost]atomic.Uint64

// Add reports whether key is new.
func (f *KeyFilter) Add(key certificate.RequestKey) bool {
	prefix := binary.BigEndian.Uint64(key[:])
	return f[prefix%uint64(len(f))].Swap(prefix) != prefix
}
