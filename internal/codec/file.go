package codec

import (
	"fmt"
	"io"
	"os"
)

const (
	// MaxInputSize bounds a file that a user gives, such as a policy or a certificate with its transitions.
	MaxInputSize = 64 << 20
	// MaxStateSize bounds a file in which a command keeps its progress.
	MaxStateSize = 1 << 30
)

// ReadFile is os.ReadFile that refuses a file of more than maxSize bytes.
func ReadFile(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // only read
	if info, err := file.Stat(); err == nil && info.Size() > maxSize {
		return nil, newSizeError(path, maxSize)
	}
	return ReadAll(path, file, maxSize)
}

// ReadAll is ReadFile for an open file, which errors call name.
func ReadAll(name string, file io.Reader, maxSize int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(file, maxSize+1))
	if int64(len(data)) > maxSize {
		return nil, newSizeError(name, maxSize)
	}
	return data, err
}

func newSizeError(name string, maxSize int64) error {
	return fmt.Errorf("%s is larger than %d bytes", name, maxSize)
}
