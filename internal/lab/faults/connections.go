package faults

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// Pattern is what the connections of a ConnectionFlood send.
type Pattern string

// The patterns.
const (
	// PipelinedReads, the default, calls GetCouncil without waiting for the responses.
	PipelinedReads Pattern = "pipelined_reads"
	// StalledCalls opens 250 calls without a body on each connection.
	StalledCalls Pattern = "stalled_calls"
	// Pings sends HTTP/2 pings.
	Pings Pattern = "pings"
	// QueryFrames sends confirmation queries without waiting for the answers.
	QueryFrames Pattern = "query_frames"
	// Reconnects only repeats the TLS handshake.
	Reconnects Pattern = "reconnects"
)

// Patterns lists every pattern.
var Patterns = []Pattern{PipelinedReads, StalledCalls, Pings, QueryFrames, Reconnects}

// reconnectDelay stands for the round trip of a new connection.
const reconnectDelay = 10 * time.Millisecond

// FloodConnections keeps count connections without credentials open to member
// until ctx ends. The key of member is pinned, so no other server gets the traffic.
func FloodConnections(ctx context.Context, dial func(context.Context, certificate.Member) (net.Conn, error), member certificate.Member, pattern Pattern, count int) {
	config := auth.NewClientConfig(member.TransportKey)
	protocols := map[Pattern]string{PipelinedReads: "http/1.1", QueryFrames: queryframe.Protocol}
	config.NextProtos = []string{cmp.Or(protocols[pattern], "h2")}
	opening, repeated := pattern.buildPayloads()
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			for wait.Sleep(ctx, reconnectDelay) == nil {
				if conn, err := dial(ctx, member); err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					sendPayloads(tls.Client(conn, config), opening, repeated)
					stop()
					conn.Close()
				}
			}
		})
	}
	group.Wait()
}

// sendPayloads returns when the connection fails, or after the handshake if there is no opening.
func sendPayloads(conn *tls.Conn, opening, repeated []byte) {
	if conn.Handshake() != nil || opening == nil {
		return
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer conn.NetConn().Close()
	writer.Go(func() {
		for _, err := conn.Write(opening); err == nil && repeated != nil; {
			_, err = conn.Write(repeated)
		}
	})
	_, _ = io.Copy(io.Discard, conn) // any end leads to a new connection
}

func (p Pattern) buildPayloads() (opening, repeated []byte) {
	const typeHeaders, typeSettings, typePing, flagEndHeaders, maxStreamCount = 1, 4, 6, 4, 250
	preface := appendFrame([]byte(queryframe.Preface), typeSettings, 0, 0, nil)
	switch p {
	case PipelinedReads:
		call := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: member\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}",
			bulwarkv1connect.CouncilServiceGetCouncilProcedure)
		return call, bytes.Repeat(call, 100)
	case Pings:
		return preface, bytes.Repeat(appendFrame(nil, typePing, 0, 0, make([]byte, 8)), 1000)
	case QueryFrames:
		return preface, bytes.Repeat(appendFrame(nil, queryframe.FrameType, 0, 0, nil), 1000)
	case StalledCalls:
		var headers []byte
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "https"}, {":authority", "member"},
			{":path", bulwarkv1connect.CouncilServiceSubmitProcedure}, {"content-type", "application/json"},
		} {
			headers = fmt.Appendf(headers, "\x00%c%s%c%s", len(field[0]), field[0], len(field[1]), field[1]) // an HPACK literal
		}
		for stream := range uint32(maxStreamCount) {
			preface = appendFrame(preface, typeHeaders, flagEndHeaders, 2*stream+1, headers)
		}
		return preface, nil
	default:
		return nil, nil
	}
}

// appendFrame appends an HTTP/2 frame.
func appendFrame(output []byte, frameType, flags byte, stream uint32, payload []byte) []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:]
	return slices.Concat(output, length, []byte{frameType, flags}, binary.BigEndian.AppendUint32(nil, stream), payload)
}
