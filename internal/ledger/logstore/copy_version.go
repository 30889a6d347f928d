package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	verifiedCopiesName = "verified-copies"
	// versionLineFormat has a segment's first height and an ArchivedCopy.Version. The
	// file needs no checksum: a wrong or lost line causes one more verification.
	versionLineFormat = "%d %q\n"
)

// copyVersions holds the last ArchivedCopy.Version that VerifyCopy accepted for each segment.
type copyVersions struct {
	mutex         sync.Mutex
	byFirstHeight map[uint64]string
}

// NeedsCopyVerification reports whether the archive's copy of segment is neither verified in this version nor part of a damaged Gap.
func (s *Store) NeedsCopyVerification(segment SegmentRange, version string) bool {
	isDamaged := s.isDamaged(segment)
	s.verifiedCopies.mutex.Lock()
	defer s.verifiedCopies.mutex.Unlock()
	return !isDamaged && s.verifiedCopies.byFirstHeight[segment.Start.BlockCount] != version
}

// storeCopyVersion only logs a failed write, since a full disk must not prevent an eviction.
func (s *Store) storeCopyVersion(segment SegmentRange, version string) {
	s.verifiedCopies.mutex.Lock()
	defer s.verifiedCopies.mutex.Unlock()
	versions := s.verifiedCopies.byFirstHeight
	if versions[segment.Start.BlockCount] == version {
		return
	}
	versions[segment.Start.BlockCount] = version
	var data []byte
	for _, firstHeight := range slices.Sorted(maps.Keys(versions)) {
		data = fmt.Appendf(data, versionLineFormat, firstHeight, versions[firstHeight])
	}
	if err := disk.WriteFileAtomically(s.fileSystem, s.getPath(verifiedCopiesName), data); err != nil {
		s.logger.Warn("cannot store the versions of verified archive objects; a restart will verify the latest again", "error", err)
	}
}

func (s *Store) loadCopyVersions() {
	data, err := disk.ReadFile(s.fileSystem, s.getPath(verifiedCopiesName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot read the versions of verified archive objects; they will be verified again", "error", err)
	}
	s.verifiedCopies.byFirstHeight = make(map[uint64]string)
	for line := range strings.Lines(string(data)) {
		var firstHeight uint64
		var version string
		if _, err := fmt.Sscanf(line, versionLineFormat, &firstHeight, &version); err == nil {
			s.verifiedCopies.byFirstHeight[firstHeight] = version
		}
	}
}
