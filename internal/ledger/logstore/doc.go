// Package logstore stores the committed log and serves entries, Merkle proofs
// and lookups from it. docs/storage.md specifies the formats.
//
// A frame is a compressed run of whole blocks that can be verified by itself.
// A segment is a run of frames. Their boundaries are a function of the blocks
// (see Layout), so every member has the same ones. A store's directory holds:
//
//	tail                the open frame, which ends at the tip; replaced atomically
//	active              the closed frames of the last segment; append-only
//	segments/*.segment  sealed segments: frames, then an index; immutable
//	segments/*.index    the index alone, of a segment evicted to an archive
//	seals/EPOCH         the certified header that sealed an epoch
//
// The name of a segment file gives its range, so the directory listing is the
// only catalog, and a rename is the only commit point.
//
// Invariants:
//
//  1. The tip is certified, and is the last block of the open frame.
//  2. The active segment and the frames in memory are contiguous up to the tip.
//     Earlier segments may be missing or damaged: see Gaps and Restore.
//  3. The tail is replaced only after every earlier frame is durable.
//  4. A sealed file is never modified, so it may be a hard link.
//  5. No stored byte is returned without passing its checksum.
//
// All I/O runs on the caller's goroutine, so a simulator can replay it. One
// goroutine at a time may call Append or AppendAfterGap; all other methods are
// safe for concurrent use.
package logstore

import (
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

var (
	// ErrDamaged means that stored or received data failed verification.
	ErrDamaged = errors.New("log data is damaged")
	// ErrUnavailable means that the data lies in a segment that this store lacks.
	ErrUnavailable = errors.New("log data is not stored on this member")
	// ErrOutOfRange means that the data lies beyond the tip.
	ErrOutOfRange = errors.New("beyond the end of the log")
	// ErrUnsupportedVersion means that intact data has an unknown format version.
	ErrUnsupportedVersion = errors.New("unsupported log format version")
)

// Hash is a SHA-256 digest.
type Hash = certificate.Hash
