package certificate

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// ActionSummary holds the fields of an entry that orders an action. The byte
// slices alias the entry.
type ActionSummary struct {
	EntrySummary
	Justification, Action, Resource []byte
	// Decision is the encoded decision, which Decision.Read parses.
	Decision []byte

	context []byte
}

// PeekAction is PeekEntry for bulk reads of certified actions. It validates no
// field, and reports false for every other entry, for a fleet and for an action with an Assertion or a NotBefore.
func PeekAction(data []byte, action *ActionSummary) bool {
	var err error
	action.EntrySummary, err = PeekEntry(data)
	if err != nil || action.RequestKind != RequestAction || action.IsFleet() {
		return false
	}
	const idOffset, keyAndFlagsSize, validitySize = 2, 4 + 1, 4
	action.Decision = data[entryPrefixSize+2+len(action.Request):]
	input := cryptobyte.String(action.Request)
	return input.Skip(idOffset+len(action.ID)+1+len(action.Principal)+keyAndFlagsSize) && codec.ReadBytes16(&input, &action.Justification) &&
		input.Skip(validitySize) && input.ReadUint8LengthPrefixed((*cryptobyte.String)(&action.Action)) &&
		input.ReadUint8LengthPrefixed((*cryptobyte.String)(&action.Resource)) && codec.ReadBytes16(&input, &action.context) &&
		len(input) == len(Signature{})
}

// AppendContextJSON is Context.AppendJSON for the action's context.
func (s *ActionSummary) AppendContextJSON(out []byte) []byte {
	return Context{string(s.context)}.AppendJSON(out)
}
