// Package segment defines the files of the log: frames, segments and their indexes. It has
// no store. Package logstore keeps a member's files, and package mirror an auditor's.
//
// A frame is a compressed run of whole blocks that can be verified by itself.
// A segment is a run of frames. Their boundaries are a function of the blocks
// (see Layout), so every member has the same ones.
//
// # Boundaries
//
// Integers are big-endian. docs/formats.md defines a header and a certified
// header, and logstore/testdata/v1 is a complete example store.
//
// The weight of a header is log_size + floor(height / 16). A block starts a
// segment if it is the genesis block, or if weight >> 20 differs from its
// parent's. It starts a frame if it starts a segment, if weight >> 10 differs from
// its parent's, if its parent is sealed, or if the current frame has at least
// 512 KiB of entries. Members have the same frames, but may store different QCs in them.
//
// A position is block_count, log_size and the time of the previous block in
// microseconds, as three uint64. All are 0 before genesis. A segment's name is its
// end position and then its start position, as six decimal numbers joined by "-".
// Counts and sizes are padded to 12 digits.
//
// # Records
//
//	magic     4 bytes  BWLF for a frame, BWLS for a seal, BWLI for an index footer,
//	                   BWLV for the progress of a verification, BWLA for segment-start, BWLR for log-start
//	version   1 byte   1
//	length    4 bytes  the size of the body
//	body
//	checksum  4 bytes  CRC-32C of all the fields before it
//
// The body of a seal is a certified header, and that of a progress is the pass's ID and the
// next height, as two uint64. That of segment-start is the council ID, the segment's start
// position, and its weight >> 20 as a uint64. That of log-start is the council ID, the minimum index
// as a uint64, and the position and the hashes of an Edge. A frame is at most 32 MiB, and its body is:
//
//	parent     the header before the first block; all zero in the genesis frame
//	frontier   a uint16 count, then the roots of the complete subtrees at
//	           parent.log_size, largest first
//	last       the header of the last block
//	certified  byte 0, or byte 1 and the certified header of a block in the frame;
//	           a sealed last block must be certified, except genesis
//	payload    the rest of the body: one Snappy block
//
// The payload has five columns. Counts follow from the heights and log sizes of
// parent and last. Varints are unsigned LEB128.
//
//  1. For each block, its proposer, in one byte.
//  2. For each block, its number of entries, as a varint.
//  3. For each block, its time minus the previous block's, as a varint.
//  4. For each entry, its size, as a varint.
//  5. The entries.
//
// A reader recomputes each header from its parent, these columns and the Merkle
// root, and must arrive at last. Only last can be sealed or name a new membership.
//
// # Segment index
//
// The index follows the last frame. Four arrays are concatenated and cut into
// pages of 4,092 bytes, the last one shorter. Each page is followed by its CRC-32C,
// continued from the value page number + 1, with pages numbered from 0. The
// elements of the arrays are:
//
//	frames   the end position, the uint64 end offset in the file, and the hash of
//	         the last header
//	nodes    each Merkle node of level 8 or higher whose last leaf is in the segment,
//	         ordered by last leaf and then by level
//	buckets  257 uint32: the first key record of each bucket, then the number of
//	         key records
//	keys     the low 3 bytes of a fingerprint, then the entry's 3-byte offset in the
//	         segment; grouped by bucket
//
// A fingerprint is the first 4 bytes of a request key, with 0 replaced by 1. Its
// high byte is the bucket. The file ends with a BWLI record whose body is the start
// position, the end position, the uint32 number of frames and the uint32 number of
// key records.
//
// An accepted review, cancellation, redemption or revocation has a second key
// record, whose fingerprint is bytes 4 to 7 of the key of the request that it cites.
// One record with the fingerprint 0 marks an index that has these. A segment of the
// first release has no marker, and a member scans its frames to find a request's history.
//
// In a segment that was sealed while frames in it awaited repair, every bucket starts
// after the last key record, and the nodes of those frames are zero.
package segment

import (
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

var (
	// ErrDamaged means that stored or received data failed verification.
	ErrDamaged = errors.New("log data is damaged")
	// ErrUnavailable means that the data lies in a segment that this store lacks.
	ErrUnavailable = errors.New("log data is not stored on this member")
	// ErrUnsupportedVersion means that intact data has an unknown format version.
	ErrUnsupportedVersion = errors.New("unsupported log format version")
)

// Hash is a SHA-256 digest.
type Hash = certificate.Hash
