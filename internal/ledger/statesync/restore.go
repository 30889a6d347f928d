package statesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const initialSnapshotSizeLimit = 256 << 20

// snapshotLimit bounds what a peer can make this member buffer before the digest is checked.
// No constant bounds the state, so it doubles once an honest peer must have exceeded it.
type snapshotLimit struct {
	size int
	// exceededBy lists the peers that have sent more than size bytes.
	exceededBy []certificate.MemberID
}

func (l *snapshotLimit) recordExcess(id certificate.MemberID, faultLimit int) {
	if !slices.Contains(l.exceededBy, id) {
		l.exceededBy = append(l.exceededBy, id)
	}
	if len(l.exceededBy) > faultLimit {
		*l = snapshotLimit{size: 2 * l.size}
	}
}

// restoreFromPeers rebuilds the state from a peer's snapshot, and skips the
// history that the snapshot makes unnecessary. Repair fetches that later. While
// no peer serves a snapshot, it extends or replays the log block by block.
func (c *Client) restoreFromPeers(ctx context.Context, peers *peerSet, target *certificate.Header) error {
	var (
		snapshot    *ledger.SnapshotFile
		anchor      *certificate.Header
		hasRefusals bool
	)
	fetch := func(ctx context.Context, peers *peerSet) error {
		return peers.tryPeers(ctx, func(source *peer) (err error) {
			snapshot, anchor, err = c.fetchSnapshot(ctx, source, target)
			hasRefusals = hasRefusals || errors.Is(err, errUnavailable) && !source.isRemoved()
			return err
		})
	}
	var fallback func(context.Context) error
	switch err := fetch(ctx, peers); {
	case errors.Is(err, errNoSource) && c.ledger.HasState():
		c.config.Logger.Warn("no peer served a snapshot; downloading the log until one does", "error", err)
		fallback = func(ctx context.Context) error { return c.downloadBlocks(ctx, peers, target, c.ledger.Apply) }
	case errors.Is(err, errNoSource) && hasRefusals:
		// Replay from genesis can take hours, so it is not started merely because peers are down.
		c.config.Logger.Warn("no peer served a snapshot; replaying the log from genesis until one does", "error", err)
		fallback = func(ctx context.Context) error {
			return c.repairUntilRestored(ctx, peers, func() error { return c.ledger.RestoreLocalState(ctx, math.MaxUint64) })
		}
	case err != nil:
		return fmt.Errorf("fetch a snapshot: %w", err)
	}
	if fallback != nil {
		if err := c.runUntilSnapshot(ctx, fallback, fetch); snapshot == nil || !errors.Is(err, errSnapshotArrived) {
			return err
		}
	}

	if lag := c.ledger.Options().SnapshotLag; c.ledger.HasState() && target.LogSize <= c.ledger.Store.Tip().Header.LogSize+lag && !c.shouldSkipTo(anchor, lag/2) {
		return nil // this snapshot needs the unavailable block too
	}
	c.config.Logger.Info("restoring the state from a peer's snapshot", "digest_index", snapshot.DigestIndex)
	c.ledger.DiscardState()
	if err := c.skipToSegment(ctx, peers, anchor); err != nil {
		return err
	}
	if err := c.downloadBlocks(ctx, peers, anchor, func(run ledger.Run) error {
		_, err := c.ledger.AppendRun(run)
		return err
	}); err != nil {
		return err
	}
	if err := c.repairUntilRestored(ctx, peers, func() error { return c.ledger.RestoreState(ctx, snapshot) }); err != nil {
		return err
	}
	return c.ledger.SaveSnapshot()
}

var errSnapshotArrived = errors.New("a peer has served a snapshot")

// runUntilSnapshot runs fallback and repeats fetch beside it. If fetch succeeds
// first, it cancels fallback and returns errSnapshotArrived.
func (c *Client) runUntilSnapshot(ctx context.Context, fallback func(context.Context) error, fetch func(context.Context, *peerSet) error) error {
	peers := newPeerSet(&c.config)
	defer peers.closeStreams()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	group.Go(func() {
		for wait.Sleep(ctx, roundRetryDelay) == nil {
			if peers.updateMembers(); fetch(ctx, peers) == nil {
				cancel(errSnapshotArrived)
				return
			}
		}
	})
	err := fallback(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// fetchSnapshot returns a recent snapshot, and the header under which the latest membership certifies it.
func (c *Client) fetchSnapshot(ctx context.Context, source *peer, target *certificate.Header) (*ledger.SnapshotFile, *certificate.Header, error) {
	snapshot, proof, err := c.downloadSnapshot(ctx, source, request{kind: requestSnapshot})
	if err != nil {
		return nil, nil, err
	}
	header, err := state.ParseSnapshotHeader(snapshot.Data)
	if err != nil {
		return nil, nil, err
	}
	if newest := max(target.LogSize, proof.Header.LogSize); newest-header.LogSize > c.ledger.Options().SnapshotLag {
		return nil, nil, fmt.Errorf("%w: its snapshot is of log size %d, far below %d", errUnavailable, header.LogSize, newest)
	}
	return snapshot, &proof.Header, nil
}

// downloadSnapshot returns the response to r, and the certificate of its digest entry.
func (c *Client) downloadSnapshot(ctx context.Context, source *peer, r request) (*ledger.SnapshotFile, *certificate.Certificate, error) {
	var (
		parts [][]byte // joined once, since the runtime cannot preempt the copy that grows a slice
		size  int
		proof *certificate.Certificate
	)
	for chunk, err := range source.fetchChunks(ctx, r, maxValueSize) {
		switch {
		case err != nil:
		case proof == nil:
			proof, err = c.parseDigestProof(chunk)
		case len(chunk) == 0:
			err = errors.New("snapshot has an empty part")
		case size+len(chunk) > c.snapshotLimit.size:
			err = fmt.Errorf("snapshot exceeds %d bytes", c.snapshotLimit.size)
			if !source.isRemoved() {
				c.snapshotLimit.recordExcess(source.id, c.ledger.Council().Membership().FaultLimit())
			}
		default:
			parts = appendSnapshotPart(parts, chunk)
			size += len(chunk)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if proof == nil {
		return nil, nil, errUnavailable
	}
	snapshot := ledger.SnapshotFile{DigestIndex: proof.Index, Data: bytes.Join(parts, nil)}
	if _, err := snapshot.Verify(proof.Entry); err != nil {
		return nil, nil, err
	}
	return &snapshot, proof, nil
}

// appendSnapshotPart merges small chunks, so that a peer cannot make the list of parts larger than their bytes.
func appendSnapshotPart(parts [][]byte, chunk []byte) [][]byte {
	if last := len(parts) - 1; last >= 0 && len(parts[last]) < maxValueSize {
		parts[last] = append(parts[last], chunk...)
		return parts
	}
	return append(parts, chunk)
}

func (c *Client) parseDigestProof(data []byte) (*certificate.Certificate, error) {
	proof, err := certificate.ParseCertificate(data)
	if err != nil {
		return nil, err
	}
	council := c.ledger.Council()
	if proof.Header.NextMembershipHash != council.Membership().Hash() {
		return nil, fmt.Errorf("snapshot is not certified under membership %d", council.Membership().Sequence())
	}
	return proof, errors.Join(proof.VerifyInclusion(), council.AuthenticateHeader(&proof.CertifiedHeader))
}

// skipToSegment moves the tip into the segment that holds anchor, if that is far ahead or the next block is unavailable.
func (c *Client) skipToSegment(ctx context.Context, peers *peerSet, anchor *certificate.Header) error {
	tip, layout, end := c.ledger.Store.Tip().Header, c.ledger.Options().Store.Layout, segment.PositionAfter(anchor)
	if !c.shouldSkipTo(anchor, c.ledger.Options().SnapshotLag/2) || !layout.StartsSegment(segment.PositionAfter(&tip), end) {
		return nil
	}
	if err := c.authenticateRetired(ctx, peers, anchor, func(header *certificate.Header) bool {
		return !layout.StartsSegment(segment.PositionAfter(header), end)
	}); err != nil {
		return err
	}
	var (
		firstFrame *segment.Frame
		firstRun   ledger.Run
	)
	if err := peers.tryPeers(ctx, func(source *peer) error {
		height, err := source.FindSegment(ctx, anchor.Height)
		if err != nil {
			return err
		}
		if height <= tip.Height || height > anchor.Height {
			return fmt.Errorf("segment starts at height %d, expected (%d, %d]", height, tip.Height, anchor.Height)
		}
		verifier, err := c.fetchRuns(ctx, source, &c.retired, height, height, func(run ledger.Run) { firstRun = run })
		if err != nil {
			return err
		}
		firstFrame = verifier.first
		if afterFirst := segment.PositionAfter(&firstRun.Blocks[0].Header); firstFrame.FirstHeight() != height ||
			!layout.StartsSegment(firstFrame.Start(), afterFirst) || layout.StartsSegment(afterFirst, end) {
			return fmt.Errorf("height %d does not start the segment of height %d", height, anchor.Height)
		}
		return nil
	}); err != nil {
		return err
	}
	return c.ledger.Store.AppendAfterGap(firstFrame, firstRun.Blocks, firstRun.QC)
}

// repairUntilRestored calls restore, and between the calls fetches the history that it lacks.
func (c *Client) repairUntilRestored(ctx context.Context, peers *peerSet, restore func() error) error {
	if err := c.restoreLatestSeal(ctx, peers); err != nil {
		return err
	}
	for {
		err := restore()
		gaps := c.ledger.Store.Gaps()
		if len(gaps) == 0 && errors.Is(err, segment.ErrUnavailable) && c.ledger.Store.Archive() != nil {
			return fmt.Errorf("%w: %w", errNoSource, err) // the archive has failed
		}
		if !logstore.IsMissing(err) || len(gaps) == 0 {
			return err
		}
		if err := c.repairNewestGap(ctx, peers, gaps); err != nil {
			return err
		}
	}
}

// restoreLatestSeal fetches the seal that opened the tip's epoch, if that lies in a gap.
// Under a retired membership no QC authenticates it, so it comes with the repair of the gap.
func (c *Client) restoreLatestSeal(ctx context.Context, peers *peerSet) error {
	tip := c.ledger.Store.Tip().Header
	if tip.NextMembershipHash != c.ledger.Council().Membership().Hash() {
		return nil
	}
	epoch := tip.ChildEpoch() - 1
	if _, err := c.ledger.Store.ReadSeal(epoch); !logstore.IsMissing(err) {
		return err
	}
	var seal certificate.CertifiedHeader
	if err := peers.tryPeers(ctx, func(source *peer) error {
		data, err := source.fetchValue(ctx, request{kind: requestSeal, first: epoch})
		if err != nil {
			return err
		}
		if seal, err = certificate.ParseCertifiedHeader(data); err != nil {
			return err
		}
		if !seal.Header.Sealed || seal.Header.Epoch != epoch || seal.Header.NextMembershipHash != tip.NextMembershipHash {
			return fmt.Errorf("header at height %d does not seal epoch %d", seal.Header.Height, epoch)
		}
		return c.ledger.Council().AuthenticateHeader(&seal)
	}); err != nil {
		return err
	}
	return c.ledger.Store.PutSeal(seal)
}
