package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// From Rules5 the state keeps the leaf hash of each approval of one resource, until it expires or leaves the last
// certificate.RecentApprovalRange entries. A use repeats the approval's entry, so that hash replaces the QC.
// The table only spares a use its proof: a row that is gone, as after a flood of approvals, changes no decision.

// recentRowsPerEstimate is the number of rows that take as long to hash as a row of a table.
const recentRowsPerEstimate = 4

type recentApproval struct {
	index    uint64
	expiry   certificate.Timestamp
	leafHash certificate.Hash
}

// recentChunk is immutable. Its rows hold no pointer for the garbage collector to trace.
type recentChunk struct {
	rows       []recentApproval
	lastIndex  uint64
	lastExpiry certificate.Timestamp
}

// recentApprovals is sorted by index, and a copy of it is independent after expire. A row that fails isLive
// may stay in memory, and is in no snapshot, so the division into chunks is not part of the state.
type recentApprovals struct {
	chunks []*recentChunk
	open   rowBuffer[recentApproval]
	// time and firstIndex advance at the end of a block, so that the parent state alone says whether a use needs a proof.
	time       certificate.Timestamp
	firstIndex uint64
	// addedCount and lastExpiry cover the rows that were added since the table was empty.
	addedCount uint64
	lastExpiry certificate.Timestamp
}

func (r *recentApprovals) isLive(row *recentApproval) bool {
	return row.index >= r.firstIndex && r.time < row.expiry
}

func (r *recentApprovals) contains(index uint64, leafHash certificate.Hash) bool {
	rows := r.open.listRows()
	if offset := sort.Search(len(r.chunks), func(i int) bool { return r.chunks[i].lastIndex >= index }); offset < len(r.chunks) {
		rows = r.chunks[offset].rows
	}
	row := findRecentRow(rows, index)
	return row != nil && row.leafHash == leafHash && r.isLive(row)
}

// findRecentRow returns the row with index, or nil. Approvals are spread evenly over the log,
// so a scan from the interpolated offset has fewer cache misses than a binary search.
func findRecentRow(rows []recentApproval, index uint64) *recentApproval {
	if len(rows) == 0 || index < rows[0].index || index > rows[len(rows)-1].index {
		return nil
	}
	offset := int((index - rows[0].index) * uint64(len(rows)) / (rows[len(rows)-1].index - rows[0].index + 1))
	for rows[offset].index < index {
		offset++
	}
	for rows[offset].index > index {
		offset--
	}
	if rows[offset].index != index {
		return nil
	}
	return &rows[offset]
}

// add needs a higher index than every earlier row's.
func (r *recentApprovals) add(row recentApproval) {
	r.addedCount, r.lastExpiry = r.addedCount+1, max(r.lastExpiry, row.expiry)
	if full := r.open.add(row); full != nil {
		last := slices.MaxFunc(full, func(a, b recentApproval) int { return cmp.Compare(a.expiry, b.expiry) })
		r.chunks = append(r.chunks, &recentChunk{full, row.index, last.expiry})
	}
}

// expire ends the block that has the time now and the given log size.
func (r *recentApprovals) expire(now certificate.Timestamp, logSize uint64) {
	if r.lastExpiry <= now {
		*r = recentApprovals{}
	}
	r.time, r.firstIndex = now, logSize-min(logSize, certificate.RecentApprovalRange)
	for len(r.chunks) > 0 && (r.chunks[0].lastIndex < r.firstIndex || r.chunks[0].lastExpiry <= now) {
		r.chunks = r.chunks[1:]
	}
	r.chunks = slices.Clip(r.chunks)
}

// recordApproval adds the entry at e.logSize, if that approves an action on one resource.
func (e *executor) recordApproval(entry []byte) {
	if e.Rules() < certificate.Rules5 {
		return
	}
	if expiry, ok := certificate.PeekApproval(entry); ok {
		e.recentApprovals.add(recentApproval{e.logSize, expiry, merkle.HashLeaf(entry)})
	}
}

// recentApprovalSection has the body added_count: u64 ‖ last_expiry: time ‖ (distance: u32 ‖ expiry: time ‖ leaf_hash)* ‖ 0: u32.
// The distance of a row is the log size minus its index.
var recentApprovalSection = snapshotSection{
	name: "recent_approvals",
	countRows: func(d *Directory) int {
		return divideUp(int(min(d.recentApprovals.addedCount, certificate.RecentApprovalRange)), recentRowsPerEstimate)
	},
	writeRows: func(d *Directory, stream *codec.Stream) { d.recentApprovals.write(stream, d.logSize) },
	read: func(d *Directory, input *cryptobyte.String) bool {
		ok := d.recentApprovals.read(input, d.logSize)
		d.recentApprovals.expire(d.time, d.logSize)
		return ok
	},
}

func (r *recentApprovals) write(stream *codec.Stream, logSize uint64) {
	stream.AddUint64(r.addedCount)
	stream.AddUint64(uint64(r.lastExpiry))
	var encoded []byte
	for _, chunk := range append(slices.Clip(r.chunks), &recentChunk{rows: r.open.listRows()}) {
		encoded = encoded[:0]
		for i := range chunk.rows {
			if row := &chunk.rows[i]; r.isLive(row) {
				encoded = binary.BigEndian.AppendUint32(encoded, uint32(logSize-row.index))
				encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(row.expiry)), row.leafHash[:]...)
			}
		}
		stream.AddBytes(encoded)
		stream.EndRow()
	}
	stream.AddUint32(0)
}

func (r *recentApprovals) read(input *cryptobyte.String, logSize uint64) bool {
	var addedCount uint64
	var lastExpiry certificate.Timestamp
	var distance uint32
	ok := input.ReadUint64(&addedCount) && codec.ReadInt64(input, &lastExpiry) && input.ReadUint32(&distance)
	for maxDistance := min(logSize, certificate.RecentApprovalRange); ok && distance > 0; {
		row := recentApproval{index: logSize - uint64(distance)}
		ok = uint64(distance) <= maxDistance && codec.ReadInt64(input, &row.expiry) && input.CopyBytes(row.leafHash[:])
		r.add(row)
		maxDistance = uint64(distance) - 1
		ok = ok && input.ReadUint32(&distance)
	}
	r.addedCount, r.lastExpiry = addedCount, lastExpiry
	return ok
}
