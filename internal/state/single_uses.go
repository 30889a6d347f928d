package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidwall/btree"
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// From Rules5 the use of an approval of one resource is a row of singleUses while that has room, and otherwise of
// Directory.uses, whose limits protect the principals from each other. A use repeats its approval's expiry, so
// one tree ordered by expiry serves both lookups and pruning, and its rows hold no pointer.

const (
	// maxSingleUseCount holds 4,600 uses a second with the default validity.
	maxSingleUseCount = 1 << 22
	// singleUseDegree keeps the leaves small, because most rows copy one.
	singleUseDegree = 16
	// singleUsesPerEstimate is the number of rows that take as long to hash as a row of a table.
	singleUsesPerEstimate = 8
)

type singleUse struct {
	expiry        certificate.Timestamp
	approvalIndex uint64
	// packedUse is twice the distance from the approval to its use, plus 1 for a revocation.
	packedUse uint64
}

func newSingleUse(expiry certificate.Timestamp, approvalIndex uint64, value use) singleUse {
	row := singleUse{expiry, approvalIndex, (value.index - approvalIndex) << 1}
	if value.isRevoked {
		row.packedUse++
	}
	return row
}

func (u singleUse) unpackUse() use {
	return use{isRevoked: u.packedUse&1 == 1, index: u.approvalIndex + u.packedUse>>1}
}

func compareSingleUses(a, b singleUse) int {
	if a.expiry != b.expiry {
		return cmp.Compare(a.expiry, b.expiry)
	}
	return cmp.Compare(a.approvalIndex, b.approvalIndex)
}

// singleUses is a set of uses whose copies are independent. Rows enter and leave the tree in
// batches, so that a small block copies no path of it. The zero value is empty.
type singleUses struct {
	// tree is nil or immutable.
	tree   *btree.BTreeG[singleUse]
	buffer rowBuffer[singleUse]
}

func (s *singleUses) countTreeRows() int {
	if s.tree == nil {
		return 0
	}
	return s.tree.Len()
}

func (s *singleUses) countRows() int { return s.countTreeRows() + s.buffer.length }

func (s *singleUses) hasCapacity() bool { return s.countRows() < maxSingleUseCount }

// find may return the use of an approval that has expired.
func (s *singleUses) find(expiry certificate.Timestamp, approvalIndex uint64) (_ use, ok bool) {
	for _, row := range s.buffer.listRows() {
		if row.approvalIndex == approvalIndex {
			return row.unpackUse(), true
		}
	}
	if s.tree == nil {
		return use{}, false
	}
	row, ok := s.tree.Get(singleUse{expiry: expiry, approvalIndex: approvalIndex})
	return row.unpackUse(), ok
}

// copyTree replaces the tree by one that the caller may modify until it returns.
func (s *singleUses) copyTree() {
	if s.tree == nil {
		isLess := func(a, b singleUse) bool { return compareSingleUses(a, b) < 0 }
		s.tree = btree.NewBTreeGOptions(isLess, btree.Options{Degree: singleUseDegree, NoLocks: true})
		return
	}
	shared := *s.tree // Copy writes to its receiver
	s.tree = shared.Copy()
}

func (s *singleUses) add(row singleUse) {
	full := s.buffer.add(row)
	if full == nil {
		return
	}
	s.copyTree()
	var hint btree.PathHint
	for _, row := range slices.SortedFunc(slices.Values(full), compareSingleUses) {
		s.tree.SetHint(row, &hint)
	}
}

// prune removes up to maxCount expired rows from the tree, once a buffer's worth or all of them have expired.
func (s *singleUses) prune(now certificate.Timestamp, maxCount int) {
	if s.countTreeRows() == 0 {
		return
	}
	if last, _ := s.tree.GetAt(min(rowBufferLength, s.tree.Len()) - 1); now < last.expiry {
		return
	}
	s.copyTree()
	for range maxCount {
		if first, ok := s.tree.Min(); !ok || now < first.expiry {
			return
		}
		s.tree.PopMin()
	}
}

// singleUseSection has the rows of the tree and then those of the buffer, each as a bytes32 that
// holds three LEB128 varints a row: the zigzag differences of expiry and approvalIndex from the previous row, and packedUse.
var singleUseSection = snapshotSection{
	name:      "single_uses",
	countRows: func(d *Directory) int { return divideUp(d.singleUses.countRows(), singleUsesPerEstimate) },
	writeRows: func(d *Directory, stream *codec.Stream) { d.singleUses.write(stream) },
	read:      func(d *Directory, input *cryptobyte.String) bool { return d.singleUses.read(input) },
	fork:      func(d *Directory) { d.singleUses.prune(d.time, getPruneLimit(d.Rules())) },
}

func (s *singleUses) write(stream *codec.Stream) {
	scanTree := func(yield func(singleUse) bool) {
		if s.tree != nil {
			s.tree.Scan(yield)
		}
	}
	for _, rows := range []iter.Seq[singleUse]{scanTree, slices.Values(s.buffer.listRows())} {
		size := 0
		visitEncodedUses(rows, func(part []byte) { size += len(part) })
		stream.AddUint32(uint32(size))
		visitEncodedUses(rows, func(part []byte) {
			stream.AddBytes(part)
			stream.EndRow()
		})
	}
}

// visitEncodedUses passes the encoding of rows to visit in consecutive parts, which share one buffer.
func visitEncodedUses(rows iter.Seq[singleUse], visit func(part []byte)) {
	const partSize = 4 << 10
	var encoded []byte
	var previous singleUse
	for row := range rows {
		encoded = binary.AppendVarint(encoded, int64(row.expiry-previous.expiry))
		encoded = binary.AppendVarint(encoded, int64(row.approvalIndex-previous.approvalIndex))
		encoded, previous = binary.AppendUvarint(encoded, row.packedUse), row
		if len(encoded) >= partSize {
			visit(encoded)
			encoded = encoded[:0]
		}
	}
	visit(encoded)
}

func (s *singleUses) read(input *cryptobyte.String) bool {
	s.copyTree()
	return readSingleUses(input, func(row singleUse) { s.tree.Load(row) }) && readSingleUses(input, s.add)
}

func readSingleUses(input *cryptobyte.String, add func(singleUse)) bool {
	var encoded []byte
	if !readBytes32(input, &encoded) {
		return false
	}
	var row singleUse
	for reader := bytes.NewReader(encoded); reader.Len() > 0; {
		expiryStep, expiryErr := binary.ReadVarint(reader)
		indexStep, indexErr := binary.ReadVarint(reader)
		packedUse, useErr := binary.ReadUvarint(reader)
		if cmp.Or(expiryErr, indexErr, useErr) != nil {
			return false
		}
		row = singleUse{row.expiry + certificate.Timestamp(expiryStep), row.approvalIndex + uint64(indexStep), packedUse}
		add(row)
	}
	return true
}

// isSingleUse reports whether the next use of cited is a row of singleUses, whose rows never change.
func (d *Directory) isSingleUse(cited *citedApproval) bool {
	return cited.fleet == nil && cited.attempts == 0 && d.Rules() >= certificate.Rules5 && d.singleUses.hasCapacity()
}

// replaySingleUse applies the entry at e.logSize without parsing it, if that is a use with a citation, and reports whether
// it has. It must do what applyUse does. Such entries are nearly half of a log, and a replay applies them on one core.
func (e *executor) replaySingleUse(summary *certificate.EntrySummary) bool {
	citation, ok := summary.PeekCitation()
	if !ok || e.Rules() < certificate.Rules5 || !e.singleUses.hasCapacity() || certificate.MayHaveAttempts(citation.Entry) {
		return false
	}
	expiry, ok := certificate.PeekApproval(citation.Entry)
	if ok && summary.Outcome == certificate.OutcomeAccepted {
		if summary.AnnouncesResult() && !e.replayAttempt(summary, citation.Index) {
			return false
		}
		e.singleUses.add(newSingleUse(expiry, citation.Index, use{isRevoked: summary.RequestKind == certificate.RequestRevoke, index: e.logSize}))
	}
	return ok
}
