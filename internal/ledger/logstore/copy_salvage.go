package logstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// IntactFrames is in order of height. The longest version of a frame is its last.
type IntactFrames []IntactFrame

// CollectIntactFrames searches the files at paths, and skips what it cannot read.
func CollectIntactFrames(ctx context.Context, paths []string) (frames IntactFrames) {
	for i := 0; i < len(paths) && ctx.Err() == nil; i++ {
		found, _ := FindIntactFrames(paths[i])
		frames = append(frames, found...)
	}
	slices.SortFunc(frames, func(a, b IntactFrame) int {
		return cmp.Or(cmp.Compare(a.FirstHeight, b.FirstHeight), cmp.Compare(a.LastHeight, b.LastHeight))
	})
	return frames
}

// FindFrame returns the frame that holds height, or nil, and the first height of the next frame.
func (s IntactFrames) FindFrame(height uint64) (frame *IntactFrame, nextHeight uint64) {
	index := sort.Search(len(s), func(i int) bool { return s[i].FirstHeight > height })
	if index > 0 && s[index-1].LastHeight >= height {
		frame = &s[index-1]
	}
	if index == len(s) {
		return frame, math.MaxUint64
	}
	return frame, s[index].FirstHeight
}

// ReadEncoded returns the frame that is at f.Offset now.
func (f *IntactFrame) ReadEncoded() ([]byte, error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	return segment.ReadFrame(io.NewSectionReader(file, f.Offset, segment.MaxFrameSize))
}

// readParsed returns the frame and its encoding, or nil if its file has changed since the search.
func (f *IntactFrame) readParsed() (*segment.Frame, []byte) {
	var frame segment.Frame
	data, err := f.ReadEncoded()
	if err != nil || frame.Parse(data) != nil || frame.FirstHeight() != f.FirstHeight || frame.Last.Height != f.LastHeight {
		return nil, nil
	}
	return &frame, data
}

// findUnsealedFrames searches the active file in directory, and the files that a Store or a CopyWriter has preserved there.
func findUnsealedFrames(directory string) IntactFrames {
	var paths []string
	names, _ := disk.OS{}.List(directory) // the caller reports the frame that it lacks
	for _, name := range names {
		if _, isPartial := parsePartialName(name); isPartial || name == activeName || strings.HasPrefix(name, DamagedName) || strings.HasPrefix(name, unreadableTailPrefix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return CollectIntactFrames(context.Background(), paths)
}

// readOrSalvage is cursor.readForTransfer. If the segments lack height, it looks for another copy of that frame.
func (c *Copy) readOrSalvage(reader *cursor, height uint64) ([]byte, segment.Position, error) {
	data, end, err := reader.readForTransfer(c.store.view.Load(), height)
	if !IsMissing(err) || c.getUnsealedFrames == nil {
		return data, end, err
	}
	if intact, _ := c.getUnsealedFrames().FindFrame(height); intact != nil {
		if frame, salvaged := intact.readParsed(); frame != nil {
			return salvaged, frame.End(), nil
		}
	}
	return data, end, err
}

// FindLastCertifiedFrame returns the frame with which the log in directory ends if its tail is lost, or nil.
func FindLastCertifiedFrame(directory string, councilID segment.Hash, verifyQC segment.VerifyQCFunc) (last *segment.Frame) {
	if sealed, err := OpenArchiveCopy(GetSegmentsPath(directory), councilID); err == nil {
		last = sealed.LastFrame()
		sealed.Close()
	}
	for _, intact := range slices.Backward(findUnsealedFrames(directory)) {
		if last != nil && intact.LastHeight <= last.Last.Height {
			continue
		}
		// An entry may contain the encoding of a frame. An outdated trust root is for the caller to report.
		if frame, _ := intact.readParsed(); frame != nil && frame.Certified != nil {
			if err := verifyQC(frame.Certified); err == nil || errors.Is(err, certificate.ErrUnknownMembership) {
				return frame
			}
		}
	}
	return last
}

// IntactFrame locates a frame that is consistent with itself. It need not be authentic.
type IntactFrame struct {
	Path                    string
	Offset                  int64
	FirstHeight, LastHeight uint64
}

// FindIntactFrames searches the damaged file at path.
func FindIntactFrames(path string) (frames []IntactFrame, err error) {
	file, err := disk.OS{}.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	search := frameSearch{file: file, readFrameAt: func(file io.ReaderAt, offset int64) (*segment.Frame, []byte) {
		return readConsistentFrame(file, offset, segment.ParseFrame)
	}}
	search.size, err = file.Size()
	if err != nil {
		return nil, err
	}
	for frame, offset := search.findFrame(); frame != nil; frame, offset = search.findFrame() {
		frames = append(frames, IntactFrame{path, offset, frame.FirstHeight(), frame.Last.Height})
	}
	return frames, segment.CheckReadable(search.readError)
}
