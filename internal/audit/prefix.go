package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// isPrefix reports whether the log of header is a prefix of tree. seal is an authentic header of
// that log, above header. A tile has nodes of many frames, and one lost frame makes a source refuse
// all of it. So if no source serves the tiles, the proof is taken from the frames. Either height is 0 if unknown.
func (r *Reader) isPrefix(ctx context.Context, tree tlog.Tree, seal, header *certificate.Header) (bool, error) {
	if int64(header.LogSize) == tree.N {
		return header.Root == certificate.Hash(tree.Hash), nil
	}
	return retryUntilTimeout(ctx, r, r.config.Timeout, func() (bool, []error) {
		var stalledNames sync.Map
		members := r.listMembers()
		root, failures := readHedged(ctx, r, smallRead, members, func(ctx context.Context, member logSource) (tlog.Hash, error) {
			root, err := tlog.TreeHash(int64(header.LogSize), r.newTileHashReader(ctx, member, tree))
			if errors.Is(err, errStalled) {
				stalledNames.Store(member.String(), true)
			}
			return root, err
		})
		members = slices.DeleteFunc(members, func(member logSource) bool {
			_, isStalled := stalledNames.Load(member.String())
			return isStalled
		})
		if len(failures) == 0 || len(members) == 0 || ctx.Err() != nil {
			return certificate.Hash(root) == header.Root, failures
		}
		last := *seal
		if last.Height == 0 {
			tip, err := r.FetchTip(ctx)
			if err != nil {
				return false, failures
			}
			last.Height = tip.Height // it only bounds the search
		}
		if isProved, _ := readHedged(ctx, r, bulkRead, members, func(ctx context.Context, member logSource) (bool, error) {
			err := verifyPrefixWithFrames(ctx, member, &last, header)
			return err == nil, err
		}); isProved {
			return true, nil
		}
		return false, failures
	})
}

// isCheckpointPrefix is isPrefix for two checkpoints, which have no heights.
func (r *Reader) isCheckpointPrefix(ctx context.Context, smaller, larger *Observation) (bool, error) {
	return r.isPrefix(ctx, newTree(larger.LogSize, larger.Root),
		&certificate.Header{LogSize: larger.LogSize, Root: larger.Root}, &certificate.Header{LogSize: smaller.LogSize, Root: smaller.Root})
}

// verifyPrefixWithFrames checks a consistency proof from header to seal, whose nodes are from the frames of source.
func verifyPrefixWithFrames(ctx context.Context, source FrameSource, seal, header *certificate.Header) error {
	proof, err := tlog.ProveTree(int64(seal.LogSize), int64(header.LogSize), tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		if header.Height > 0 {
			return fetchNodes(ctx, source, indexes, header.Height, seal.Height)
		}
		// Without a height, the next leaf locates the frame that has all nodes to its left.
		hashes, err := fetchNodes(ctx, source, append([]int64{tlog.StoredHashIndex(0, int64(header.LogSize))}, indexes...), 0, seal.Height)
		return hashes[1:], err
	}))
	if err != nil {
		return err
	}
	return tlog.CheckTree(proof, int64(seal.LogSize), tlog.Hash(seal.Root), int64(header.LogSize), tlog.Hash(header.Root))
}

// proveWithFrames proves entry under the certified tip. It returns tileErr if no source has the frames either.
func (r *Reader) proveWithFrames(ctx context.Context, entry []byte, index uint64, tileErr error) (*Inclusion, error) {
	tip, err := r.fetchCertifiedTip(ctx, logrecord.Range{ToIndex: index + 1})
	if err != nil || index >= tip.Header.LogSize {
		return nil, tileErr
	}
	tree := newTree(tip.Header.LogSize, tip.Header.Root)
	path, failures := readHedged(ctx, r, bulkRead, r.listMembers(), func(ctx context.Context, member logSource) (tlog.RecordProof, error) {
		leafHash := tree.Hash // a tree of one leaf needs no read
		path, err := tlog.ProveRecord(tree.N, int64(index), tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
			// The leaf comes first, because its frame has all its left siblings.
			indexes = append([]int64{tlog.StoredHashIndex(0, int64(index))}, indexes...)
			hashes, err := fetchNodes(ctx, member, indexes, 0, tip.Header.Height)
			leafHash = hashes[0]
			return hashes[1:], err
		}))
		if err != nil {
			return nil, err
		}
		return path, tlog.CheckRecord(path, tree.N, tree.Hash, int64(index), leafHash)
	})
	if len(failures) > 0 {
		return nil, tileErr
	}
	proof := &certificate.Certificate{Entry: entry, Index: index, Proof: convertHashes[certificate.Hash](path), CertifiedHeader: *tip}
	if proof.VerifyInclusion() != nil {
		return nil, fmt.Errorf("%w, as the frames show; no source served valid tiles: %s", newOtherEntryError(index), tileErr.Error())
	}
	r.config.OnWarning(fmt.Errorf("the proof is a certificate, because no source served valid tiles: %w", tileErr))
	return NewCertifiedInclusion(proof), nil
}

// fetchNodes returns the unauthenticated nodes with the stored hash indexes, from the frames that hold firstHeight to lastHeight.
func fetchNodes(ctx context.Context, source FrameSource, indexes []int64, firstHeight, lastHeight uint64) ([]tlog.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	search := nodeSearch{source: source, indexes: indexes, hashes: make([]tlog.Hash, len(indexes))}
	return search.hashes, search.findNodes(ctx, firstHeight, lastHeight)
}

// nodeSearch collects unauthenticated Merkle nodes from frames. A frame has the nodes whose last leaf it holds, and its frontier.
type nodeSearch struct {
	source FrameSource
	// hashes has the node of each stored hash index of indexes, or zero.
	indexes []int64
	hashes  []tlog.Hash
	// ranges are those of the frames read so far.
	ranges []segment.SegmentRange
}

// findNodes fills s.hashes from the frames that hold firstHeight to lastHeight.
func (s *nodeSearch) findNodes(ctx context.Context, firstHeight, lastHeight uint64) error {
	// Their frontiers may have nodes of lost frames. A proof may need neither.
	for _, height := range []uint64{firstHeight, lastHeight} {
		if err := s.readFrame(ctx, height); errors.Is(err, errStalled) || errors.Is(err, ErrPermission) {
			return err
		}
	}
	if len(s.ranges) == 0 {
		return fmt.Errorf("heights %d and %d: %w", firstHeight, lastHeight, segment.ErrUnavailable)
	}
	for i, storedIndex := range s.indexes {
		level, index := tlog.SplitStoredHashIndex(storedIndex)
		leaf := merkle.LastLeaf(level, uint64(index))
		// A distant tip makes every step a bisection.
		search := blockSearch{low: firstHeight, high: lastHeight + 1, tipHeight: 2 * lastHeight}
		for s.hashes[i] == (tlog.Hash{}) {
			for _, known := range s.ranges {
				if known.End.LogSize <= leaf {
					search.low = max(search.low, known.End.BlockCount)
				} else {
					search.high = min(search.high, known.Start.BlockCount)
				}
			}
			if search.pruneFailures(); search.low >= search.high {
				return fmt.Errorf("no frame holds index %d: %w", leaf, segment.ErrUnavailable)
			}
			height, isLast := search.selectHeight()
			if err := s.readFrame(ctx, height); err != nil {
				if isLast || ctx.Err() != nil || errors.Is(err, errStalled) {
					return err
				}
				search.failedHeights = append(search.failedHeights, height)
			}
		}
	}
	return nil
}

// readFrame records the range and the nodes of the frame that holds height.
func (s *nodeSearch) readFrame(ctx context.Context, height uint64) error {
	for data, err := range s.source.ReadFrames(ctx, height, height) {
		var frame segment.Frame
		if err == nil {
			err = frame.Parse(data)
		}
		if err == nil {
			err = frame.VerifyEntries()
		}
		if err != nil {
			return err
		}
		if frame.FirstHeight() > height || frame.Last.Height < height {
			break
		}
		s.ranges = append(s.ranges, segment.SegmentRange{Start: frame.Start(), End: frame.End()})
		for i, storedIndex := range s.indexes {
			level, index := tlog.SplitStoredHashIndex(storedIndex)
			if hash, found := frame.FindNode(level, uint64(index)); found {
				s.hashes[i] = tlog.Hash(hash)
			}
		}
		return nil
	}
	return fmt.Errorf("height %d: %w", height, segment.ErrUnavailable)
}
