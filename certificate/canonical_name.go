package certificate

import (
	"fmt"
	"strings"
)

// invisibleCharacters is sorted. Rules2 fixes it, so it does not come from package
// unicode, whose tables change with Go. It holds the format characters, the
// default-ignorable code points, every space but U+0020, and the blank symbols
// U+2800, U+FFFC and U+1D159.
var invisibleCharacters = []struct{ first, last rune }{
	{0x00a0, 0x00a0}, {0x00ad, 0x00ad}, {0x034f, 0x034f}, {0x0600, 0x0605}, {0x061c, 0x061c}, {0x06dd, 0x06dd},
	{0x070f, 0x070f}, {0x0890, 0x0891}, {0x08e2, 0x08e2}, {0x115f, 0x1160}, {0x1680, 0x1680}, {0x17b4, 0x17b5},
	{0x180b, 0x180f}, {0x2000, 0x200f}, {0x2028, 0x202f}, {0x205f, 0x206f}, {0x2800, 0x2800}, {0x3000, 0x3000},
	{0x3164, 0x3164}, {0xfe00, 0xfe0f}, {0xfeff, 0xfeff}, {0xffa0, 0xffa0}, {0xfff0, 0xfffc}, {0x110bd, 0x110bd},
	{0x110cd, 0x110cd}, {0x13430, 0x1343f}, {0x1bca0, 0x1bca3}, {0x1d159, 0x1d159}, {0x1d173, 0x1d17a}, {0xe0000, 0xe0fff},
}

func isInvisible(character rune) bool {
	for _, span := range invisibleCharacters {
		if character <= span.last {
			return character >= span.first
		}
	}
	return false
}

// ValidateCanonicalAction refuses an action that Rules2 does not order, because
// it could be mistaken for another.
func ValidateCanonicalAction(name string) error { return validateSegments("action", name, ".") }

// ValidateCanonicalResource is ValidateCanonicalAction for a resource.
func ValidateCanonicalResource(name string) error { return validateSegments("resource", name, "/") }

// ValidateCanonicalName is ValidateCanonicalAction for a principal or a role,
// which is a single segment.
func ValidateCanonicalName(subject, name string) error { return validateSegments(subject, name, "/") }

func validateSegments(subject, name, separator string) error {
	for _, character := range name {
		if isInvisible(character) {
			return fmt.Errorf("%s %+q has the invisible character %U", subject, name, character)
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
