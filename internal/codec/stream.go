package codec

import (
	"io"

	"golang.org/x/crypto/cryptobyte"
)

// streamPartSize is the size from which a Stream writes its buffer to the output.
const streamPartSize = 64 << 10

// Stream encodes a value of any size with a small buffer. The runtime cannot preempt the copy that
// grows a large buffer, so a garbage collection would stop every goroutine until that copy ends.
type Stream struct {
	// Builder is the buffer. Its address does not change.
	*cryptobyte.Builder

	output io.Writer
	err    error
}

// EncodeTo is Encode into output. It returns the first error of output.
func EncodeTo(output io.Writer, write func(*Stream)) error {
	stream := &Stream{Builder: cryptobyte.NewBuilder(make([]byte, 0, 2*streamPartSize)), output: output}
	write(stream)
	stream.flush()
	return stream.err
}

// EndRow flushes the buffer if it holds streamPartSize bytes. It must not be called inside a length-prefixed value of the Builder.
func (s *Stream) EndRow() {
	if len(s.BytesOrPanic()) >= streamPartSize {
		s.flush()
	}
}

func (s *Stream) flush() {
	part := s.BytesOrPanic()
	if s.err == nil {
		_, s.err = s.output.Write(part)
	}
	*s.Builder = *cryptobyte.NewBuilder(part[:0])
}
