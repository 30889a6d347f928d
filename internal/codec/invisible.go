package codec

// invisibleCharacters is sorted. Rules version 2 fixes it, so it does not come from package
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

// IsInvisible reports whether a reader could miss character, or take it for a plain space.
func IsInvisible(character rune) bool {
	for _, span := range invisibleCharacters {
		if character <= span.last {
			return character >= span.first
		}
	}
	return false
}

// IsPrintableASCII reports whether every byte of text is from 0x20 to 0x7e. No such character is invisible or a control character.
func IsPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}
