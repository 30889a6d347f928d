package codec

import (
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText removes a byte order mark from data, and converts UTF-16 that has one
// to UTF-8. It returns other data unchanged.
func DecodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(newDecoder(), data)
	return text, err
}

// NewTextReader is DecodeText for a stream.
func NewTextReader(input io.Reader) io.Reader { return transform.NewReader(input, newDecoder()) }

// ReadTextFile returns the contents of the file at path, after DecodeText.
func ReadTextFile(path string) ([]byte, error) { return readTextFile(path, MaxInputSize) }

func readTextFile(path string, maxSize int64) ([]byte, error) {
	data, err := ReadFile(path, maxSize)
	if err != nil {
		return nil, err
	}
	if data, err = DecodeText(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return data, nil
}

// ParseTextFile calls parse with the result of ReadTextFile. An error of parse is prefixed with label and path.
func ParseTextFile[T any](label, path string, parse func([]byte) (T, error)) (T, error) {
	return ParseLargeTextFile(label, path, MaxInputSize, parse)
}

// ParseLargeTextFile is ParseTextFile for a file of up to maxSize bytes.
func ParseLargeTextFile[T any](label, path string, maxSize int64, parse func([]byte) (T, error)) (zero T, _ error) {
	data, err := readTextFile(path, maxSize)
	if err != nil {
		return zero, err
	}
	value, err := parse(data)
	if err != nil {
		return zero, fmt.Errorf("%s %s: %w", label, path, err)
	}
	return value, nil
}

func newDecoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }
