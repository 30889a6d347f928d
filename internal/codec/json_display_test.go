package codec

import (
	"encoding/json"
	"testing"
)

func TestFormatJSONForDisplayIsUnambiguous(t *testing.T) {
	for value, expected := range map[string]string{
		"plain":    `"plain"`,
		"R&D <5":   `"R&D <5"`,
		`D:\scada`: "`D:\\scada`",
		`a","b`:    "`a\",\"b`",
		"a`,\"b":   "\"a`,\\\"b\"",
		`\u202e`:   "`\\u202e`",
		"\u202e\"": `"\u202e\""`,
		"a\nb":     `"a\nb"`,
	} {
		encoded, err := json.Marshal([]string{value})
		if actual := EscapeText(FormatJSONForDisplay(string(encoded))); err != nil || actual != "["+expected+"]" {
			t.Errorf("%q: got %s and the error %v, expected [%s]", value, actual, err, expected)
		}
	}
}
