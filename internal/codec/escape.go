package codec

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// EscapeText replaces control characters, invisible characters and invalid
// UTF-8 with Go escape sequences, so that text from a user or a member cannot
// forge a line or move the cursor.
func EscapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character != utf8.RuneError && isLegible(character) {
			escaped.WriteString(text[:size])
		} else {
			quoted := strconv.QuoteToASCII(text[:size])
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return escaped.String()
}

// EscapeLines is EscapeText for text of several lines. It indents all lines
// but the first, so that none of them can pass for the program's own output.
func EscapeLines(text string) string {
	lines := strings.Split(strings.TrimRight(text, "\r\n"), "\n")
	for i, line := range lines {
		lines[i] = EscapeText(strings.ReplaceAll(strings.TrimSuffix(line, "\r"), "\t", "    "))
	}
	return strings.Join(lines, "\n    ")
}

// EscapeJSON returns encoded JSON with the same value, in which the characters
// that EscapeText replaces and package json leaves alone are \u sequences.
func EscapeJSON(encoded []byte) []byte {
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if character < 0x7f || isLegible(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

func isLegible(character rune) bool { return strconv.IsPrint(character) && !IsInvisible(character) }
