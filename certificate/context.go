package certificate

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// MaxContextDepth bounds the nesting of lists and records, counting the context itself.
const MaxContextDepth = 8

const (
	tagFalse = iota
	tagTrue
	tagInteger
	tagString
	tagList
	tagRecord
)

// Context is an immutable record of typed values: a request's parameters, or
// the attributes of a principal or resource. A value is a bool, an int64, a
// string, a []any or a map[string]any. The zero Context is empty, and two
// contexts are == exactly when their values are equal.
type Context struct {
	encoded string // the fields in canonical form
}

// NewContext encodes values. It also accepts int, []string, and json.Number
// and float64 values that are integers.
func NewContext(values map[string]any) (Context, error) { return newContext(values, MaxRequestSize) }

func newContext(values map[string]any, maxSize int) (Context, error) {
	encoded, err := appendFields(nil, values, 1)
	if err != nil {
		return Context{}, fmt.Errorf("context: %w", err)
	}
	if len(encoded) > maxSize {
		return Context{}, fmt.Errorf("%w: the context has %d bytes, the limit is %d", ErrRequestTooLarge, len(encoded), maxSize)
	}
	return Context{string(encoded)}, nil
}

// appendFields may overflow a length prefix, but only in a result that
// NewContext refuses as too large.
func appendFields(out []byte, values map[string]any, depth int) (_ []byte, err error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name == "" || len(name) > math.MaxUint8 || !utf8.ValidString(name) {
			return nil, fmt.Errorf("field name %.64q must be 1 to 255 bytes of UTF-8", name)
		}
		if out, err = appendValue(appendString8(out, name), values[name], depth); err != nil {
			return nil, fmt.Errorf("field %q: %w", name, err)
		}
	}
	return out, nil
}

func appendValue(out []byte, value any, depth int) ([]byte, error) {
	switch value := value.(type) {
	case bool:
		if value {
			return append(out, tagTrue), nil
		}
		return append(out, tagFalse), nil
	case int64:
		return bigEndian.AppendUint64(append(out, tagInteger), uint64(value)), nil
	case int:
		return appendValue(out, int64(value), depth)
	case float64:
		return appendValue(out, json.Number(strconv.FormatFloat(value, 'f', -1, 64)), depth)
	case json.Number:
		integer, err := value.Int64()
		if err != nil {
			return nil, fmt.Errorf("%s is not a 64-bit integer; use a smaller unit or a string", value)
		}
		return appendValue(out, integer, depth)
	case string:
		if !utf8.ValidString(value) {
			return nil, errors.New("the string is not valid UTF-8")
		}
		return append(bigEndian.AppendUint16(append(out, tagString), uint16(len(value))), value...), nil
	case []string:
		return appendNested(out, tagList, depth, func(out []byte) ([]byte, error) { return appendItems(out, value, depth+1) })
	case []any:
		return appendNested(out, tagList, depth, func(out []byte) ([]byte, error) { return appendItems(out, value, depth+1) })
	case map[string]any:
		return appendNested(out, tagRecord, depth, func(out []byte) ([]byte, error) { return appendFields(out, value, depth+1) })
	}
	return nil, fmt.Errorf("%v is not a boolean, an integer, a string, a list or a record", value)
}

func appendItems[T any](out []byte, items []T, depth int) (_ []byte, err error) {
	for _, item := range items {
		if out, err = appendValue(out, item, depth); err != nil {
			return nil, err
		}
	}
	return out, nil
}

func appendNested(out []byte, tag byte, depth int, appendContents func([]byte) ([]byte, error)) ([]byte, error) {
	if depth == MaxContextDepth {
		return nil, fmt.Errorf("nested more than %d levels deep", MaxContextDepth)
	}
	start := len(out) + 3
	out, err := appendContents(append(out, tag, 0, 0))
	if err == nil {
		bigEndian.PutUint16(out[start-2:], uint16(len(out)-start))
	}
	return out, err
}

// cutValue splits the first value from encoded, without checking its contents.
func cutValue(encoded string) (tag byte, contents, rest string, ok bool) {
	switch {
	case len(encoded) >= 1 && encoded[0] <= tagTrue:
		return encoded[0], "", encoded[1:], true
	case len(encoded) >= 9 && encoded[0] == tagInteger:
		return tagInteger, encoded[1:9], encoded[9:], true
	case len(encoded) >= 3 && encoded[0] >= tagString && encoded[0] <= tagRecord:
		if end := 3 + int(encoded[1])<<8 + int(encoded[2]); end <= len(encoded) {
			return encoded[0], encoded[3:end], encoded[end:], true
		}
	}
	return 0, "", "", false
}

// cutField splits the first field from encoded, without checking its contents.
func cutField(encoded string) (name string, tag byte, contents, rest string, ok bool) {
	if encoded == "" || len(encoded) < 1+int(encoded[0]) {
		return "", 0, "", "", false
	}
	end := 1 + int(encoded[0])
	tag, contents, rest, ok = cutValue(encoded[end:])
	return encoded[1:end], tag, contents, rest, ok
}

func areFieldsCanonical(encoded string, depth int) bool {
	for previous := ""; encoded != ""; {
		name, tag, contents, rest, ok := cutField(encoded)
		if !ok || name <= previous || !utf8.ValidString(name) || !isValueCanonical(tag, contents, depth) {
			return false
		}
		previous, encoded = name, rest
	}
	return true
}

func isValueCanonical(tag byte, contents string, depth int) bool {
	switch {
	case tag <= tagInteger:
		return true
	case tag == tagString:
		return utf8.ValidString(contents)
	case depth == MaxContextDepth:
		return false
	case tag == tagRecord:
		return areFieldsCanonical(contents, depth+1)
	}
	for contents != "" {
		itemTag, item, rest, ok := cutValue(contents)
		if !ok || !isValueCanonical(itemTag, item, depth+1) {
			return false
		}
		contents = rest
	}
	return true
}

func decodeValue(tag byte, contents string) any {
	switch tag {
	case tagFalse, tagTrue:
		return tag == tagTrue
	case tagInteger:
		return decodeInteger(contents)
	case tagString:
		return contents
	case tagRecord:
		return Context{contents}.Map()
	}
	items := []any{}
	for contents != "" {
		itemTag, item, rest, _ := cutValue(contents)
		items, contents = append(items, decodeValue(itemTag, item)), rest
	}
	return items
}

func decodeInteger(contents string) int64 { return int64(bigEndian.Uint64([]byte(contents))) }

// All iterates over the fields in the order of their names.
func (c Context) All() iter.Seq2[string, any] {
	return func(yield func(string, any) bool) {
		for encoded := c.encoded; encoded != ""; {
			name, tag, contents, rest, _ := cutField(encoded)
			if !yield(name, decodeValue(tag, contents)) {
				return
			}
			encoded = rest
		}
	}
}

// Get returns the value of one field, without decoding the others.
func (c Context) Get(fieldName string) (value any, found bool) {
	field, found := c.FindField(fieldName)
	if !found {
		return nil, false
	}
	return decodeValue(field.tag, field.contents), true
}

// ContextField is the undecoded value of a field. Each of its methods reports false for a value of another type.
type ContextField struct {
	tag      byte
	contents string
}

// FindField is Get without an allocation.
func (c Context) FindField(fieldName string) (field ContextField, found bool) {
	for encoded := c.encoded; encoded != ""; {
		name, tag, contents, rest, _ := cutField(encoded)
		if name == fieldName {
			return ContextField{tag, contents}, true
		}
		encoded = rest
	}
	return field, false
}

// AsBool returns a Boolean value.
func (f ContextField) AsBool() (value, ok bool) { return f.tag == tagTrue, f.tag <= tagTrue }

// AsInteger returns an integer value.
func (f ContextField) AsInteger() (value int64, ok bool) {
	if f.tag != tagInteger {
		return 0, false
	}
	return decodeInteger(f.contents), true
}

// AsString returns a string value.
func (f ContextField) AsString() (value string, ok bool) {
	if f.tag != tagString {
		return "", false
	}
	return f.contents, true
}

// IsFlat reports whether c has no list, no record, and no string of over maxStringSize bytes.
func (c Context) IsFlat(maxStringSize int) bool { return c.IsFlatWithin(math.MaxInt, maxStringSize) }

// IsFlatWithin is IsFlat, and also false if c has more than maxFieldCount fields.
func (c Context) IsFlatWithin(maxFieldCount, maxStringSize int) bool {
	for encoded, fieldCount := c.encoded, 1; encoded != ""; fieldCount++ {
		_, tag, contents, rest, _ := cutField(encoded)
		if fieldCount > maxFieldCount || tag > tagString || tag == tagString && len(contents) > maxStringSize {
			return false
		}
		encoded = rest
	}
	return true
}

// AppendField appends to out an encoding of one field that differs for each value, and for none.
func (c Context) AppendField(out []byte, fieldName string) []byte {
	for encoded := c.encoded; encoded != ""; {
		name, _, _, rest, _ := cutField(encoded)
		if name == fieldName {
			return append(append(out, 1), encoded[:len(encoded)-len(rest)]...)
		}
		encoded = rest
	}
	return append(out, 0)
}

// Map returns a new map of all fields.
func (c Context) Map() map[string]any { return maps.Collect(c.All()) }

// EncodedSize returns the size of the canonical encoding of the fields, in bytes.
func (c Context) EncodedSize() int { return len(c.encoded) }

// IsZero reports whether c has no fields.
func (c Context) IsZero() bool { return c.encoded == "" }

// String returns c as a JSON object.
func (c Context) String() string { return string(c.AppendJSON(nil)) }

// Write adds the canonical encoding of c.
func (c *Context) Write(builder *cryptobyte.Builder) { codec.AddBytes16(builder, []byte(c.encoded)) }

// Read is the inverse of Write.
func (c *Context) Read(input *cryptobyte.String) bool { return c.readFrom(input, codec.StringReader{}) }

func (c *Context) readFrom(input *cryptobyte.String, text codec.StringReader) bool {
	return text.ReadString16(input, &c.encoded) && areFieldsCanonical(c.encoded, 1)
}

func readString16(input *cryptobyte.String, out *string) bool {
	return codec.StringReader{}.ReadString16(input, out)
}
