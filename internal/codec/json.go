package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"
)

// EncodeJSON returns value as indented JSON. It panics if the type of value has no
// JSON encoding.
func EncodeJSON(value any) []byte {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encode %T as JSON: %v", value, err))
	}
	return append(data, '\n')
}

// ParseVersionedJSON is DecodeJSON for a file with a top-level "version" field, which must be
// expectedVersion.
func ParseVersionedJSON(data []byte, expectedVersion int, value any) error {
	var header struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if header.Version != expectedVersion {
		return fmt.Errorf("unsupported version %d, expected %d", header.Version, expectedVersion)
	}
	return DecodeJSON(data, value)
}

// DecodeJSON decodes data into value. It rejects unknown fields, repeated keys,
// invalid Unicode and trailing data. A number in an interface value becomes a json.Number.
func DecodeJSON(data []byte, value any) error {
	if err := checkUnicode(data); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("invalid JSON: text after the top-level value")
	}
	decoder = json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return checkUniqueKeys(decoder)
}

// escapePattern matches a surrogate pair, a lone surrogate as group 1, or the start of any other escape.
// Its literal prefix lets the search skip to the next backslash.
var escapePattern = regexp.MustCompile(`\\(?i:ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}|(ud[89a-f][0-9a-f]{2})|.)`)

// checkUnicode refuses the text that package json would silently replace by U+FFFD.
func checkUnicode(data []byte) error {
	if !utf8.Valid(data) {
		return errors.New("invalid JSON: the text is not valid UTF-8")
	}
	if !bytes.Contains(data, []byte(`\u`)) { // escapePattern takes 0.2 s for a large genesis file
		return nil
	}
	for _, match := range escapePattern.FindAllSubmatch(data, -1) {
		if match[1] != nil {
			return fmt.Errorf("invalid JSON: %s is an unpaired surrogate", match[0])
		}
	}
	return nil
}

// checkUniqueKeys reads the next value and rejects a key that an object
// repeats, of which package json would silently keep the last value. The value
// must have been decoded before, which bounds its depth.
func checkUniqueKeys(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isNested := opening.(json.Delim); !isNested {
		return err
	}
	seenKeys := map[json.Token]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			if seenKeys[key] {
				return fmt.Errorf("invalid JSON: key %.80q is given twice", key)
			}
			seenKeys[key] = true
		}
		if err := checkUniqueKeys(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
