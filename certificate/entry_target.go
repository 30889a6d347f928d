package certificate

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"
)

// TargetKey returns the key of the request that the entry's request cites,
// without allocating. ok is false if it cites none.
func (s *EntrySummary) TargetKey() (key RequestKey, ok bool) {
	var id RequestID
	var principal cryptobyte.String
	if request, ok := s.skipToTarget(); !ok || !request.ReadUint8LengthPrefixed(&principal) || !request.CopyBytes(id[:]) {
		return key, false
	}
	return NewRequestKey([]byte(principal), id), true
}

// PeekCitation is Request.ReadCitation for a certified entry whose request HasCitation. It does not allocate.
func (s *EntrySummary) PeekCitation() (citation Citation, ok bool) {
	var principal, encoded cryptobyte.String
	request, ok := s.skipToTarget()
	ok = ok && s.RequestKind.IsUse() && !s.IsFleet() && request.ReadUint8LengthPrefixed(&principal) &&
		request.Skip(len(RequestID{})+len(Hash{})) && request.ReadUint16LengthPrefixed(&encoded) &&
		bytes.HasPrefix(encoded, []byte(citationMagic)) && encoded.Skip(len(citationMagic)+1)
	ok = ok && citation.read(&encoded)
	return citation, ok
}

func (s *EntrySummary) skipToTarget() (request cryptobyte.String, ok bool) {
	var justification cryptobyte.String
	request = s.Request
	ok = s.RequestKind.HasTarget() && request.Skip(1+1+len(s.ID)+1+len(s.Principal)+4+1) && request.ReadUint16LengthPrefixed(&justification)
	return request, ok
}
