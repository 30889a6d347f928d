package segment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// FrameBuilder cuts a chain of blocks into frames.
type FrameBuilder struct {
	Layout Layout
	Closed []*Frame
	Open   Frame
}

// NewFrameBuilder returns a builder whose first frame starts after parent.
func NewFrameBuilder(layout Layout, parent *certificate.Header, frontier *merkle.Frontier) *FrameBuilder {
	return &FrameBuilder{Layout: layout, Open: Frame{Parent: *parent, Last: *parent, Frontier: *frontier}}
}

// CheckGenesis returns an error if no store can hold the genesis entries.
func CheckGenesis(genesis certificate.Header, entries [][]byte) error {
	_, err := NewGenesisBuilder(DefaultLayout, genesis, entries)
	return err
}

// NewGenesisBuilder returns a builder whose open frame is the genesis block.
func NewGenesisBuilder(layout Layout, genesis certificate.Header, entries [][]byte) (*FrameBuilder, error) {
	builder := &FrameBuilder{Layout: layout}
	if err := checkBlockSize(entries, maxGenesisBytes); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	builder.Open.AppendBlock(&certificate.Block{Header: genesis, Entries: entries})
	if uint64(len(entries)) != genesis.LogSize || builder.Open.BuildIndex() != nil {
		return nil, fmt.Errorf("the %d genesis entries do not match the root of council %s", len(entries), genesis.CouncilID)
	}
	if size := len(builder.Open.Encode()); size > MaxFrameSize {
		return nil, fmt.Errorf("genesis: %d bytes after compression exceed the limit of %d", size, MaxFrameSize)
	}
	return builder, nil
}

// AppendBlocks checks that blocks continue the chain and that qc names the last, and adds them.
func (b *FrameBuilder) AppendBlocks(blocks []*certificate.Block, qc *certificate.QC) error {
	if len(blocks) == 0 || qc == nil {
		return errors.New("an append needs at least one block and a QC")
	}
	for i, block := range blocks {
		if block.Sealed && i < len(blocks)-1 {
			return fmt.Errorf("sealed block at height %d must be appended with its own QC", block.Height)
		}
		if err := b.appendBlock(block); err != nil {
			return fmt.Errorf("block at height %d: %w", block.Height, err)
		}
	}
	last := &b.Open.Last
	if qc.Kind != certificate.KindCommit || qc.Epoch != last.Epoch || qc.Height != last.Height || qc.Hash != last.Hash() {
		return fmt.Errorf("%s QC for height %d does not commit the block at height %d", qc.Kind, qc.Height, last.Height)
	}
	b.Open.Certified = &certificate.CertifiedHeader{Header: *last, QC: *qc}
	// The root is cumulative, so one check covers every entry.
	return b.Open.BuildIndex()
}

func (b *FrameBuilder) appendBlock(block *certificate.Block) error {
	parent := &b.Open.Last
	summary := blockSummary{logSize: parent.LogSize + uint64(len(block.Entries)), time: block.Time, proposer: block.Proposer}
	expected := deriveHeader(parent, summary, block.Root)
	copySeal(&expected, &block.Header)
	if block.Header != expected || block.Time < parent.Time {
		return fmt.Errorf("it is not a child of the block at height %d", parent.Height)
	}
	if err := checkBlockSize(block.Entries, maxBlockBytes); err != nil {
		return err
	}
	if len(b.Open.blocks) > 0 && b.Layout.startsFrame(b.Open.End(), PositionAfter(&block.Header), parent.Sealed, b.Open.entryBytes) {
		closed := b.Open
		closed.updateIndex()
		b.Closed = append(b.Closed, &closed)
		// Consecutive frames have about the same number of entries.
		capacity := min(len(closed.Entries)+len(closed.Entries)/4, 2<<b.Layout.FrameBits)
		b.Open = Frame{Parent: closed.Last, Frontier: closed.Tree.Frontier(), Entries: make([][]byte, 0, capacity), Fingerprints: make([]uint32, 0, capacity)}
		b.Open.Tree.Grow(capacity)
	}
	b.Open.AppendBlock(block)
	return nil
}

func checkBlockSize(entries [][]byte, maxByteCount int) error {
	if byteCount := countBytes(entries); byteCount > maxByteCount || len(entries) > maxFrameEntryCount/2 {
		return fmt.Errorf("%d entries of %d bytes exceed the limit of %d entries or %d bytes", len(entries), byteCount, maxFrameEntryCount/2, maxByteCount)
	}
	if i := slices.IndexFunc(entries, func(entry []byte) bool { return len(entry) > MaxEntrySize }); i >= 0 {
		return fmt.Errorf("entry %d has %d bytes, above the limit of %d", i, len(entries[i]), MaxEntrySize)
	}
	return nil
}
