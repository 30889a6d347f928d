package statesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxListedSnapshotCount bounds a peer's list. A century at the peak rate has fewer.
const maxListedSnapshotCount = 1 << 21

// FetchSnapshots keeps those snapshots of one random member that the ledger needs, and returns their number.
// Each call asks another member, so a faulty one only delays the result. It may run beside Repair.
func (c *Client) FetchSnapshots(ctx context.Context) (fetchedCount int, err error) {
	source := c.selectRandomPeer()
	if source == nil {
		return 0, nil
	}
	defer source.closeStream()
	return c.fetchSnapshotsFrom(ctx, source)
}

func (c *Client) fetchSnapshotsFrom(ctx context.Context, source *peer) (fetchedCount int, err error) {
	needed, err := c.listNeededSnapshots(ctx, source)
	if err != nil {
		return 0, err
	}
	for _, kept := range needed {
		if !c.ledger.NeedsKeptSnapshot(kept) {
			continue
		}
		if err := c.fetchKeptSnapshot(ctx, source, kept); err != nil {
			return fetchedCount, fmt.Errorf("fetch the snapshot of index %d from member %d: %w", kept.DigestIndex, source.id, err)
		}
		fetchedCount++
	}
	return fetchedCount, nil
}

// selectRandomPeer returns nil in a council of one.
func (c *Client) selectRandomPeer() *peer {
	peers := c.listBackgroundPeers(c.ledger.Council().Membership())
	if len(peers) == 0 {
		return nil
	}
	return peers[rand.IntN(len(peers))]
}

// backgroundBackoffExponent gives long timeouts to the requests for which no vote waits.
const backgroundBackoffExponent = maxBackoffExponent / 2

// listBackgroundPeers returns the other members.
func (c *Client) listBackgroundPeers(membership *certificate.Membership) (peers []*peer) {
	for _, member := range membership.Members() {
		if member.ID != c.config.Self {
			peers = append(peers, &peer{id: member.ID, config: &c.config, backoffExponent: backgroundBackoffExponent})
		}
	}
	return peers
}

func (c *Client) listNeededSnapshots(ctx context.Context, source *peer) (needed []logstore.KeptSnapshot, _ error) {
	listedCount := 0
	for chunk, err := range source.fetchChunks(ctx, request{kind: requestSnapshotList, first: c.ledger.Store.FindFirstKeptIndex()}, maxValueSize) {
		if err != nil {
			return nil, err
		}
		names := strings.Split(string(chunk), "\n")
		listedCount += len(names)
		listed := logstore.ParseSnapshotNames(names)
		if len(listed) < len(names) || listedCount > maxListedSnapshotCount {
			return nil, fmt.Errorf("member %d sent a malformed list of snapshots, or over %d", source.id, maxListedSnapshotCount)
		}
		needed = append(needed, slices.DeleteFunc(listed, func(kept logstore.KeptSnapshot) bool { return !c.ledger.NeedsKeptSnapshot(kept) })...)
	}
	return needed, nil
}

func (c *Client) fetchKeptSnapshot(ctx context.Context, source *peer, kept logstore.KeptSnapshot) error {
	snapshot, _, err := c.downloadSnapshot(ctx, source, request{kind: requestKeptSnapshot, first: kept.DigestIndex})
	if err != nil {
		return err
	}
	if header, err := state.ParseSnapshotHeader(snapshot.Data); err != nil || snapshot.DigestIndex != kept.DigestIndex || header.Time != kept.Time {
		return errors.New("it is not the one that the member has listed")
	}
	return c.ledger.PutKeptSnapshot(snapshot)
}

// DeleteExpired is Ledger.DeleteExpired, with one random member as the source of Merkle nodes. It calls adoptPeersMinIndex first.
func (c *Client) DeleteExpired(ctx context.Context) error {
	if err := c.adoptPeersMinIndex(ctx); err != nil {
		return err
	}
	return c.ledger.DeleteExpired(ctx, func(logSize uint64) ([]segment.Hash, error) {
		source := c.selectRandomPeer()
		if source == nil {
			return nil, errNoSource
		}
		defer source.closeStream()
		return source.newEdgeSource(ctx)(logSize)
	})
}

func (p *peer) newEdgeSource(ctx context.Context) logstore.EdgeSource {
	return func(logSize uint64) (hashes []segment.Hash, _ error) {
		data, err := p.fetchValue(ctx, request{kind: requestEdge, first: logSize})
		for ; len(data) >= len(segment.Hash{}); data = data[len(segment.Hash{}):] {
			hashes = append(hashes, segment.Hash(data))
		}
		return hashes, err
	}
}

// listChunkLength names fit in maxValueSize.
const listChunkLength = 1024

func (s *Server) writeSnapshotList(firstIndex uint64, output io.Writer) error {
	_, snapshots := s.ledger.Store.ListSnapshots().Split(firstIndex)
	for part := range slices.Chunk(snapshots, listChunkLength) {
		names := make([]string, len(part))
		for i, kept := range part {
			names[i] = kept.FileName()
		}
		if err := writeChunk(output, chunkData, []byte(strings.Join(names, "\n"))); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) writeKeptSnapshot(ctx context.Context, digestIndex uint64, output io.Writer) error {
	_, snapshots := s.ledger.Store.ListSnapshots().Split(digestIndex)
	if len(snapshots) == 0 || snapshots[0].DigestIndex != digestIndex {
		return errUnavailable
	}
	snapshot, err := s.ledger.Store.OpenVerifiedSnapshot(ctx, snapshots[0], nil)
	if err != nil {
		return err
	}
	return s.writeSnapshot(ctx, digestIndex, snapshot, output)
}

func (s *Server) writeEdge(ctx context.Context, logSize uint64, output io.Writer) error {
	hashes, err := s.ledger.Store.NewReader(ctx, nil).ReadEdgeHashes(logSize)
	if err != nil {
		return err
	}
	return writeChunk(output, chunkData, segment.EncodeHashTile(hashes))
}
