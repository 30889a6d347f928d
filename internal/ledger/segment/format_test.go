package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// readGoldenSegment returns the first segment of the example store.
func readGoldenSegment(t testing.TB) (SegmentRange, []byte) {
	t.Helper()
	path := require.Value(filepath.Glob("../logstore/testdata/v1/segments/*" + Extension))[0]
	segmentRange, _ := ParseSegmentName(filepath.Base(path))
	return segmentRange, require.Value(os.ReadFile(path))
}

// readGoldenFrame returns the frame after the genesis frame.
func readGoldenFrame(t testing.TB) *Frame {
	_, file := readGoldenSegment(t)
	reader := bytes.NewReader(file)
	require.Value(ReadFrame(reader))
	return require.Value(ParseFrame(require.Value(ReadFrame(reader))))
}

// replaceChecksum makes the checksum at the end of record valid.
func replaceChecksum(record []byte) []byte {
	body := slices.Clone(record[:max(len(record)-crc32.Size, 0)])
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

func TestReadFrameDistinguishesEndFromTruncation(t *testing.T) {
	data := readGoldenFrame(t).Encode()
	for size, expected := range map[int]error{0: io.EOF, 3: io.ErrUnexpectedEOF, recordPrefixSize: io.ErrUnexpectedEOF, len(data) - 1: io.ErrUnexpectedEOF, len(data): nil} {
		if _, err := ReadFrame(bytes.NewReader(data[:size])); !errors.Is(err, expected) {
			t.Errorf("ReadFrame of %d bytes = %v, expected %v", size, err, expected)
		}
	}
}

// FuzzReadPayload reaches the columns, which compression hides from FuzzParseFrame.
func FuzzReadPayload(f *testing.F) {
	original := readGoldenFrame(f)
	f.Add(original.appendPayload(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := *original
		if frame.readPayload(payload) && frame.VerifyChain() == nil && !bytes.Equal(frame.appendPayload(nil), original.appendPayload(nil)) {
			t.Fatal("an altered payload passed verification")
		}
	})
}

func FuzzReadSealedIndex(f *testing.F) {
	expected, file := readGoldenSegment(f)
	index, err := openSealedIndex(bytes.NewReader(file), int64(len(file)), expected)
	require.NoError(f, err)
	f.Add(file[index.FileOffset:len(file)-footerSize-crc32.Size], file[len(file)-footerSize:], uint32(0))
	f.Fuzz(func(_ *testing.T, page, footer []byte, value uint32) {
		checksum := binary.BigEndian.AppendUint32(nil, computePageChecksum(0, page))
		data := slices.Concat(file[:index.FileOffset], page, checksum, replaceChecksum(footer))
		openedSegment, err := OpenSegment(bytes.NewReader(data), int64(len(data)), expected)
		if err != nil {
			return
		}
		_ = openedSegment.VerifyIndex()
		_, _ = openedSegment.Index.FindFingerprint(value)
		if location, err := openedSegment.LocateFrame(NewHeightTarget(uint64(value))); err == nil {
			_, _ = openedSegment.ReadEncoded(location, nil)
		}
	})
}

func FuzzParseSegmentName(f *testing.F) {
	f.Add(SegmentRange{Position{1, 2, 3}, Position{4, 5, 6}}.FileName())
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := ParseSegmentName(name); ok && parsed.FileName() != name {
			t.Errorf("%q parses as %q", name, parsed.FileName())
		}
	})
}
