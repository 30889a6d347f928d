package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// certifyDelayDivisor sets the time from a snapshot to the entry with its digest,
// as a fraction of the snapshot period. Members hash the state in that time,
// which rules 2 lengthen for a large state.
const certifyDelayDivisor = 10

// Snapshot is the state after one block, without the deduplication window. It
// is immutable and safe for concurrent use.
type Snapshot struct {
	// LogSize and Time are those of the block.
	LogSize uint64
	Time    certificate.Timestamp
	// WindowStart is the index from which Restore needs the log.
	WindowStart uint64

	directory  *Directory
	digestOnce sync.Once
	digest     certificate.Hash
}

type certifiedSnapshot struct {
	snapshot *Snapshot
	index    uint64 // of the entry that holds its digest
}

// snapshotSchedule is the part of the state that says when snapshots are taken.
type snapshotSchedule struct {
	lastTime certificate.Timestamp
	// hasNewEntries keeps an idle council from logging a digest each period.
	hasNewEntries bool
	// uncertified is the snapshot whose digest is not in the log yet, or nil.
	uncertified *Snapshot
}

// EncodeTo writes the canonical encoding to output in small parts. It takes time in proportion to the state.
func (s *Snapshot) EncodeTo(output io.Writer) error { return codec.EncodeTo(output, s.directory.write) }

// Encode returns what EncodeTo writes. A running member must not call it, since the result can have hundreds of MiB.
func (s *Snapshot) Encode() []byte {
	var encoded bytes.Buffer
	_ = s.EncodeTo(&encoded) // a Buffer does not fail
	return encoded.Bytes()
}

// Digest returns HashSnapshot(s.Encode()), which it computes once.
func (s *Snapshot) Digest() certificate.Hash {
	s.digestOnce.Do(func() {
		hash := sha256.New()
		_ = s.EncodeTo(hash) // a hash does not fail
		s.digest = certificate.Hash(hash.Sum(nil))
	})
	return s.digest
}

// GetHeader returns what ParseSnapshotHeader finds in the encoding.
func (s *Snapshot) GetHeader() SnapshotHeader { return s.directory.getSnapshotHeader() }

// HashSnapshot returns the digest that certifies an encoded snapshot, which
// starts with its own domain string.
func HashSnapshot(encoded []byte) certificate.Hash { return sha256.Sum256(encoded) }

// LatestSnapshot returns the newest snapshot whose digest this Machine has
// committed, with the index of that entry, or nil. It is safe for concurrent use.
func (m *Machine) LatestSnapshot() (snapshot *Snapshot, digestIndex uint64) {
	if latest := m.snapshot.Load(); latest != nil {
		return latest.snapshot, latest.index
	}
	return nil, 0
}

// Restore returns the state in an encoded snapshot, whose digest the caller must
// have checked against a certified entry. The caller then passes to ApplyBlock
// every block from the one that holds the index WindowStart.
func Restore(council *certificate.Council, encoded []byte, options Options) (*Machine, error) {
	directory := new(Directory)
	var registryErr error
	if err := codec.Parse("snapshot", encoded, func(input *cryptobyte.String) bool { return directory.read(input, &registryErr) }); err != nil {
		return nil, cmp.Or(registryErr, err)
	}
	if directory.councilID != council.ID() {
		return nil, fmt.Errorf("the snapshot is of council %s, expected %s", directory.councilID, council.ID())
	}
	directory.takeSnapshot()
	if !options.TrustsDigests {
		directory.startDigest()
	}
	return newMachine(directory, directory.getWindowStart(), options), nil
}

// VerifyDigests ends Options.TrustsDigests for the blocks that follow.
func (m *Machine) VerifyDigests() { m.trustsDigests = false }

// WindowStart returns the index from which a restored Machine needs the log.
func (m *Machine) WindowStart() uint64 { return m.Directory().getWindowStart() }

func (d *Directory) takeSnapshotIfDue() {
	if d.schedule.hasNewEntries && !d.IsLoading() && d.schedule.uncertified == nil && d.time >= d.schedule.lastTime.Add(d.registry.snapshotPeriod) {
		d.takeSnapshot()
	}
}

func (d *Directory) takeSnapshot() {
	snapshot := &Snapshot{LogSize: d.logSize, Time: d.time, WindowStart: d.getWindowStart(), directory: d}
	d.schedule = snapshotSchedule{lastTime: d.time, uncertified: snapshot}
	d.turnHistory = turnHistory{}
}

// startDigest hashes the snapshot that d's block took, if any, in the background,
// so that the block that certifies it does not wait.
func (d *Directory) startDigest() {
	if snapshot := d.schedule.uncertified; snapshot != nil && snapshot.Time == d.time {
		go snapshot.Digest()
	}
}

func (d *Directory) findDueSnapshot() *Snapshot {
	snapshot := d.schedule.uncertified
	if snapshot == nil {
		return nil
	}
	delay := d.registry.snapshotPeriod / certifyDelayDivisor
	if d.Rules() >= certificate.Rules2 {
		delay = max(delay, snapshot.directory.estimateDigestTime())
	}
	if d.time < snapshot.Time.Add(delay) {
		return nil
	}
	return snapshot
}

// estimateDigestTime is about ten times what one core needs to encode and hash
// d, so that a busy member also finishes before the digest is due.
func (d *Directory) estimateDigestTime() time.Duration {
	const rowTime, byteTime = 2 * time.Microsecond, 30 * time.Nanosecond
	rowCount := d.registry.resources.Len() + d.registry.principals.Len() + d.registry.keyOwners.Len() +
		d.pending.countRows() + d.uses.countRows() + d.quotas.countRows() + d.leases.countRows() + d.freezes.countRows() + d.changed.countRows() +
		d.keyDeactivations.countRows() + d.pendingRevocations.countRows() + d.countLargeSubjects() + d.unnamedApprovers.countRows() + d.countSectionRows()
	byteCount := d.registry.attributeSize + len(d.Policy().Text()) + d.getHeldRequestSize() + d.estimateUnacknowledgedSize() + d.uploads.countRows()*certificate.PartSize
	duration := time.Duration(rowCount)*rowTime + time.Duration(byteCount)*byteTime
	for _, found := range d.switchRecords.scan("") {
		duration += found.value.estimateDigestTime()
	}
	return duration
}

func (e *executor) applySnapshotDigest(logged certificate.SnapshotDigest) error {
	snapshot := e.schedule.uncertified
	if snapshot == nil {
		return errors.New("no snapshot is waiting for its digest")
	}
	computed := certificate.SnapshotDigest{LogSize: snapshot.LogSize, Digest: logged.Digest}
	if !e.trustsDigests {
		computed.Digest = snapshot.Digest()
	}
	if logged != computed {
		return fmt.Errorf("the state at log size %d has the digest %s, but the log has %s for size %d", computed.LogSize, computed.Digest, logged.Digest, logged.LogSize)
	}
	e.schedule.uncertified, e.layer.certified = nil, &certifiedSnapshot{snapshot, e.logSize}
	return nil
}
