package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// maxTileFetchCount bounds the concurrent requests of one proof.
	maxTileFetchCount = 16
	cachedTileCount   = 256
)

var (
	// ErrNotInLog means that the log has another entry at the index.
	ErrNotInLog = errors.New("the entry is not in the council's log")

	errInvalidCheckpoint = errors.New("invalid checkpoint")
)

func (r *Reader) fetchCheckpointFrom(ctx context.Context, member logSource) (*certificate.Checkpoint, error) {
	return r.fetchAndVerifyNote(ctx, member, verifyCurrentCheckpoint)
}

// verifyCurrentCheckpoint keeps only the verified lines of note. It is published, and other
// verifiers refuse one with many unknown lines.
func verifyCurrentCheckpoint(council *certificate.Council, note []byte) (*certificate.Checkpoint, error) {
	checkpoint, err := council.VerifyCheckpoint(note)
	if err == nil {
		checkpoint.Note = certificate.EncodeCheckpoint(council.ID(), council.Membership(), checkpoint.Cosignatures)
	}
	return checkpoint, err
}

// verifyFinalCheckpoint is VerifyCheckpoint that also accepts retired keys for the log of the
// latest membership change, which council pins. A council that halts there has no other checkpoint.
func verifyFinalCheckpoint(council *certificate.Council, note []byte) (*certificate.Checkpoint, error) {
	checkpoint, err := verifyCurrentCheckpoint(council, note)
	if errors.Is(err, certificate.ErrSupersededMembership) {
		seal := &council.FindLastTransition(math.MaxUint64).Header
		if past, pastErr := verifyPastCheckpoint(council, string(note)); pastErr == nil && past.LogSize == seal.LogSize && past.Root == seal.Root {
			return past, nil
		}
	}
	return checkpoint, err
}

type noteVerifier func(council *certificate.Council, note []byte) (*certificate.Checkpoint, error)

func (r *Reader) fetchAndVerifyNote(ctx context.Context, member logSource, verifyNote noteVerifier) (*certificate.Checkpoint, error) {
	note, err := member.fetchNote(ctx)
	if err != nil {
		return nil, err
	}
	checkpoint, err := verifyNote(r.config.Council(), note)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidCheckpoint, err)
	}
	return checkpoint, nil
}

// FetchCheckpoint returns a verified checkpoint of at least minLogSize entries.
// A new entry takes about a second to reach one.
func (r *Reader) FetchCheckpoint(ctx context.Context, minLogSize uint64) (*certificate.Checkpoint, error) {
	deadline := time.Now().Add(r.config.Timeout)
	return tryMembers(ctx, r, smallRead, r.listMembers, func(ctx context.Context, member logSource) (*certificate.Checkpoint, error) {
		// A member that answers is asked again, so that none that is frozen delays the retry.
		for {
			checkpoint, err := r.fetchCheckpointFrom(ctx, member)
			if err != nil || checkpoint.LogSize >= minLogSize {
				return checkpoint, err
			}
			if !time.Now().Before(deadline) || wait.Sleep(ctx, retryDelay/2) != nil {
				return nil, fmt.Errorf("its checkpoint has %d entries, expected at least %d: %w", checkpoint.LogSize, minLogSize, segment.ErrUnavailable)
			}
		}
	})
}

// Inclusion proves that an entry is in the log.
type Inclusion struct {
	Entry []byte
	Index uint64
	// LogSize, Root, Time and SignerCount describe the checkpoint, or the certified header.
	LogSize     uint64
	Root        certificate.Hash
	Time        time.Time
	SignerCount int
	// Encoded is a tlog-proof file. It is a certificate if no current checkpoint covers Index, or no source has its tiles.
	Encoded []byte
}

// NewInclusion describes a verified tlog-proof.
func NewInclusion(proof *certificate.TlogProof, checkpoint *certificate.Checkpoint) *Inclusion {
	return &Inclusion{proof.Entry, proof.Index, checkpoint.LogSize, checkpoint.Root, checkpoint.Time, len(checkpoint.Cosignatures), proof.Encode()}
}

// NewCertifiedInclusion describes a verified certificate.
func NewCertifiedInclusion(proof *certificate.Certificate) *Inclusion {
	header := &proof.Header
	return &Inclusion{proof.Entry, proof.Index, header.LogSize, header.Root, header.Time.Time(), len(proof.QC.Signers), proof.Encode()}
}

// ReadEntry returns the verified entry at index.
func (r *Reader) ReadEntry(ctx context.Context, index uint64) ([]byte, error) {
	tip, err := r.fetchTipOrHeldTip(ctx, logrecord.Range{FromIndex: index, ToIndex: index + 1})
	if err != nil {
		return nil, err
	}
	return r.readEntry(ctx, tip, index)
}

// Prove returns a proof that entry is at index under a current checkpoint, or else under the certified
// tip, as in a halted council. It reads frames only if no source serves the tiles.
// If entry is not there, the error matches ErrNotInLog.
func (r *Reader) Prove(ctx context.Context, entry []byte, index uint64) (*Inclusion, error) {
	if index >= segment.MaxLogSize {
		return nil, fmt.Errorf("%w: index %d is out of range", ErrNotInLog, index)
	}
	checkpoint, err := r.FetchCheckpoint(ctx, index+1)
	if isCheckpointMissing(err) {
		return r.proveUnderTip(ctx, entry, index)
	}
	if err != nil {
		return nil, err
	}
	path, err := r.readPath(ctx, entry, index, checkpoint.LogSize, checkpoint.Root)
	if isUnreadable(err) {
		return r.proveWithFrames(ctx, entry, index, err)
	}
	if err != nil {
		return nil, err
	}
	return NewInclusion(&certificate.TlogProof{Entry: entry, Index: index, Proof: path, Checkpoint: checkpoint.Note}, checkpoint), nil
}

// isCheckpointMissing reports that FetchCheckpoint found none that is current and large enough.
func isCheckpointMissing(err error) bool {
	return errors.Is(err, ErrNoSource) || errors.Is(err, errNoCheckpoint) || errors.Is(err, segment.ErrUnavailable) ||
		errors.Is(err, certificate.ErrSupersededMembership)
}

func (r *Reader) proveUnderTip(ctx context.Context, entry []byte, index uint64) (*Inclusion, error) {
	tip, err := r.fetchCertifiedTip(ctx, logrecord.Range{ToIndex: index + 1})
	if err != nil {
		return nil, err
	}
	if index >= tip.Header.LogSize {
		return nil, newBeyondTipError(&tip.Header, index)
	}
	path, err := r.readPath(ctx, entry, index, tip.Header.LogSize, tip.Header.Root)
	if isUnreadable(err) {
		return r.proveWithFrames(ctx, entry, index, err)
	}
	if err != nil {
		return nil, err
	}
	return NewCertifiedInclusion(&certificate.Certificate{Entry: entry, Index: index, Proof: path, CertifiedHeader: *tip}), nil
}

func newBeyondTipError(tip *certificate.Header, index uint64) error {
	return fmt.Errorf("%w: the source ends before index %d, with %d entries at %s", ErrNoSource, index, tip.LogSize, tip.Time.Time().Format(time.RFC3339))
}

func (r *Reader) readPath(ctx context.Context, entry []byte, index, logSize uint64, root certificate.Hash) ([]certificate.Hash, error) {
	proof, err := readTree(ctx, r, newTree(logSize, root), func(hashes tlog.HashReader) (tlog.RecordProof, error) {
		return tlog.ProveRecord(int64(logSize), int64(index), hashes)
	})
	path := convertHashes[certificate.Hash](proof)
	// The path is authentic, so only the entry can be wrong.
	if err == nil && certificate.VerifyInclusion(entry, index, path, logSize, root) != nil {
		err = newOtherEntryError(index)
	}
	return path, err
}

func newOtherEntryError(index uint64) error {
	return fmt.Errorf("%w: index %d holds another entry", ErrNotInLog, index)
}

func newTree(logSize uint64, root certificate.Hash) tlog.Tree {
	return tlog.Tree{N: int64(logSize), Hash: tlog.Hash(root)}
}

// readPrefixRoot returns the root of the first logSize entries of tree.
func (r *Reader) readPrefixRoot(ctx context.Context, tree tlog.Tree, logSize uint64) (certificate.Hash, error) {
	if int64(logSize) == tree.N {
		return certificate.Hash(tree.Hash), nil
	}
	root, err := readTree(ctx, r, tree, func(hashes tlog.HashReader) (tlog.Hash, error) { return tlog.TreeHash(int64(logSize), hashes) })
	return certificate.Hash(root), err
}

// readTree runs read on hashes that are authenticated against tree. Each
// attempt takes all its tiles from one member, so a failure names the faulty member.
func readTree[T any](ctx context.Context, r *Reader, tree tlog.Tree, read func(tlog.HashReader) (T, error)) (T, error) {
	return tryMembers(ctx, r, smallRead, r.listMembers, func(ctx context.Context, member logSource) (T, error) {
		return read(r.newTileHashReader(ctx, member, tree))
	})
}

func (r *Reader) newTileHashReader(ctx context.Context, member tileSource, tree tlog.Tree) tlog.HashReader {
	return tlog.TileHashReader(tree, &tileReader{ctx, member, r.getTileCache(tree)})
}

// getTileCache returns the cache of tree, which replaces that of another tree.
// The chunks of a scan under retired keys share their upper tiles.
func (r *Reader) getTileCache(tree tlog.Tree) *lru.Cache[tlog.Tile, []byte] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tileCache == nil || r.cachedTree != tree {
		r.cachedTree = tree
		r.tileCache, _ = lru.New[tlog.Tile, []byte](cachedTileCount) // the size is positive
	}
	return r.tileCache
}

// tileSource supplies unauthenticated tiles.
type tileSource interface {
	fetchTile(ctx context.Context, tile tlog.Tile) ([]byte, error)
}

// tileReader implements tlog.TileReader.
type tileReader struct {
	ctx    context.Context
	member tileSource
	cache  *lru.Cache[tlog.Tile, []byte]
}

func (*tileReader) Height() int { return segment.TileHeight }

// SaveTiles receives tiles once they are authenticated.
func (t *tileReader) SaveTiles(tiles []tlog.Tile, data [][]byte) {
	for i, tile := range tiles {
		t.cache.Add(tile, data[i])
	}
}

func (t *tileReader) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	data := make([][]byte, len(tiles))
	group, ctx := errgroup.WithContext(t.ctx)
	group.SetLimit(maxTileFetchCount)
	for i, tile := range tiles {
		group.Go(func() (err error) {
			var isCached bool
			data[i], isCached = t.cache.Get(tile)
			if !isCached {
				data[i], err = t.member.fetchTile(ctx, tile)
			}
			return err
		})
	}
	return data, group.Wait()
}

func convertHashes[To, From ~[tlog.HashSize]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for i, hash := range hashes {
		converted[i] = To(hash)
	}
	return converted
}
