package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

func readCertificate(path string) (*certificate.Certificate, error) {
	return parseInputFile(path, certificate.ParseCertificate)
}

// readCertificateArgument is readCertificate, and reads standard input for "-".
func readCertificateArgument(ctx context.Context, argument string) (*certificate.Certificate, error) {
	if argument != "-" {
		return readCertificate(argument)
	}
	return readInterruptibly(ctx, func() (*certificate.Certificate, error) {
		return parseInput("standard input", os.Stdin, certificate.ParseCertificate)
	})
}

// parseInputFile reads a file of bounded size and parses it.
func parseInputFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer func() { _ = file.Close() }() // only read
	return parseInput(path, file, parse)
}

// parseInput is parseInputFile for an open file, which errors call path.
func parseInput[T any](path string, file io.Reader, parse func([]byte) (T, error)) (value T, err error) {
	data, err := codec.ReadAll(path, file, codec.MaxInputSize)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// parseTextFile is parseInputFile for text that may have a byte order mark.
func parseTextFile[T any](path string, parse func(string) (T, error)) (T, error) {
	return parseInputFile(path, func(data []byte) (value T, err error) {
		if data, err = codec.DecodeText(data); err != nil {
			return value, err
		}
		return parse(string(data))
	})
}

// readInterruptibly abandons a blocking terminal read when ctx ends.
func readInterruptibly[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var value, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
