package bulwarkv1

import (
	"crypto/sha256"
	"encoding/binary"
)

// HashPrincipal returns the Delay.PrincipalHash of name.
func HashPrincipal(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}
