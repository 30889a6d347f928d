package statesync

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// overrideRequest returns a behavior that is honest for all other kinds of request.
func overrideRequest(kind requestKind, answer behavior) behavior {
	return func(stream net.Conn, r request, honest [][]byte) {
		if r.kind == kind && len(honest) > 0 {
			answer(stream, r, honest)
		} else {
			writeResponse(stream, honest)
		}
	}
}

// alterLastChunk returns a behavior that changes the last chunk of one kind of response.
func alterLastChunk(kind requestKind, alter func([]byte) []byte) behavior {
	return overrideRequest(kind, func(stream net.Conn, _ request, chunks [][]byte) {
		chunks[len(chunks)-1] = alter(chunks[len(chunks)-1])
		writeResponse(stream, chunks)
	})
}

// alterFrames returns a behavior that changes frames, and gives them a valid checksum.
func alterFrames(alter func(*segment.Frame)) behavior {
	return overrideRequest(requestFrames, func(stream net.Conn, _ request, chunks [][]byte) {
		for index := len(chunks) / 2; index < len(chunks); index++ {
			frame, _ := segment.ParseFrame(chunks[index])
			alter(frame)
			chunks[index] = frame.Encode()
		}
		writeResponse(stream, chunks)
	})
}

func flipLastBit(data []byte) []byte {
	data = bytes.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

func stall(stream net.Conn, _ request, _ [][]byte) { _, _ = io.Copy(io.Discard, stream) }

// serveFrom returns a behavior that answers from another ledger.
func serveFrom(local *ledger.Ledger) behavior {
	server := NewServer(local, DefaultServeRate)
	return func(stream net.Conn, r request, _ [][]byte) { writeResponse(stream, listChunks(server, r)) }
}

// buildForgedLedger returns a ledger that shares runCount runs with h, and then
// has consistent blocks whose QCs have the signatures of another statement.
func buildForgedLedger(t *testing.T, h *ledgertest.History, runCount int) *ledger.Ledger {
	local := h.OpenPrefix(memdisk.New(2), runCount, ledgertest.NoSnapshotLag)
	frontier, header, qc := local.Store.Frontier(), local.Store.Tip().Header, local.Store.Tip().QC
	for range 2 * h.Chain.Tip.Height {
		entries := [][]byte{[]byte("forged")}
		frontier.AppendEntries(entries)
		header.Parent, header.Height, header.Time = header.Hash(), header.Height+1, header.Time+1
		header.LogSize, header.Root = frontier.Size(), frontier.Root()
		qc.Height, qc.Hash = header.Height, header.Hash()
		require.NoError(t, local.Store.Append([]*certificate.Block{{Header: header, Entries: entries}}, &qc))
	}
	return local
}

func listFaultyBehaviors(t *testing.T, h *ledgertest.History) map[string]behavior {
	forged := serveFrom(buildForgedLedger(t, h, 30))
	return map[string]behavior{
		"stalls":             stall,
		"stalls on frames":   overrideRequest(requestFrames, stall),
		"stalls on snapshot": overrideRequest(requestSnapshot, stall),
		"trickles": overrideRequest(requestFrames, func(stream net.Conn, _ request, _ [][]byte) {
			_, err := stream.Write(binary.BigEndian.AppendUint32([]byte{byte(chunkData)}, 1<<20))
			for ; err == nil; time.Sleep(5 * time.Millisecond) {
				_, err = stream.Write([]byte{0})
			}
		}),
		"dies midway": overrideRequest(requestFrames, func(stream net.Conn, _ request, chunks [][]byte) {
			_ = writeChunk(stream, chunkData, chunks[0])
			_, _ = stream.Write([]byte{byte(chunkData), 0, 0, 1, 0, 7})
			_ = stream.Close()
		}),
		"repeats a frame for ever": overrideRequest(requestFrames, func(stream net.Conn, _ request, chunks [][]byte) {
			for err := error(nil); err == nil; {
				err = writeChunk(stream, chunkData, chunks[0])
			}
		}),
		"repeats a transition for ever": func(stream net.Conn, _ request, _ [][]byte) {
			for err := error(nil); err == nil; {
				err = writeChunk(stream, chunkData, h.Chain.Council.Transitions()[0].Encode())
			}
		},
		"drops a frame": overrideRequest(requestFrames, func(stream net.Conn, _ request, chunks [][]byte) {
			writeResponse(stream, slices.Delete(chunks, len(chunks)/2, len(chunks)/2+1))
		}),
		"sends empty responses": func(stream net.Conn, _ request, _ [][]byte) { writeResponse(stream, nil) },
		"claims a huge chunk": func(stream net.Conn, _ request, _ [][]byte) {
			_, _ = stream.Write([]byte{byte(chunkData), 0xff, 0xff, 0xff, 0xff})
		},
		"claims a huge height": alterLastChunk(requestStatus, func(data []byte) []byte {
			tip, _ := certificate.ParseCertifiedHeader(data)
			tip.Header.Height, tip.Header.LogSize = 1<<60, 1<<60
			tip.QC.Height, tip.QC.Hash = tip.Header.Height, tip.Header.Hash()
			return tip.Encode()
		}),
		"flips a bit of a frame": alterLastChunk(requestFrames, flipLastBit),
		"alters an entry": alterFrames(func(frame *segment.Frame) {
			if len(frame.Entries) > 0 {
				frame.Entries[0] = flipLastBit(frame.Entries[0])
			}
		}),
		"alters a QC": alterFrames(func(frame *segment.Frame) {
			if frame.Certified != nil {
				frame.Certified.QC.Signatures[0][0] ^= 1
			}
		}),
		"serves a consistent forged log":    forged,
		"serves only forged frames":         overrideRequest(requestFrames, forged),
		"alters the snapshot":               alterLastChunk(requestSnapshot, flipLastBit),
		"alters the seal":                   alterLastChunk(requestSeal, flipLastBit),
		"misplaces the segment":             alterLastChunk(requestSegment, func([]byte) []byte { return binary.BigEndian.AppendUint64(nil, 40) }),
		"serves an old snapshot":            overrideRequest(requestSnapshot, serveFrom(h.OpenPrefix(memdisk.New(4), 90, ledgertest.NoSnapshotLag))),
		"serves another header as the seal": alterLastChunk(requestSeal, func([]byte) []byte { return new(h.Source.Store.Tip()).Encode() }),
		"shifts the segment": alterLastChunk(requestSegment, func(data []byte) []byte {
			return binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(data)-1)
		}),
		"is far behind": serveFrom(h.OpenPrefix(memdisk.New(3), 40, ledgertest.NoSnapshotLag)),
	}
}

// The ten faulty peers are the nearest, so they are asked first.
func TestCatchUpFinishesWithTenFaultyPeers(t *testing.T) {
	h := ledgertest.NewHistory(t, 21).Grow(80).RotateKeys(21).Grow(260)
	for name, answer := range listFaultyBehaviors(t, h) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, snapshotLag := range []uint64{ledgertest.NoSnapshotLag, ledgertest.TestSnapshotLag} {
				network := newNetwork(t, h.Source)
				network.responseTimeout = 100 * time.Millisecond
				for id := range certificate.MemberID(10) {
					network.behaviors[2+2*id] = answer
				}
				local := h.OpenPrefix(memdisk.New(1), 10, snapshotLag)
				client, ctx := network.newClient(local), newTestContext(t)
				// Like consensus, the test starts another catch-up if every probe timed out on a busy machine.
				for local.Store.Tip().Header != h.Chain.Tip {
					require.NoError(t, client.CatchUp(ctx))
				}
				require.NoError(t, client.Repair(ctx))
				h.CheckState(local)
				h.CheckEntries(local)
			}
		})
	}
}

func TestCatchUpWaitsWhileEveryPeerFails(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(400)
	network := newNetwork(t, h.Source)
	var refusalCount atomic.Int64
	for id := range certificate.MemberID(4) {
		network.behaviors[id] = overrideRequest(requestFrames, func(stream net.Conn, r request, honest [][]byte) {
			// More refusals than one round allows for one range.
			if r.first <= 100 && 100 <= r.last && refusalCount.Add(1) <= 4*attemptsPerPeer+1 {
				honest = nil
			}
			writeResponse(stream, honest)
		})
	}
	local := h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag)
	require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
}
