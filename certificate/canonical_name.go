package certificate

import (
	"fmt"
	"strings"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// ValidateCanonicalAction refuses an action that Rules2 does not order, because
// it could be mistaken for another.
func ValidateCanonicalAction(name string) error { return validateSegments("action", name, ".") }

// ValidateCanonicalResource is ValidateCanonicalAction for a resource.
func ValidateCanonicalResource(name string) error { return validateSegments("resource", name, "/") }

// ValidateCanonicalName is ValidateCanonicalAction for a principal or a role,
// which is a single segment.
func ValidateCanonicalName(subject, name string) error { return validateSegments(subject, name, "/") }

func validateSegments(subject, name, separator string) error {
	if !codec.IsPrintableASCII(name) {
		for _, character := range name {
			if codec.IsInvisible(character) {
				return fmt.Errorf("%s %+q has the invisible character %U", subject, name, character)
			}
		}
	}
	for segment := range strings.SplitSeq(name, separator) {
		switch {
		case segment == "":
			return fmt.Errorf("%s %q has an empty segment: %q must not be first, last or repeated", subject, name, separator)
		case segment == "." || segment == "..":
			return fmt.Errorf("%s %q has the segment %q", subject, name, segment)
		case segment[0] == ' ' || segment[len(segment)-1] == ' ':
			return fmt.Errorf("%s %q has a space at the start or end of the segment %q", subject, name, segment)
		}
	}
	return nil
}
