package queryframe

// Preface precedes the first frame of a client.
const Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

const (
	headerSize  = 9
	typeHeaders = 1
)

func parseHeader(header *[headerSize]byte) (frameType byte, payloadSize int) {
	return header[3], int(header[0])<<16 | int(header[1])<<8 | int(header[2])
}

// Scanner follows the frame boundaries of one direction of HTTP/2. The zero value is for what
// a server sends. To a Scanner, the text of HTTP/1.1 is a few long frames of unknown types.
type Scanner struct {
	header       [headerSize]byte
	headerLength int
	skipCount    int
}

// NewClientScanner returns a Scanner for what a client sends.
func NewClientScanner() Scanner { return Scanner{skipCount: len(Preface)} }

// CountStreams takes the next bytes, and returns the number of HEADERS frames whose frame header ends in them.
func (s *Scanner) CountStreams(data []byte) (count int) {
	for len(data) > 0 {
		if s.skipCount > 0 {
			skipped := min(s.skipCount, len(data))
			s.skipCount, data = s.skipCount-skipped, data[skipped:]
			continue
		}
		copied := copy(s.header[s.headerLength:], data)
		s.headerLength, data = s.headerLength+copied, data[copied:]
		if s.headerLength < headerSize {
			break
		}
		frameType, payloadSize := parseHeader(&s.header)
		if frameType == typeHeaders {
			count++
		}
		s.skipCount, s.headerLength = payloadSize, 0
	}
	return count
}

func (s *Scanner) isBetweenFrames() bool { return s.skipCount == 0 && s.headerLength == 0 }
