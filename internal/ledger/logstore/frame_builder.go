package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// frameBuilder cuts a chain of blocks into frames.
type frameBuilder struct {
	layout Layout
	closed []*Frame
	open   Frame
}

// newFrameBuilder returns a builder whose first frame starts after parent.
func newFrameBuilder(layout Layout, parent *certificate.Header, frontier *merkle.Frontier) *frameBuilder {
	return &frameBuilder{layout: layout, open: Frame{Parent: *parent, Last: *parent, Frontier: *frontier}}
}

// CheckGenesis returns an error if no store can hold the genesis entries.
func CheckGenesis(genesis certificate.Header, entries [][]byte) error {
	_, err := newGenesisBuilder(DefaultLayout, genesis, entries)
	return err
}

func newGenesisBuilder(layout Layout, genesis certificate.Header, entries [][]byte) (*frameBuilder, error) {
	builder := &frameBuilder{layout: layout}
	if err := checkBlockSize(entries, maxGenesisBytes); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	builder.open.appendBlock(&certificate.Block{Header: genesis, Entries: entries})
	if uint64(len(entries)) != genesis.LogSize || builder.open.buildIndex() != nil {
		return nil, fmt.Errorf("the %d genesis entries do not match the root of council %s", len(entries), genesis.CouncilID)
	}
	if size := len(builder.open.Encode()); size > MaxFrameSize {
		return nil, fmt.Errorf("genesis: %d bytes after compression exceed the limit of %d", size, MaxFrameSize)
	}
	return builder, nil
}

func (b *frameBuilder) appendBlocks(blocks []*certificate.Block, qc *certificate.QC) error {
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
	last := &b.open.Last
	if qc.Kind != certificate.KindCommit || qc.Epoch != last.Epoch || qc.Height != last.Height || qc.Hash != last.Hash() {
		return fmt.Errorf("%s QC for height %d does not commit the block at height %d", qc.Kind, qc.Height, last.Height)
	}
	b.open.Certified = &certificate.CertifiedHeader{Header: *last, QC: *qc}
	// The root is cumulative, so one check covers every entry.
	return b.open.buildIndex()
}

func (b *frameBuilder) appendBlock(block *certificate.Block) error {
	parent := &b.open.Last
	summary := blockSummary{logSize: parent.LogSize + uint64(len(block.Entries)), time: block.Time, proposer: block.Proposer}
	expected := deriveHeader(parent, summary, block.Root)
	copySeal(&expected, &block.Header)
	if block.Header != expected || block.Time < parent.Time {
		return fmt.Errorf("it is not a child of the block at height %d", parent.Height)
	}
	if err := checkBlockSize(block.Entries, maxBlockBytes); err != nil {
		return err
	}
	if len(b.open.blocks) > 0 && b.layout.startsFrame(b.open.End(), PositionAfter(&block.Header), parent.Sealed, b.open.entryBytes) {
		closed := b.open
		closed.updateIndex()
		b.closed = append(b.closed, &closed)
		b.open = Frame{Parent: closed.Last, Frontier: closed.tree.Frontier()}
	}
	b.open.appendBlock(block)
	return nil
}

func checkBlockSize(entries [][]byte, maxByteCount int) error {
	if byteCount := countBytes(entries); byteCount > maxByteCount || len(entries) > maxFrameEntryCount/2 {
		return fmt.Errorf("%d entries of %d bytes exceed the limit of %d entries or %d bytes", len(entries), byteCount, maxFrameEntryCount/2, maxByteCount)
	}
	if i := slices.IndexFunc(entries, func(entry []byte) bool { return len(entry) > maxEntrySize }); i >= 0 {
		return fmt.Errorf("entry %d has %d bytes, above the limit of %d", i, len(entries[i]), maxEntrySize)
	}
	return nil
}

// publish makes the built frames the end of the log in v.
func (b *frameBuilder) publish(v *view) {
	v.closed = append(v.closed, b.closed...)
	v.unwrittenCount += len(b.closed)
	v.open = &b.open
}
