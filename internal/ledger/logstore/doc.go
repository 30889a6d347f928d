// Package logstore stores the committed log and serves entries, Merkle proofs
// and lookups from it. docs/storage.md is the operator's manual.
//
// Package segment defines frames, segments and the format of each file. A store's directory holds:
//
//	tail                the open frame, which ends at the tip; replaced atomically
//	active              the closed frames of the last segment; append-only
//	segment-start       the start of that segment, for a start-up after damage
//	segments/*.segment  sealed segments: frames, then an index; immutable
//	segments/*.index    the index alone, of the archive's copy of an evicted segment
//	seals/EPOCH         the certified header that sealed an epoch
//	known-damage        the segments that await repair; a hint, absent if there is none
//	verified-copies     the versions and digests of the archive's objects that passed VerifyCopy
//	verification        the progress of VerifyLocal
//	log-start           the first entry that must be kept, and the Edge of the deleted segments
//	snapshots/*         encoded states, named DIGEST-INDEX, time and SHA-256; immutable
//	partial-HEIGHT      the frames of an incomplete segment before a gap, until it is restored
//
// The name of a segment file gives its range, so the directory listing is the
// only catalog, and a rename is the only commit point.
//
// Invariants:
//
//  1. The tip is certified, and is the last block of the open frame.
//  2. The active segment and the frames in memory are contiguous up to the tip.
//     Earlier segments may be missing, and any may be damaged: see Gaps and Restore.
//  3. The tail is replaced only after every earlier frame is durable.
//  4. A sealed file is never modified, so it may be a hard link.
//  5. No stored byte is returned without passing its checksum.
//  6. A segment is deleted only if it ends at or before the durable minimum index, and after its Edge is durable.
//
// All I/O runs on the caller's goroutine, so a simulator can replay it. One
// goroutine at a time may call Append or AppendAfterGap; all other methods are
// safe for concurrent use.
package logstore

import "errors"

// ErrOutOfRange means that the data lies beyond the tip.
var ErrOutOfRange = errors.New("beyond the end of the log")
