package codec

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestByteOrderMarkSelectsTheEncoding(t *testing.T) {
	for name, test := range map[string]struct{ input, expected string }{
		"empty":                {"", ""},
		"shorter than a mark":  {"a", "a"},
		"UTF-8":                {"é\r\n", "é\r\n"},
		"UTF-8 with a mark":    {"\xef\xbb\xbfé\r\n", "é\r\n"},
		"UTF-16 little-endian": {"\xff\xfe\xe9\x00\n\x00", "é\n"},
		"UTF-16 big-endian":    {"\xfe\xff\x00\xe9\x00\n", "é\n"},
		"invalid UTF-8":        {"\xe9 stays", "\xe9 stays"},
	} {
		path := filepath.Join(t.TempDir(), "input")
		if err := os.WriteFile(path, []byte(test.input), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := ReadTextFile(path); err != nil || string(text) != test.expected {
			t.Errorf("%s: ReadTextFile returned %q, %v, expected %q", name, text, err, test.expected)
		}
		if text, err := io.ReadAll(NewTextReader(strings.NewReader(test.input))); err != nil || string(text) != test.expected {
			t.Errorf("%s: NewTextReader returned %q, %v, expected %q", name, text, err, test.expected)
		}
	}
}

func TestMissingFileMatchesErrNotExist(t *testing.T) {
	if _, err := ReadTextFile(filepath.Join(t.TempDir(), "missing")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("ReadTextFile returned %v, expected fs.ErrNotExist", err)
	}
}
