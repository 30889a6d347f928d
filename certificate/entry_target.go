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
	if !s.RequestKind.HasTarget() {
		return nil, false
	}
	_, request, ok = s.cutJustification()
	return request, ok
}

// cutJustification also returns the rest of the entry's request.
func (s *EntrySummary) cutJustification() (justification, rest cryptobyte.String, ok bool) {
	rest = s.Request
	ok = rest.Skip(1+1+len(s.ID)+1+len(s.Principal)+4+1) && rest.ReadUint16LengthPrefixed(&justification)
	return justification, rest, ok
}
