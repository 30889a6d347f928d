package codec

import "golang.org/x/crypto/cryptobyte"

// StringReader reads the strings of one input with one allocation, which they all
// keep alive. The zero value allocates each string by itself.
type StringReader struct {
	// prefix is a copy of the start of the input, which had inputSize bytes.
	prefix    string
	inputSize int
}

// NewStringReader returns a reader for input and its suffixes. The strings within the first prefixSize bytes share their memory.
func NewStringReader(input []byte, prefixSize int) StringReader {
	return StringReader{string(input[:prefixSize]), len(input)}
}

// ReadString8 reads what AddString8 wrote.
func (r StringReader) ReadString8(input *cryptobyte.String, out *string) bool {
	var value cryptobyte.String
	ok := input.ReadUint8LengthPrefixed(&value)
	*out = r.convertValue(value, len(*input))
	return ok
}

// ReadString16 reads what AddBytes16 wrote.
func (r StringReader) ReadString16(input *cryptobyte.String, out *string) bool {
	var value cryptobyte.String
	ok := input.ReadUint16LengthPrefixed(&value)
	*out = r.convertValue(value, len(*input))
	return ok
}

// convertValue takes the bytes that end remainingSize bytes before the end of the input.
func (r StringReader) convertValue(value []byte, remainingSize int) string {
	if end := r.inputSize - remainingSize; len(value) > 0 && len(value) <= end && end <= len(r.prefix) {
		return r.prefix[end-len(value) : end]
	}
	return string(value)
}
