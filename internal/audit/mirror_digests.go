package audit

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// digestsName has the format of sha256sum. It is only appended to, so the last line of a file counts.
	digestsName = "segments.sha256"
	// maxManifestSegmentCount keeps the manifest, which each update replaces, below 200 kB of segment digests.
	maxManifestSegmentCount = 1024
)

// spillDigests moves the digests of all but the newest segments from the manifest to the file digestsName.
func (m *Mirror) spillDigests() error {
	if len(m.manifest.Segments) <= maxManifestSegmentCount {
		return nil
	}
	names := slices.Sorted(maps.Keys(m.manifest.Segments))
	names = names[:len(names)-maxManifestSegmentCount/2]
	lines := []byte("\n") // a crash may have cut the last line
	for _, name := range names {
		lines = fmt.Appendf(lines, "%s  segments/%s\n", m.manifest.Segments[name], name)
	}
	file, err := os.OpenFile(filepath.Join(m.directory, digestsName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	for _, name := range names {
		delete(m.manifest.Segments, name)
	}
	return nil
}

// updateDigests makes the manifest's digests agree with checks. It adds none of a segment that is older than all it has, which digestsName holds.
func (m *Mirror) updateDigests(checks []segmentCheck) {
	_, err := os.Stat(filepath.Join(m.directory, digestsName))
	previous, oldestName := m.manifest.Segments, ""
	if err == nil && len(previous) > 0 {
		oldestName = slices.Min(slices.Collect(maps.Keys(previous)))
	}
	m.manifest.Segments = make(map[string]certificate.Hash)
	for _, check := range slices.Backward(checks) {
		name := check.FileName()
		digest, isKnown := previous[name]
		if name < oldestName {
			break
		}
		if check.isChecked {
			digest, isKnown = check.Digest, check.err == nil
		}
		if isKnown {
			m.manifest.Segments[name] = digest
		}
	}
}
