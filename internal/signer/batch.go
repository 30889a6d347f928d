package signer

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wal"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// maxBatchVoteCount leaves room in one wire.Votes for those that are signed between two calls of IsBatchFull.
	maxBatchVoteCount = wire.MaxStatementCount / 2
	maxBatchBytes     = 48 << 20
	maxDeferredBytes  = 1 << 20
)

// Batch is a group of WAL records that share one fsync, with the messages that
// wait for it.
type Batch struct {
	log       batchLog
	records   [][]byte
	byteCount int
	maxHeight uint64
	isDirty   bool
	isDurable bool
	// hasNewWatermarks makes Write record peerWatermarks, once however long the batch has waited.
	hasNewWatermarks bool

	messages []wire.Message
	votes    []certificate.SignedStatement
	blocks   []*certificate.Block

	state          State
	commitQC       *certificate.QC
	peerWatermarks []certificate.SignedStatement
}

func (b *Batch) addRecord(record []byte) {
	b.records = append(b.records, record)
	b.byteCount += len(record)
	b.isDirty = true
}

// IsBatchFull reports that the caller must add no blocks or votes until TakeBatch has returned the next batch.
func (s *Signer) IsBatchFull() bool {
	return len(s.next.votes) >= maxBatchVoteCount || s.next.byteCount >= maxBatchBytes
}

// Votes returns the votes that Release will return, for a checker to observe.
func (b *Batch) Votes() []certificate.SignedStatement { return b.votes }

// Blocks returns the blocks that the batch records. No message carries a block, so a simulation sees them here.
func (b *Batch) Blocks() []*certificate.Block { return b.blocks }

// StoreBlock records a block, so that it is durable before any later signature
// is released. It stays in the WAL until the log store holds its height.
func (s *Signer) StoreBlock(block *certificate.Block) {
	s.next.addRecord(encodeBlockRecord(block))
	s.next.maxHeight = max(s.next.maxHeight, block.Height)
	s.next.blocks = append(s.next.blocks, block)
}

// DeferBlock is StoreBlock for a member that does not vote yet. It causes
// no fsync of its own until maxDeferredBytes have accumulated.
func (s *Signer) DeferBlock(block *certificate.Block) {
	wasDirty := s.next.isDirty
	s.StoreBlock(block)
	s.next.isDirty = wasDirty || s.next.byteCount >= maxDeferredBytes
}

// StoreCommitQC records the highest commit QC with the next batch. It causes no
// fsync of its own.
func (s *Signer) StoreCommitQC(qc *certificate.QC) { s.commitQC = qc }

// StorePeerWatermarks records the highest watermark of each peer.
func (s *Signer) StorePeerWatermarks(watermarks []certificate.SignedStatement) {
	s.peerWatermarks = watermarks
	s.next.hasNewWatermarks, s.next.isDirty = true, true
}

// TakeBatch returns the next batch to write, or nil if there is none or one is
// in flight. The caller calls its Write and then Release.
func (s *Signer) TakeBatch() *Batch {
	if s.inFlight != nil || !s.next.isDirty {
		return nil
	}
	batch := s.next
	batch.log, batch.state, batch.commitQC, batch.peerWatermarks = s.log, s.current, s.commitQC, s.peerWatermarks
	s.next, s.inFlight = Batch{}, &batch
	return &batch
}

// Write makes the batch durable. storedHeight is the highest block that is
// durable in the log store. After an error the member must stop.
func (b *Batch) Write(storedHeight uint64) error {
	if b.hasNewWatermarks {
		b.records = append(b.records, encodeWatermarksRecord(b.peerWatermarks))
	}
	b.records = append(b.records, encodePositionRecord(&b.state, b.commitQC))
	err := b.log.writeBatch(&b.state, wal.Batch{
		Records:      b.records,
		State:        func() [][]byte { return encodeState(&b.state, b.commitQC, b.peerWatermarks) },
		IsBlock:      func(record []byte) bool { return record[0] == recordBlock },
		MaxHeight:    b.maxHeight,
		StoredHeight: storedHeight,
	})
	if err != nil {
		return fmt.Errorf("write the WAL: %w", err)
	}
	b.isDurable = true
	return nil
}

// Release returns the signed messages of a durable batch, for broadcast.
func (s *Signer) Release(batch *Batch) []wire.Message {
	if !batch.isDurable {
		panic("signer: Release of a batch that is not durable")
	}
	s.setReleased(batch.state)
	s.inFlight = nil
	if len(batch.votes) == 0 {
		return batch.messages
	}
	return append(batch.messages, &wire.Votes{Votes: batch.votes})
}
