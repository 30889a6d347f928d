package codec

import (
	"encoding/json"
	"regexp"
	"strings"
)

var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// FormatJSONForDisplay returns encoded JSON with its strings as they were typed, where that is unambiguous.
// A string with a quotation mark or a backslash is put in backquotes, between which nothing is escaped.
// The result is no longer JSON, and still needs EscapeText.
func FormatJSONForDisplay(encoded string) string {
	if !strings.Contains(encoded, `\`) {
		return encoded
	}
	return jsonStringPattern.ReplaceAllStringFunc(encoded, func(literal string) string {
		var value string
		if json.Unmarshal([]byte(literal), &value) != nil {
			return literal
		}
		if strings.ContainsAny(value, `"\`) && !strings.Contains(value, "`") && EscapeText(value) == value {
			return "`" + value + "`"
		}
		var quoted strings.Builder
		encoder := json.NewEncoder(&quoted)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(value) // every string has an encoding
		return strings.TrimSuffix(quoted.String(), "\n")
	})
}
