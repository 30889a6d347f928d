package codec

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEscape(t *testing.T) {
	for text, expected := range map[string]string{
		`gate "1" à 水`:   `gate "1" à 水`,
		"a\nb\x1b[2J":    `a\nb\x1b[2J`,
		"gate\u202e1000": `gate\u202e1000`,
		"\xff":           `\xff`,
	} {
		if escaped := EscapeText(text); escaped != expected {
			t.Errorf("EscapeText(%q) is %q, expected %q", text, escaped, expected)
		}
	}
}

func TestEscapeJSON(t *testing.T) {
	const expected = `{"水":"\u007f\u009b2J\u202e\udb40\udc41\n"}` + "\n"
	if escaped := EscapeJSON([]byte("{\"水\":\"\x7f\u009b2J\u202e\U000e0041\\n\"}\n")); string(escaped) != expected {
		t.Errorf("EscapeJSON returned %s, expected %s", escaped, expected)
	}
}

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
}

func FuzzEscape(f *testing.F) {
	f.Add("gate\u202e1000\x1b[2J\xff\U000e0041")
	f.Fuzz(func(t *testing.T, text string) {
		if escaped := EscapeText(text); !isPrintable(escaped) {
			t.Fatalf("EscapeText returned %+q, which is not printable", escaped)
		}
		escaped := EscapeJSON(require.Value(json.Marshal(text)))
		var decoded string
		if err := json.Unmarshal(escaped, &decoded); err != nil || !isPrintable(string(escaped)) || decoded != string([]rune(text)) {
			t.Fatalf("EscapeJSON returned %+q, which decodes as %+q with error %v", escaped, decoded, err)
		}
	})
}

func TestEscapeLinesIndentsAllButTheFirst(t *testing.T) {
	if escaped, expected := EscapeLines("error\r\nAPPROVED\rx\n"), "error\n    APPROVED\\rx"; escaped != expected {
		t.Errorf("EscapeLines returned %q, expected %q", escaped, expected)
	}
}
