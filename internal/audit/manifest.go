package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	manifestName = "mirror.json"
	// manifestVersion 3 has StartHeight. A mirror from the genesis keeps version 2, which earlier releases read.
	manifestVersion         = 3
	wholeLogManifestVersion = 2
	snapshotsDirectory      = logstore.SnapshotsDirectory
)

// errForeignMirror means that a manifest is intact, but not one to read or to replace.
var errForeignMirror = errors.New("cannot use the mirror")

// manifest is the commit point of a mirror. A reader trusts none of it.
type manifest struct {
	Version int `json:"version"`
	// Council is a council.json with the known transitions, which may go beyond Tail.
	Council json.RawMessage `json:"council"`
	// Checkpoint is a signed note that Tail covers, if the source had one.
	Checkpoint string `json:"checkpoint,omitzero"`
	// Tail is the last frame, which ends at the tip. It is nil until the first pass ends.
	Tail []byte `json:"tail,omitzero"`
	// TailCommittedAt is the wall time at which the last block was new, which differs from its own time in a log
	// that is ahead of the clocks. It is zero if that is unknown, as in version 1.
	TailCommittedAt time.Time `json:"tail_committed_at,omitzero"`
	// Segments has the SHA-256 of the newest segment files, by name. The file digestsName has the others.
	Segments map[string]certificate.Hash `json:"segments,omitempty"`
	// Snapshots has the digest of each snapshot, by the index of the entry that certifies it.
	Snapshots map[uint64]certificate.Hash `json:"snapshots,omitempty"`
	// SnapshotLogSize is the number of entries for which snapshots have been computed.
	SnapshotLogSize uint64 `json:"snapshot_log_size,omitzero"`
	// StartHeight is that of the mirror's first block. HasStartSnapshots means that Snapshots has those of storeStartFiles.
	StartHeight       uint64 `json:"start_height,omitzero"`
	HasStartSnapshots bool   `json:"has_start_snapshots,omitzero"`
	// Checksum is the SHA-256 of the file with this field left out.
	Checksum certificate.Hash `json:"checksum,omitzero"`

	// council is the trust root after the transitions of Council, and tail is Tail parsed.
	council *certificate.Council
	tail    *logstore.Frame
}

// isMirror also recognizes a mirror that has lost its manifest.
func isMirror(directory string) bool {
	_, manifestErr := os.Stat(filepath.Join(directory, manifestName))
	_, segmentsErr := os.Stat(logstore.GetSegmentsPath(directory))
	return manifestErr == nil || segmentsErr == nil
}

func (m manifest) encode(version int) []byte {
	m.Version, m.Checksum = version, certificate.Hash{}
	m.Checksum = sha256.Sum256(codec.EncodeJSON(m))
	return codec.EncodeJSON(m)
}

func (m *manifest) hasChecksumOfKnownVersion() bool {
	for version := 1; version <= manifestVersion; version++ {
		if bytes.Contains(m.encode(version), []byte(m.Checksum.String())) {
			return true
		}
	}
	return false
}

// dateTail records committedAt for a tail that ends at tip. An unchanged tail keeps its time, since a later pass knows no better.
func (m *manifest) dateTail(tip *certificate.Header, committedAt time.Time) {
	if m.tail == nil || m.tail.Last != *tip || m.TailCommittedAt.IsZero() {
		m.TailCommittedAt = committedAt
	}
}

func loadManifest(directory string, pinned *certificate.Council) (*manifest, error) {
	data, err := codec.ReadFile(filepath.Join(directory, manifestName), codec.MaxStateSize)
	if err != nil {
		return nil, err
	}
	m := new(manifest)
	// The checksum still matches if damage has changed only the version.
	if json.Unmarshal(data, m) == nil && m.Version > manifestVersion && !m.hasChecksumOfKnownVersion() {
		return nil, fmt.Errorf("%w in %s: it has version %d, expected %d", errForeignMirror, directory, m.Version, manifestVersion)
	}
	if m.Version < 1 || !bytes.Equal(m.encode(min(m.Version, manifestVersion)), data) {
		return nil, errors.New("it does not match its checksum")
	}
	stored, err := certificate.ParseCouncil(m.Council)
	if err != nil {
		return nil, err
	}
	if stored.ID() != pinned.ID() {
		return nil, fmt.Errorf("%w in %s: it is of council %s, expected %s", errForeignMirror, directory, stored.ID(), pinned.ID())
	}
	m.council, err = pinned.Follow(stored.Transitions()...)
	if err != nil {
		return nil, fmt.Errorf("%w in %s: %w", errForeignMirror, directory, err)
	}
	if m.Tail == nil {
		return m, nil
	}
	m.tail, err = parseTail(m.Tail)
	return m, err
}

// LoadMirrorCouncil returns pinned with the membership changes that the mirror in
// directory has recorded. It returns pinned itself for a missing or unusable
// mirror, which Mirror.Update creates, repairs or reports.
func LoadMirrorCouncil(directory string, pinned *certificate.Council) *certificate.Council {
	loaded, err := loadManifest(directory, pinned)
	if err != nil {
		return pinned
	}
	return loaded.council
}

func (m *manifest) save(directory string, council *certificate.Council) (err error) {
	m.Council, err = council.MarshalJSON()
	if err != nil {
		return err
	}
	version := wholeLogManifestVersion
	if m.StartHeight > 0 {
		version = manifestVersion
	}
	path, encoded := filepath.Join(directory, manifestName), m.encode(version)
	// A reader opens the mirror again after each change of its directory.
	if stored, err := codec.ReadFile(path, codec.MaxStateSize); err == nil && bytes.Equal(stored, encoded) {
		return disk.OS{}.SyncDirectory(directory)
	}
	return disk.WriteFileAtomically(disk.OS{}, path, encoded)
}

func getSnapshotPath(directory string, index uint64) string {
	return filepath.Join(directory, snapshotsDirectory, fmt.Sprintf("%012d.snapshot", index))
}

// readSnapshot returns the snapshot that the entry at index certifies with digest, or a *logstore.CopyError.
func readSnapshot(directory string, index uint64, digest certificate.Hash) ([]byte, error) {
	path := getSnapshotPath(directory, index)
	data, err := codec.ReadFile(path, codec.MaxStateSize)
	if err == nil && state.HashSnapshot(data) != digest {
		err = fmt.Errorf("it does not have the digest %s", digest)
	}
	if err != nil {
		return nil, &logstore.CopyError{Index: index, Name: path, Err: err}
	}
	return data, nil
}
