package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

const (
	// A chunk ends early at the first QC after targetChunkBytes of blocks. A
	// source that sends maxChunkBytes without a QC has failed. That covers
	// two runs without one that meet at the end of a segment.
	targetChunkBytes = 24 << 20
	maxChunkBytes    = 2*segment.MaxUncertifiedBytes + segment.MaxFrameSize
	// minEntryMemory is what even an empty entry takes once it is decoded and hashed.
	minEntryMemory = 128
	// maxSmallBlockCount blocks usually fit a frame or two.
	maxSmallBlockCount = 32
	// chunkTimeout, for each worker that shares the link, ends a chunk at its last QC.
	chunkTimeout = 2 * time.Minute
	// locateBatchSize is the number of leaf hashes that locateFault reads at once.
	locateBatchSize = 16 * segment.TileWidth
)

var errChunkTimeout = errors.New("no QC within the timeout of a chunk")

// Fault reports that a source served data that is not the council's log.
type Fault struct {
	Source string `json:"source"`
	// Index is that of the first entry that differs from the log, if IsExact.
	// Otherwise the damage is at or after Index and not in an entry that could
	// be compared.
	Index   uint64 `json:"index"`
	IsExact bool   `json:"exact"`
	Cause   string `json:"cause"`
}

func (f *Fault) Error() string {
	if f.IsExact {
		return fmt.Sprintf("%s served a changed, dropped or reordered entry at index %d: %s", f.Source, f.Index, f.Cause)
	}
	return fmt.Sprintf("%s served damaged data at or after index %d: %s", f.Source, f.Index, f.Cause)
}

// isUnreadable reports whether err means that no source has served some blocks intact. Other blocks may be readable.
func isUnreadable(err error) bool {
	_, isFault := errors.AsType[*Fault](err)
	return isFault || errors.Is(err, ErrNoSource)
}

// chunk is a verified run of one or more blocks.
type chunk struct {
	start  position
	last   certificate.Header
	source string
	// These hold what the readMode asked for. The last frames may end after last.
	frames  []segment.CopiedFrame
	blocks  []*certificate.Block
	entries []indexedEntry
}

type indexedEntry struct {
	index uint64
	data  []byte
}

func newChunk(blocks []*certificate.Block) *chunk {
	return &chunk{start: getPositionBefore(blocks[0]), last: blocks[len(blocks)-1].Header, blocks: blocks}
}

func (c *chunk) countEntries() uint64 { return c.last.LogSize - c.start.LogSize }

// readMode selects what a read returns. Every mode verifies the same.
type readMode struct {
	// Without keepsBlocks or keepsFrames, every frame is decoded into the same memory, which stays in the processor's cache.
	keepsBlocks bool
	keepsFrames bool
	// workerCount, if set, replaces Config.WorkerCount in a scan.
	workerCount int
	// leavesActions makes scanRecords leave the settled actions unparsed, in chunk.entries.
	leavesActions bool
	// parsesEntries means that each selected entry becomes a Record. scanRecords sets it.
	parsesEntries bool
	// skipsRetries asks each source once, without waiting for Config.Timeout.
	skipsRetries bool
	// salvaged supplies the frames that it has, before any other source.
	salvaged salvagedFrames
	// selectEntry, if set, chooses the entries to copy. It sees them before they are verified.
	selectEntry func(entry []byte) bool
	// query, if set, lets a scan pass selectEntry only the entries of those buckets, where the search index proves them complete.
	query searchindex.Query
}

var (
	keepBlocks    = readMode{keepsBlocks: true}
	discardBlocks = readMode{}
)

// readChunk returns the blocks from height start, and below end. It may return
// fewer, but at least one. They are ancestors of tip, or tip itself.
func (r *Reader) readChunk(ctx context.Context, tip *certificate.Header, start, end uint64, mode readMode) (*chunk, error) {
	isMissingInArchive := false
	if r.config.Archive != nil {
		result, err := r.readArchivedChunk(ctx, tip, start, end, mode)
		_, isFault := errors.AsType[*Fault](err)
		// The members have what is too recent for the archive or damaged in it. Any
		// other error would silently move the whole load to them.
		if err == nil || !isFault && !errors.Is(err, segment.ErrUnavailable) {
			return result, err
		}
		isMissingInArchive = !isFault
	}
	size := bulkRead
	if end-start <= maxSmallBlockCount {
		size = smallRead
	}
	result, err := retryUntilTimeout(ctx, r, r.getReadTimeout(mode), func() (*chunk, []error) {
		return readHedged(ctx, r, size, r.listBlockSources(), func(ctx context.Context, member logSource) (*chunk, error) {
			return r.readChunkWithSalvage(ctx, member.String(), member, tip, chunkRead{start: start, end: end, mode: mode})
		})
	})
	if err == nil && isMissingInArchive && result.last.LogSize+r.archiveLagLimit < tip.LogSize {
		r.archiveWarning.Do(func() {
			r.config.OnWarning(fmt.Errorf("the archive lacks old entries, such as those near index %d, so the members serve them; check its URL", result.last.LogSize))
		})
	}
	return result, err
}

func (r *Reader) getReadTimeout(mode readMode) time.Duration {
	if mode.skipsRetries {
		return 0
	}
	return r.config.Timeout
}

// readArchivedChunk repeats a read that failed for a transient cause, until its timeout.
func (r *Reader) readArchivedChunk(ctx context.Context, tip *certificate.Header, start, end uint64, mode readMode) (*chunk, error) {
	var finalErr error
	result, err := retryUntilTimeout(ctx, r, r.getReadTimeout(mode), func() (*chunk, []error) {
		result, err := r.readChunkWithSalvage(ctx, "the archive", r.config.Archive, tip, chunkRead{start: start, end: end, mode: mode})
		if _, isFault := errors.AsType[*Fault](err); err == nil || isFault || errors.Is(err, segment.ErrUnavailable) || archive.IsRefusal(err) {
			finalErr = err
			return result, nil
		}
		return nil, []error{labelError("the archive", err)}
	})
	return result, errors.Join(err, finalErr)
}

func (r *Reader) readChunkFrom(ctx context.Context, name string, source FrameSource, tip *certificate.Header, read *chunkRead) (*chunk, error) {
	read.result.source, read.council, read.layout = name, r.config.Council(), r.layout
	if _, isHeld := r.findHeldStart(tip); isHeld {
		read.heldTip = tip
	}
	err := read.fetchFrames(ctx, source, chunkTimeout*time.Duration(r.config.WorkerCount))
	if err == nil {
		err = r.authenticateHeader(ctx, tip, read.certified)
	}
	if errors.Is(err, segment.ErrDamaged) && ctx.Err() == nil { // the cause of ctx may be another source's damage
		fault := r.locateFault(ctx, tip, read.frames)
		fault.Source, fault.Cause = name, err.Error()
		if !fault.IsExact {
			fault.Index = max(fault.Index, read.suspectIndex)
		}
		if r.config.Source == nil { // there is no other source to go on with
			r.config.OnWarning(fault)
		}
		return nil, fault
	}
	if err != nil {
		return nil, err
	}
	result := read.result
	if read.certified.Header.Height < result.last.Height {
		result.last = read.certified.Header
	}
	if read.mode.keepsBlocks {
		result.blocks = result.blocks[:result.last.Height+1-read.start]
	}
	result.entries = result.entries[:sort.Search(len(result.entries), func(i int) bool { return result.entries[i].index >= result.last.LogSize })]
	return &result, nil
}

// chunkRead collects frames that form a chain up to a QC.
type chunkRead struct {
	start, end uint64
	mode       readMode
	council    *certificate.Council
	layout     segment.Layout
	// heldTip, if not nil, is authentic without a QC, which may be in a deleted segment.
	heldTip *certificate.Header

	// frames are encoded, for locateFault. frame is the last of them.
	frames [][]byte
	frame  *segment.Frame
	// result has the blocks of frames from start and below end, some of which may follow certified.
	result chunk
	// suspectIndex is the first index of a frame that contradicts itself, or 0.
	suspectIndex uint64
	// buffer is the memory for the next selected entries.
	buffer    []byte
	byteCount int
	certified *certificate.CertifiedHeader
}

func (c *chunkRead) isComplete() bool {
	return c.certified != nil && (c.certified.Header.Height+1 >= c.end || c.byteCount >= targetChunkBytes)
}

func (c *chunkRead) fetchFrames(ctx context.Context, source FrameSource, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errChunkTimeout)
	defer cancel()
	defer func() {
		if errors.Is(context.Cause(ctx), errChunkTimeout) && c.certified != nil && !errors.Is(err, segment.ErrDamaged) {
			err = nil // the scan reads the rest as another chunk
		}
	}()
	// The QC that covers the last block may be in a later frame.
	for height := c.start; !c.isComplete(); height = c.frame.Last.Height + 1 {
		frameCount := len(c.frames)
		for data, err := range source.ReadFrames(ctx, height, max(height, c.end-1)) {
			if err == nil {
				err = c.addFrame(data)
			}
			if err != nil || c.isComplete() {
				return err
			}
		}
		if len(c.frames) == frameCount {
			return fmt.Errorf("height %d: %w", height, segment.ErrUnavailable)
		}
	}
	return nil
}

func (c *chunkRead) addFrame(data []byte) error {
	var previousParent, previousLast certificate.Header
	if c.frame != nil {
		previousParent, previousLast = c.frame.Parent, c.frame.Last
	}
	if c.frame == nil || c.mode.keepsBlocks || c.mode.keepsFrames {
		c.frame = new(segment.Frame)
	}
	frame := c.frame
	if err := frame.Parse(data); err != nil {
		return err
	}
	switch {
	case len(c.frames) == 0:
		if frame.FirstHeight() > c.start || frame.Last.Height < c.start {
			return fmt.Errorf("received heights %d to %d, expected %d", frame.FirstHeight(), frame.Last.Height, c.start)
		}
	case frame.Parent == previousParent:
		// The source was behind, and has now sent a longer version of its last frame.
		return fmt.Errorf("height %d: %w", previousLast.Height+1, segment.ErrUnavailable)
	case frame.Parent != previousLast:
		return fmt.Errorf("%w: the frame at height %d does not follow the one before", segment.ErrDamaged, frame.FirstHeight())
	}
	c.frames = append(c.frames, data)
	if err := frame.WalkChain(c.addBlock); err != nil {
		c.suspectIndex = frame.FirstIndex()
		return err
	}
	if c.mode.keepsFrames {
		if err := c.layout.CheckInterior(frame); err != nil {
			return err
		}
		copied, err := segment.NewCopiedFrame(frame, data, func(certified *certificate.CertifiedHeader) error { return verifyQC(c.council, certified) })
		if err != nil {
			return err
		}
		c.result.frames = append(c.result.frames, copied)
	}
	if c.byteCount > maxChunkBytes {
		return fmt.Errorf("%w: no QC within %d bytes from height %d", segment.ErrDamaged, maxChunkBytes, c.start)
	}
	if frame.Certified != nil && frame.Certified.Header.Height >= c.start {
		c.certified = frame.Certified
	}
	if c.heldTip != nil && frame.Last == *c.heldTip {
		c.certified = &certificate.CertifiedHeader{Header: *c.heldTip}
	}
	return nil
}

func (c *chunkRead) addBlock(block *certificate.Block) {
	c.byteCount += max(block.EncodedSize(), minEntryMemory*len(block.Entries))
	if block.Height < c.start || block.Height >= c.end {
		return
	}
	if block.Height == c.start {
		c.result.start = getPositionBefore(block)
	}
	c.result.last = block.Header
	if c.mode.keepsBlocks {
		c.result.blocks = append(c.result.blocks, new(*block))
	}
	for i := 0; c.mode.selectEntry != nil && i < len(block.Entries); i++ {
		if entry := block.Entries[i]; c.mode.selectEntry(entry) {
			if cap(c.buffer) < len(entry) {
				c.buffer = make([]byte, 0, 4*certificate.MaxEntrySize)
			}
			data := append(c.buffer, entry...)
			c.buffer = data[len(data):]
			c.result.entries = append(c.result.entries, indexedEntry{block.FirstIndex() + uint64(i), slices.Clip(data)})
		}
	}
}

// authenticateHeader checks that certified belongs to the log of tip. A QC of the
// latest membership shows that, and so does a transition in the trust root. The
// keys of an earlier membership may have leaked, so the root that they certified
// must also be a prefix of the tip's, which authenticates only the entries.
func (r *Reader) authenticateHeader(ctx context.Context, tip *certificate.Header, certified *certificate.CertifiedHeader) error {
	council, header := r.config.Council(), &certified.Header
	_, isHeld := r.findHeldStart(tip)
	if isHeld && *header == *tip {
		return nil
	}
	if err := verifyQC(council, certified); err != nil {
		return err
	}
	if !council.NeedsLinkToSeal(header) || *header == *tip {
		return nil
	}
	if seal := council.FindRetiringSeal(header); header.Height < seal.Height && header.LogSize <= seal.LogSize {
		tree := newTree(tip.LogSize, tip.Root)
		if header.LogSize > tip.LogSize { // the keys were retired after tip was fetched
			tree = newTree(seal.LogSize, seal.Root)
		} else if isHeld && header.Height < tip.Height { // the frames between tip and seal may be deleted
			seal = tip
		}
		if isPrefix, err := r.isPrefix(ctx, tree, seal, header); err != nil || isPrefix {
			return err
		}
	}
	return fmt.Errorf("%w: retired keys certified a header at height %d that is not in the log", segment.ErrDamaged, header.Height)
}

// verifyQC is Council.VerifyQC, and reports an invalid QC as damage. An unknown
// membership is no damage, because the trust root may be out of date.
func verifyQC(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	err := council.VerifyQC(certified)
	if err == nil || errors.Is(err, certificate.ErrUnknownMembership) {
		return err
	}
	return fmt.Errorf("%w: %w", segment.ErrDamaged, err)
}

// locateFault compares the entries of frames, which are consecutive, with the
// leaf hashes of tip's log.
func (r *Reader) locateFault(ctx context.Context, tip *certificate.Header, frames [][]byte) *Fault {
	var (
		entries [][]byte
		first   uint64
	)
	for i, data := range frames {
		frame, err := segment.ParseFrame(data)
		if err != nil {
			break
		}
		if entries = append(entries, frame.Entries...); i == 0 {
			first = frame.FirstIndex()
		}
	}
	end := min(first+uint64(len(entries)), tip.LogSize)
	for start := first; start < end; start += locateBatchSize {
		var storedIndexes []int64
		for index := start; index < min(start+locateBatchSize, end); index++ {
			storedIndexes = append(storedIndexes, tlog.StoredHashIndex(0, int64(index)))
		}
		leaves, err := readTree(ctx, r, newTree(tip.LogSize, tip.Root), func(hashes tlog.HashReader) ([]tlog.Hash, error) {
			return hashes.ReadHashes(storedIndexes)
		})
		if err != nil {
			return &Fault{Index: start}
		}
		for i, leaf := range leaves {
			if index := start + uint64(i); merkle.HashLeaf(entries[index-first]) != certificate.Hash(leaf) {
				return &Fault{Index: index, IsExact: true}
			}
		}
	}
	return &Fault{Index: first}
}
