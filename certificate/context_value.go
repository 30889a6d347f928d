package certificate

import "strconv"

// ParseContextValue returns text as an int64 or a bool if that loses nothing, and
// else as a string, so that an identifier such as 0042 is signed as it was typed.
func ParseContextValue(text string) any {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil && strconv.FormatInt(integer, 10) == text {
		return integer
	}
	if text == "true" || text == "false" {
		return text == "true"
	}
	return text
}
