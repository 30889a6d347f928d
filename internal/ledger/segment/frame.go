package segment

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// Frame is a run of consecutive blocks of one epoch. It holds two complete
// headers; the ones between them are recomputed from the entries.
//
// A verified frame is only consistent with itself. It belongs to a council's
// log if Last is, or is an ancestor of, a header that the council certified.
type Frame struct {
	// Parent is the header before the first block. It is zero in the genesis
	// frame, which holds the block at height 0 alone.
	Parent certificate.Header
	// Frontier describes the log before the first entry.
	Frontier merkle.Frontier
	// Last is the header of the last block.
	Last certificate.Header
	// Certified is the last block of the frame for which a commit QC is known,
	// or nil. This package never verifies the signatures of a parsed frame.
	Certified *certificate.CertifiedHeader
	Entries   [][]byte

	blocks     []blockSummary
	entryBytes int
	// payload backs the entries of a parsed frame.
	payload []byte
	// updateTree sets tree, and updateIndex also one fingerprint for each entry, and citations.
	Tree         merkle.Extension
	Fingerprints []uint32
	Citations    []keyRecord
}

// blockSummary holds the header fields that cannot be recomputed.
type blockSummary struct {
	logSize  uint64
	time     certificate.Timestamp
	proposer certificate.MemberID
}

// FirstHeight returns the height of the first block.
func (f *Frame) FirstHeight() uint64 { return f.Start().BlockCount }

// FirstIndex returns the log index of Entries[0].
func (f *Frame) FirstIndex() uint64 { return f.Frontier.Size() }

// Start returns the position before the first block.
func (f *Frame) Start() Position {
	if f.IsGenesis() {
		return Position{}
	}
	return PositionAfter(&f.Parent)
}

// End returns the position after the last block.
func (f *Frame) End() Position { return PositionAfter(&f.Last) }

// IsGenesis reports whether f holds the genesis block.
func (f *Frame) IsGenesis() bool { return f.Last.Height == 0 }

// GetBlockEnd returns the position after the block with ordinal in f.
func (f *Frame) GetBlockEnd(ordinal int) Position {
	block := &f.blocks[ordinal]
	return Position{BlockCount: f.FirstHeight() + uint64(ordinal) + 1, LogSize: block.logSize, Time: block.time}
}

func (f *Frame) getBlockEntries(ordinal int) [][]byte {
	start, end := uint64(0), f.blocks[ordinal].logSize-f.FirstIndex()
	if ordinal > 0 {
		start = f.blocks[ordinal-1].logSize - f.FirstIndex()
	}
	return f.Entries[start:end:end]
}

// FindBlock returns the ordinal of the selected block, which must be in f.
func (f *Frame) FindBlock(block Target) int {
	return sort.Search(len(f.blocks), func(i int) bool { return block.IsBefore(f.GetBlockEnd(i)) })
}

// AppendBlock adds block without any check. Like updateIndex, it
// only appends to the slices of f, so earlier
// copies of f stay valid.
func (f *Frame) AppendBlock(block *certificate.Block) {
	f.Last = block.Header
	f.blocks = append(f.blocks, blockSummary{block.LogSize, block.Time, block.Proposer})
	f.Entries = append(f.Entries, block.Entries...)
	f.entryBytes += countBytes(block.Entries)
}

// updateTree hashes the entries that tree lacks. It does not write to a frame
// whose tree is complete, so the store's frames can be verified concurrently.
func (f *Frame) updateTree() {
	if f.Tree.Size() == f.FirstIndex()+uint64(len(f.Entries)) {
		return
	}
	if f.Tree.Size() <= f.FirstIndex() {
		f.Tree.Reset(&f.Frontier)
	}
	f.Tree.Append(f.Entries[f.Tree.Size()-f.FirstIndex():])
}

// updateIndex adds the entries that tree and fingerprints lack.
func (f *Frame) updateIndex() {
	f.updateTree()
	f.UpdateKeys()
}

// UpdateKeys computes the key records of the entries that lack them.
func (f *Frame) UpdateKeys() {
	entries := f.Entries[len(f.Fingerprints):]
	f.Fingerprints = slices.Grow(f.Fingerprints, len(entries))
	for _, entry := range entries {
		summary, err := certificate.PeekEntry(entry)
		if err != nil || !summary.Kind.HasRequest() {
			f.Fingerprints = append(f.Fingerprints, noFingerprint)
			continue
		}
		if key, isCitation := GetCitedKey(&summary); isCitation {
			f.Citations = append(f.Citations, keyRecord{ComputeCitationFingerprint(key), uint32(len(f.Fingerprints))})
		}
		f.Fingerprints = append(f.Fingerprints, ComputeFingerprint(summary.Key()))
	}
}

// BuildIndex is VerifyEntries that also computes the fingerprints.
func (f *Frame) BuildIndex() error {
	f.updateIndex()
	return f.VerifyEntries()
}

// VerifyEntries checks that Entries lead from Parent.Root to Last.Root. It
// does not check how they are divided into blocks. The frame keeps the hashes,
// so Entries must not be modified afterwards.
func (f *Frame) VerifyEntries() error {
	f.updateTree()
	if frontier := f.Tree.Frontier(); frontier.Root() != f.Last.Root {
		return fmt.Errorf("%w: entries [%d, %d) do not match the root at height %d", ErrDamaged, f.FirstIndex(), f.Last.LogSize, f.Last.Height)
	}
	return nil
}

// FindNode returns a Merkle node that Entries complete or Frontier has. VerifyEntries must have run.
func (f *Frame) FindNode(level int, index uint64) (Hash, bool) { return f.Tree.FindNode(level, index) }

// VerifyChain is VerifyEntries that also recomputes every header, and checks
// that the chain from Parent passes through Certified and ends at Last.
func (f *Frame) VerifyChain() error { return f.WalkChain(func(*certificate.Block) {}) }

// Blocks is VerifyChain that returns the blocks.
func (f *Frame) Blocks() ([]*certificate.Block, error) {
	storage := make([]certificate.Block, len(f.blocks))
	blocks := make([]*certificate.Block, 0, len(f.blocks))
	if err := f.WalkChain(func(block *certificate.Block) {
		storage[len(blocks)] = *block
		blocks = append(blocks, &storage[len(blocks)])
	}); err != nil {
		return nil, err
	}
	return blocks, nil
}

// WalkChain is VerifyChain that calls visit for each block, with a pointer that
// is valid only during the call. The blocks are verified only once it returns nil.
func (f *Frame) WalkChain(visit func(*certificate.Block)) error {
	if f.IsGenesis() {
		visit(&certificate.Block{Header: f.Last, Entries: f.Entries})
		return f.VerifyEntries()
	}
	if f.updateTree(); f.Tree.Size() != f.Last.LogSize {
		return f.VerifyEntries() // the caller has added or removed entries
	}
	sizes := make([]uint64, len(f.blocks))
	for i := range sizes {
		sizes[i] = f.blocks[i].logSize
	}
	block := certificate.Block{Header: f.Parent}
	header := &block.Header
	for i, root := range f.Tree.ComputeRoots(sizes) {
		*header, block.Entries = deriveHeader(header, f.blocks[i], root), f.getBlockEntries(i)
		if i == len(f.blocks)-1 {
			copySeal(header, &f.Last)
		}
		if f.Certified != nil && header.Height == f.Certified.Header.Height && *header != f.Certified.Header {
			return fmt.Errorf("%w: entries [%d, %d) and their blocks do not match the certified header at height %d",
				ErrDamaged, f.FirstIndex(), header.LogSize, header.Height)
		}
		visit(&block)
	}
	if *header != f.Last {
		return fmt.Errorf("%w: entries [%d, %d) and their blocks do not match the header at height %d",
			ErrDamaged, f.FirstIndex(), f.Last.LogSize, f.Last.Height)
	}
	return nil
}

// deriveHeader returns the unsealed child of parent.
func deriveHeader(parent *certificate.Header, summary blockSummary, root Hash) certificate.Header {
	return certificate.Header{
		CouncilID:          parent.CouncilID,
		MembershipHash:     parent.NextMembershipHash,
		NextMembershipHash: parent.NextMembershipHash,
		Epoch:              parent.ChildEpoch(),
		Height:             parent.Height + 1,
		Parent:             parent.Hash(),
		Proposer:           summary.proposer,
		Time:               summary.time,
		LogSize:            summary.logSize,
		Root:               root,
	}
}

func copySeal(destination, source *certificate.Header) {
	if source.Sealed {
		destination.Sealed, destination.NextMembershipHash = true, source.NextMembershipHash
	}
}

func countBytes(entries [][]byte) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry)
	}
	return byteCount
}

// HasTip reports whether the log can end in f.
func (f *Frame) HasTip() bool { return f.IsGenesis() || f.Certified != nil }

// CertifiesMoreOf reports whether f is a version of other with a later QC.
func (f *Frame) CertifiesMoreOf(other *Frame) bool {
	return f.Parent == other.Parent && f.Certified != nil && (other.Certified == nil || f.Certified.Header.Height > other.Certified.Header.Height)
}
