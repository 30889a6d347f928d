package bulwarkv1

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const (
	// maxErrorSize bounds the JSON of an error or of a stream's end, which Connect decodes without a codec.
	maxErrorSize = 64 << 10
	// A message of a Connect stream starts with a byte of flags, 0 unless it ends the stream, and a uint32 size.
	envelopePrefixSize = 5
)

// NewHTTPClient returns a client for the Connect protocol that follows no redirect, bounds errors, and sends each message of a stream in one write.
func NewHTTPClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     connectTransport{transport},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

type connectTransport struct{ http.RoundTripper }

func (t connectTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isStream := strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
	if isStream && request.Body != nil && request.GetBody == nil {
		request = request.WithContext(request.Context()) // a RoundTripper must not modify its argument
		request.Body = &messageReader{envelopeReader{ReadCloser: request.Body}}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorSize)
	case isStream:
		response.Body = &envelopeReader{ReadCloser: response.Body}
	}
	return response, err
}

// envelopeReader passes a Connect stream on, up to an end message that exceeds maxErrorSize.
type envelopeReader struct {
	io.ReadCloser
	prefix []byte
	// remainingSize is the unread part of the current message, after its prefix.
	remainingSize int64
	err           error
}

func (r *envelopeReader) Read(buffer []byte) (count int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.remainingSize > 0 {
		count, err = r.ReadCloser.Read(buffer[:min(int64(len(buffer)), r.remainingSize)])
		r.remainingSize -= int64(count)
		return count, err
	}
	count, err = r.ReadCloser.Read(buffer[:min(len(buffer), envelopePrefixSize-len(r.prefix))])
	r.prefix = append(r.prefix, buffer[:count]...)
	if len(r.prefix) == envelopePrefixSize {
		r.remainingSize = int64(binary.BigEndian.Uint32(r.prefix[1:]))
		if r.prefix[0] != 0 && r.remainingSize > maxErrorSize {
			r.err = fmt.Errorf("the stream ends with a message of %d bytes, the limit is %d", r.remainingSize, maxErrorSize)
		}
		r.prefix = r.prefix[:0]
	}
	return count, err
}

// messageReader returns the prefix of a message together with its content. Connect writes them to a pipe one after
// the other, and net/http sends the result of each Read at once, so each message would otherwise take two packets.
type messageReader struct{ envelopeReader }

func (r *messageReader) Read(buffer []byte) (int, error) {
	isAtPrefix := r.remainingSize == 0
	prefixSize, err := r.envelopeReader.Read(buffer)
	if err != nil || !isAtPrefix || r.remainingSize == 0 || prefixSize == len(buffer) {
		return prefixSize, err
	}
	contentSize, err := r.envelopeReader.Read(buffer[prefixSize:])
	return prefixSize + contentSize, err
}
