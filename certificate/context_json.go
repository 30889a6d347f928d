package certificate

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// ParseContextJSON parses a JSON object. Numbers must be 64-bit integers, keys
// must be unique, and null is not a value.
func ParseContextJSON(data []byte) (Context, error) { return parseContextJSON(data, MaxRequestSize) }

func parseContextJSON(data []byte, maxSize int) (Context, error) {
	var values map[string]any
	if err := codec.DecodeJSON(data, &values); err != nil {
		return Context{}, fmt.Errorf("context is not a JSON object: %w", err)
	}
	return newContext(values, maxSize)
}

// MarshalJSON implements json.Marshaler.
func (c Context) MarshalJSON() ([]byte, error) { return c.AppendJSON(nil), nil }

// AppendJSON appends what json.Marshal gives for c.Map(), without building the map.
func (c Context) AppendJSON(out []byte) []byte {
	out = append(out, '{')
	for encoded := c.encoded; encoded != ""; {
		name, tag, contents, rest, _ := cutField(encoded)
		out = appendJSONValue(append(appendJSONValue(out, tagString, name), ':'), tag, contents)
		if encoded = rest; rest != "" {
			out = append(out, ',')
		}
	}
	return append(out, '}')
}

func appendJSONValue(out []byte, tag byte, contents string) []byte {
	switch {
	case tag == tagFalse || tag == tagTrue:
		return strconv.AppendBool(out, tag == tagTrue)
	case tag == tagInteger:
		return strconv.AppendInt(out, int64(bigEndian.Uint64([]byte(contents))), 10)
	case tag == tagString && !needsJSONEscape(contents):
		return append(append(append(out, '"'), contents...), '"')
	}
	text, _ := json.Marshal(decodeValue(tag, contents)) // every value type has a JSON form
	return append(out, text...)
}

func needsJSONEscape(text string) bool {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' || character == '<' || character == '>' || character == '&' {
			return true
		}
	}
	return false
}

// UnmarshalJSON implements json.Unmarshaler with ParseContextJSON.
func (c *Context) UnmarshalJSON(data []byte) (err error) {
	*c, err = parseContextJSON(data, math.MaxUint16) // attributes that were uploaded in parts can exceed a request
	return err
}
