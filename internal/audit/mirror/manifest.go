package mirror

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
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// ManifestName is the file of a Manifest.
	ManifestName = "mirror.json"
	// manifestVersion 3 has StartHeight. A mirror from the genesis keeps version 2, which earlier releases read.
	manifestVersion         = 3
	wholeLogManifestVersion = 2
)

// ErrForeignMirror means that a manifest is intact, but not one to read or to replace.
var ErrForeignMirror = errors.New("cannot use the mirror")

// Manifest is the commit point of a mirror. A reader trusts none of it.
type Manifest struct {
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

	// TrustRoot is the council after the transitions of Council, and LastFrame is Tail parsed.
	TrustRoot *certificate.Council `json:"-"`
	LastFrame *segment.Frame       `json:"-"`
}

// IsMirror also recognizes a mirror that has lost its manifest.
func IsMirror(directory string) bool {
	_, manifestErr := os.Stat(filepath.Join(directory, ManifestName))
	_, segmentsErr := os.Stat(logstore.GetSegmentsPath(directory))
	return manifestErr == nil || segmentsErr == nil
}

// Encode returns the file of m in the given format version, with its checksum.
func (m Manifest) Encode(version int) []byte {
	m.Version, m.Checksum = version, certificate.Hash{}
	m.Checksum = sha256.Sum256(codec.EncodeJSON(m))
	return codec.EncodeJSON(m)
}

func (m *Manifest) hasChecksumOfKnownVersion() bool {
	for version := 1; version <= manifestVersion; version++ {
		if bytes.Contains(m.Encode(version), []byte(m.Checksum.String())) {
			return true
		}
	}
	return false
}

// DateTail records committedAt for a tail that ends at tip. An unchanged tail keeps its time, since a later pass knows no better.
func (m *Manifest) DateTail(tip *certificate.Header, committedAt time.Time) {
	if m.LastFrame == nil || m.LastFrame.Last != *tip || m.TailCommittedAt.IsZero() {
		m.TailCommittedAt = committedAt
	}
}

// LoadManifest reads the manifest in directory, and checks that it is intact and belongs to pinned.
func LoadManifest(directory string, pinned *certificate.Council) (*Manifest, error) {
	data, err := codec.ReadFile(filepath.Join(directory, ManifestName), codec.MaxStateSize)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	// The checksum still matches if damage has changed only the version.
	if json.Unmarshal(data, m) == nil && m.Version > manifestVersion && !m.hasChecksumOfKnownVersion() {
		return nil, fmt.Errorf("%w in %s: it has version %d, expected %d", ErrForeignMirror, directory, m.Version, manifestVersion)
	}
	if m.Version < 1 || !bytes.Equal(m.Encode(min(m.Version, manifestVersion)), data) {
		return nil, errors.New("it does not match its checksum")
	}
	stored, err := certificate.ParseCouncil(m.Council)
	if err != nil {
		return nil, err
	}
	if stored.ID() != pinned.ID() {
		return nil, fmt.Errorf("%w in %s: it is of council %s, expected %s", ErrForeignMirror, directory, stored.ID(), pinned.ID())
	}
	m.TrustRoot, err = pinned.Follow(stored.Transitions()...)
	if err != nil {
		return nil, fmt.Errorf("%w in %s: %w", ErrForeignMirror, directory, err)
	}
	if m.Tail == nil {
		return m, nil
	}
	m.LastFrame, err = ParseTail(m.Tail)
	return m, err
}

// LoadCouncil returns pinned with the membership changes that the mirror in
// directory has recorded. It returns pinned itself for a missing or unusable
// mirror, which Mirror.Update creates, repairs or reports.
func LoadCouncil(directory string, pinned *certificate.Council) *certificate.Council {
	loaded, err := LoadManifest(directory, pinned)
	if err != nil {
		return pinned
	}
	return loaded.TrustRoot
}

// Save durably replaces the manifest in directory, and records the transitions of council in it.
func (m *Manifest) Save(directory string, council *certificate.Council) (err error) {
	m.Council, err = council.MarshalJSON()
	if err != nil {
		return err
	}
	version := wholeLogManifestVersion
	if m.StartHeight > 0 {
		version = manifestVersion
	}
	path, encoded := filepath.Join(directory, ManifestName), m.Encode(version)
	// A reader opens the mirror again after each change of its directory.
	if stored, err := codec.ReadFile(path, codec.MaxStateSize); err == nil && bytes.Equal(stored, encoded) {
		return disk.OS{}.SyncDirectory(directory)
	}
	return disk.WriteFileAtomically(disk.OS{}, path, encoded)
}

// GetSnapshotPath returns the file of the snapshot that the entry at index certifies.
func GetSnapshotPath(directory string, index uint64) string {
	return filepath.Join(directory, logstore.SnapshotsDirectory, fmt.Sprintf("%012d.snapshot", index))
}

// ReadSnapshot returns the snapshot that the entry at index certifies with digest, or a *logstore.CopyError.
func ReadSnapshot(directory string, index uint64, digest certificate.Hash) ([]byte, error) {
	path := GetSnapshotPath(directory, index)
	data, err := codec.ReadFile(path, codec.MaxStateSize)
	if err == nil && state.HashSnapshot(data) != digest {
		err = fmt.Errorf("it does not have the digest %s", digest)
	}
	if err != nil {
		return nil, &logstore.CopyError{Index: index, Name: path, Err: err}
	}
	return data, nil
}

// ErrOnlyGenesis means that a log is intact, but has no certified block.
var ErrOnlyGenesis = errors.New("it has only the genesis, because its member has committed no block")

// ParseTail returns a frame with a QC, or nil.
func ParseTail(data []byte) (*segment.Frame, error) {
	tail, err := segment.ParseFrame(data)
	if err != nil {
		return nil, err
	}
	if tail.IsGenesis() {
		return nil, ErrOnlyGenesis
	}
	if tail.Certified == nil {
		return nil, errors.New("its last frame has no QC")
	}
	return tail, nil
}
