package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	verifiedCopiesName = "verified-copies"
	// versionLineFormat has a segment's first height, an ArchivedCopy.Version and the copy's SHA-256, which earlier releases did not
	// write. The last line of a segment counts. The file needs no checksum: a wrong or lost line causes one more verification.
	versionLineFormat = "%d %q %s\n"
)

// verifiedCopy describes the last copy of a segment that VerifyCopy accepted.
type verifiedCopy struct {
	version string
	digest  segment.Hash
}

type copyVersions struct {
	mutex         sync.Mutex
	byFirstHeight map[uint64]verifiedCopy
	// lineCount is that of the file, or 0 if it must be written anew.
	lineCount int
}

// NeedsCopyVerification reports whether the archive's copy of segment is neither verified in this version nor part of a damaged Gap.
func (s *Store) NeedsCopyVerification(segment segment.SegmentRange, version string) bool {
	return !s.isDamaged(segment) && s.getVerifiedCopy(segment).version != version
}

// FindCopyDigest returns the SHA-256 that the archive's copy of segment had when VerifyCopy accepted this version.
func (s *Store) FindCopyDigest(segmentRange segment.SegmentRange, version string) (digest segment.Hash, found bool) {
	verified := s.getVerifiedCopy(segmentRange)
	return verified.digest, verified.version == version && verified.digest != segment.Hash{}
}

func (s *Store) getVerifiedCopy(segment segment.SegmentRange) verifiedCopy {
	s.verifiedCopies.mutex.Lock()
	defer s.verifiedCopies.mutex.Unlock()
	return s.verifiedCopies.byFirstHeight[segment.Start.BlockCount]
}

// storeVerifiedCopy only logs a failed write, since a full disk must not prevent an eviction.
func (s *Store) storeVerifiedCopy(segment segment.SegmentRange, verified verifiedCopy) {
	copies, firstHeight := &s.verifiedCopies, segment.Start.BlockCount
	copies.mutex.Lock()
	defer copies.mutex.Unlock()
	if verified.version == "" || copies.byFirstHeight[firstHeight] == verified {
		return
	}
	copies.byFirstHeight[firstHeight] = verified
	var err error
	if copies.lineCount > 0 && copies.lineCount < 2*len(copies.byFirstHeight) {
		err = s.appendToFile(verifiedCopiesName, copies.formatLines(firstHeight))
		copies.lineCount++
	} else {
		err = disk.WriteFileAtomically(s.fileSystem, s.getPath(verifiedCopiesName), copies.formatLines(slices.Sorted(maps.Keys(copies.byFirstHeight))...))
		copies.lineCount = len(copies.byFirstHeight)
	}
	if err != nil {
		copies.lineCount = 0
		s.logger.Warn("cannot store the versions of verified archive objects; a restart will verify the latest again", "error", err)
	}
}

func (c *copyVersions) formatLines(firstHeights ...uint64) (data []byte) {
	for _, firstHeight := range firstHeights {
		verified := c.byFirstHeight[firstHeight]
		data = fmt.Appendf(data, versionLineFormat, firstHeight, verified.version, verified.digest)
	}
	return data
}

func (s *Store) appendToFile(name string, data []byte) error {
	file, err := s.fileSystem.OpenFile(s.getPath(name), os.O_RDWR)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		_, err = file.WriteAt(data, size)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// loadCopyVersions leaves lineCount 0, so that no line is appended to a torn one.
func (s *Store) loadCopyVersions() {
	data, err := disk.ReadFile(s.fileSystem, s.getPath(verifiedCopiesName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot read the versions of verified archive objects; they will be verified again", "error", err)
	}
	s.verifiedCopies.byFirstHeight = make(map[uint64]verifiedCopy)
	for line := range strings.Lines(string(data)) {
		var firstHeight uint64
		var verified verifiedCopy
		var digest string
		if count, _ := fmt.Sscanf(line, versionLineFormat, &firstHeight, &verified.version, &digest); count < 2 {
			continue
		}
		if verified.digest.UnmarshalText([]byte(digest)) != nil {
			verified.digest = segment.Hash{}
		}
		s.verifiedCopies.byFirstHeight[firstHeight] = verified
	}
}
