package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	samplePeriod = time.Second
	retryDelay   = 200 * time.Millisecond
	// recoveryTimeout is how long after the load each member has to vote and to serve its whole log.
	recoveryTimeout = 3 * time.Minute
	tileHeight      = 8
	tileWidth       = 1 << tileHeight
	// tileConcurrency is the number of tile downloads in flight to one member.
	tileConcurrency = 16
	maxResponseSize = tileWidth * (2 + certificate.MaxEntrySize)
)

// memberConnection calls one member as an auditor, with no failover and no verification.
type memberConnection struct {
	bulwarkv1connect.CouncilServiceClient
	httpClient *http.Client
	baseURL    string
}

func connectMember(c *client.Client, id certificate.MemberID) (*memberConnection, error) {
	httpClient, baseURL, err := c.HTTPClient(getSigners()[auditorPrefix][0], id)
	if err != nil {
		return nil, err
	}
	return &memberConnection{bulwarkv1connect.NewCouncilServiceClient(httpClient, baseURL), httpClient, baseURL}, nil
}

func (m *memberConnection) fetchPath(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.baseURL+"/log/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %.100q", path, response.StatusCode, body)
	}
	if err != nil {
		return nil, err
	}
	return body, nil
}

// retryUntilDone returns nil once attempt does, or attempt's last error before ctx ended.
func retryUntilDone(ctx context.Context, attempt func() error) (lastError error) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, retryDelay) {
		if err := attempt(); err == nil {
			return nil
		} else if ctx.Err() == nil {
			lastError = err
		}
	}
	return errors.Join(lastError, ctx.Err())
}

func (m *memberConnection) waitUntilVoting(ctx context.Context) error {
	return retryUntilDone(ctx, func() error { return m.checkVoting(ctx) })
}

func (m *memberConnection) checkVoting(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	status, err := m.GetStatus(ctx, &bulwarkv1.GetStatusRequest{})
	if err == nil && status.GetState() != "voting" {
		return fmt.Errorf("state is %s: %s", status.GetState(), status.GetReason())
	}
	return err
}

// sampleMember records the member's checkpoint, tip and state until ctx ends.
func (r *recorder) sampleMember(ctx context.Context, id int) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, samplePeriod) {
		// A member that is down serves nothing, which breaks no promise.
		checkpoint, _ := r.members[id].fetchPath(ctx, "checkpoint")
		tip, _ := r.members[id].fetchPath(ctx, "tip")
		votingAt := r.readClock()
		if r.members[id].checkVoting(ctx) != nil {
			votingAt = 0
		}
		r.mutex.Lock()
		r.record.Samples = append(r.record.Samples, sample{id, checkpoint, tip, votingAt})
		r.mutex.Unlock()
	}
}

// readLogs downloads the entries, each bundle from another member, and every member's leaf hashes.
func (r *recorder) readLogs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, siteClient := range r.clients {
		// The connections to single members pin the keys of the client's membership. A failure shows in their calls.
		_ = retryUntilDone(ctx, func() error { _, err := siteClient.UpdateCouncil(ctx); return err })
	}
	r.record.MemberLogs = make([]memberLog, len(r.members))
	runForMembers := func(ctx context.Context, run func(context.Context, int) error) {
		var group sync.WaitGroup
		for id := range r.members {
			group.Go(func() {
				if err := run(ctx, id); err != nil && r.record.MemberLogs[id].Error == "" {
					r.record.MemberLogs[id].Error = err.Error()
				}
			})
		}
		group.Wait()
	}
	// Half of the time is left to read the logs of the others if one member never votes.
	votingContext, cancelVoting := context.WithTimeout(ctx, recoveryTimeout/2)
	defer cancelVoting()
	runForMembers(votingContext, func(ctx context.Context, id int) error { return r.members[id].waitUntilVoting(ctx) })

	logSize, err := r.fetchFinalCheckpoint(ctx)
	if err == nil {
		err = r.fetchEntries(ctx, logSize)
	}
	runForMembers(ctx, func(ctx context.Context, id int) error {
		if err != nil {
			return fmt.Errorf("no member served the log: %w", err)
		}
		return r.members[id].fetchRoot(ctx, logSize, &r.record.MemberLogs[id].Root)
	})
}

// fetchFinalCheckpoint waits for a checkpoint that was cosigned after the call began.
func (r *recorder) fetchFinalCheckpoint(ctx context.Context) (logSize int, err error) {
	earliestTime := time.Now()
	err = retryUntilDone(ctx, func() error {
		note, err := drawItem(r.members).fetchPath(ctx, "checkpoint")
		if err != nil {
			return err
		}
		checkpoint, err := r.clients[0].Council().VerifyCheckpoint(note)
		if err != nil {
			return err
		}
		if checkpoint.Time.Before(earliestTime) {
			return fmt.Errorf("the newest checkpoint is from %s", checkpoint.Time)
		}
		r.record.FinalCheckpoint, logSize = note, int(checkpoint.LogSize)
		return nil
	})
	return logSize, err
}

// fetchTiles calls fetch for each tile of a level, "0" or "entries", until it succeeds.
func fetchTiles(ctx context.Context, level string, logSize, concurrency int, fetch func(path string, start, width int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for start := 0; start < logSize; start += tileWidth {
		tile := tlog.Tile{H: tileHeight, N: int64(start / tileWidth), W: min(tileWidth, logSize-start)}
		path := "tile/" + level + strings.TrimPrefix(tile.Path(), "tile/"+strconv.Itoa(tileHeight)+"/0")
		group.Go(func() error { return retryUntilDone(ctx, func() error { return fetch(path, start, tile.W) }) })
	}
	return group.Wait()
}

func (r *recorder) fetchEntries(ctx context.Context, logSize int) error {
	entries := make([][]byte, logSize)
	err := fetchTiles(ctx, "entries", logSize, tileConcurrency*4, func(path string, start, width int) error {
		bundle, err := drawItem(r.members).fetchPath(ctx, path)
		if err != nil {
			return err
		}
		for i := range width {
			if len(bundle) < 2 || len(bundle) < 2+int(binary.BigEndian.Uint16(bundle)) {
				return fmt.Errorf("%s ends in entry %d", path, start+i)
			}
			end := 2 + int(binary.BigEndian.Uint16(bundle))
			entries[start+i], bundle = bundle[2:end:end], bundle[end:]
		}
		return nil
	})
	if err == nil {
		r.record.Log = entries
	}
	return err
}

// fetchRoot computes root from the member's first logSize leaf hashes.
func (m *memberConnection) fetchRoot(ctx context.Context, logSize int, root *certificate.Hash) error {
	tileRoots := make([]tlog.Hash, (logSize+tileWidth-1)/tileWidth)
	err := fetchTiles(ctx, "0", logSize, tileConcurrency, func(path string, start, width int) error {
		tile, err := m.fetchPath(ctx, path)
		if err != nil {
			return err
		}
		if len(tile) != width*tlog.HashSize {
			return fmt.Errorf("%s has %d bytes, expected %d", path, len(tile), width*tlog.HashSize)
		}
		leaves := make([]tlog.Hash, 0, width)
		for leaf := range slices.Chunk(tile, tlog.HashSize) {
			leaves = append(leaves, tlog.Hash(leaf))
		}
		tileRoots[start/tileWidth] = computeRoot(leaves)
		return nil
	})
	*root = certificate.Hash(computeRoot(tileRoots))
	return err
}

// computeRoot returns the RFC 6962 root above one or more hashes of one level.
func computeRoot(hashes []tlog.Hash) tlog.Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	split := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	return tlog.NodeHash(computeRoot(hashes[:split]), computeRoot(hashes[split:]))
}
