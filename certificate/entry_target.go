package certificate

import (
	"golang.org/x/crypto/cryptobyte"
)

// TargetKey returns the key of the request that the entry's request cites,
// without allocating. ok is false if it cites none.
func (s *EntrySummary) TargetKey() (key RequestKey, ok bool) {
	var id RequestID
	var justification, principal cryptobyte.String
	request := cryptobyte.String(s.Request)
	if !s.RequestKind.HasTarget() || !request.Skip(1+1+len(id)+1+len(s.Principal)+4+1) ||
		!request.ReadUint16LengthPrefixed(&justification) || !request.ReadUint8LengthPrefixed(&principal) || !request.CopyBytes(id[:]) {
		return key, false
	}
	return NewRequestKey([]byte(principal), id), true
}
