package queryframe

import (
	"bytes"
	"slices"
	"testing"
)

func TestStreamsAreCountedHoweverTheirFramesAreSplit(t *testing.T) {
	input := slices.Concat([]byte(Preface), []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}, bytes.Repeat([]byte{0, 0, 3, 1, 4, 0, 0, 0, 1, 1, 1, 1}, 5))
	for size := 1; size <= len(input); size++ {
		counter, count := NewClientScanner(), 0
		for part := range slices.Chunk(input, size) {
			count += counter.CountStreams(part)
		}
		if count != 5 {
			t.Errorf("counted %d streams in reads of %d bytes, expected 5", count, size)
		}
	}
}
