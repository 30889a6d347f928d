package logstore

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// ErrArchiveFailed is ErrUnavailable for evicted data that the archive may still supply later.
var ErrArchiveFailed = fmt.Errorf("%w", segment.ErrUnavailable)

// ArchiveGate calls fetch, which waits for the archive. Its error fails the read.
type ArchiveGate func(fetch func()) error

// Reader reads a Store for one caller. It gets an evicted frame from the segment's holders if the archive fails.
type Reader struct {
	store *Store
	ctx   context.Context
	gate  ArchiveGate
}

// NewReader returns a Reader whose requests to the archive end with ctx, and pass through gate unless that is nil.
func (s *Store) NewReader(ctx context.Context, gate ArchiveGate) Reader { return Reader{s, ctx, gate} }

func (r Reader) newCursor() *cursor {
	return &cursor{store: r.store, ctx: r.ctx, gate: r.gate, asksHolders: true}
}

func (s *Store) newBackgroundReader() Reader { return s.NewReader(context.Background(), nil) }

// Prove is Reader.Prove without a context.
func (s *Store) Prove(index uint64) (*certificate.Certificate, error) {
	return s.newBackgroundReader().Prove(index)
}

// ReadHashes is Reader.ReadHashes without a context.
func (s *Store) ReadHashes(level int, start, end uint64) ([]segment.Hash, error) {
	return s.newBackgroundReader().ReadHashes(level, start, end)
}

// Lookup is Reader.Lookup without a context.
func (s *Store) Lookup(key certificate.RequestKey, idTime certificate.Timestamp) ([]uint64, error) {
	return s.newBackgroundReader().Lookup(key, idTime)
}

// ReadEntries is Reader.ReadEntries without a context.
func (s *Store) ReadEntries(start, end uint64) ([][]byte, error) {
	return s.newBackgroundReader().ReadEntries(start, end)
}

// FindPosition is Reader.FindPosition without a context.
func (s *Store) FindPosition(timestamp certificate.Timestamp) (segment.Position, error) {
	return s.newBackgroundReader().FindPosition(timestamp)
}

// FindCitations is Reader.FindCitations without a gate.
func (s *Store) FindCitations(ctx context.Context, key certificate.RequestKey, startIndex uint64) (indexes []uint64, end segment.Position, err error) {
	return s.NewReader(ctx, nil).FindCitations(key, startIndex)
}
