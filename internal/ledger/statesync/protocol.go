package statesync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A stream carries one request at a time, each followed by its response:
//
//	request:  version (1) | kind (1) | first (8) | last (8)
//	response: data chunk... | end chunk or unavailable chunk
//	chunk:    kind (1) | payload length (4) | payload
//
// Integers are big endian. Only data chunks have a payload.
const (
	protocolVersion = 1
	requestSize     = 18
	chunkHeaderSize = 5
	// maxValueSize bounds every chunk that is not a frame. It fits the transition of the largest membership.
	maxValueSize = 256 << 10
)

type requestKind uint8

const (
	// requestStatus returns the transitions that follow membership sequence first, an empty chunk, and the tip unless it is genesis.
	requestStatus requestKind = iota + 1
	// requestFrames returns the stored frames that hold heights first to last.
	requestFrames
	// requestSegment returns the first height of the segment that holds height first.
	requestSegment
	// requestSeal returns the certified header that sealed epoch first.
	requestSeal
	// requestSnapshot returns a certificate of the snapshot's digest entry, and then the snapshot in parts.
	requestSnapshot
	// requestSnapshotList returns the file names of the kept snapshots from the digest index first on, one a line.
	requestSnapshotList
	// requestKeptSnapshot is requestSnapshot for the kept snapshot with the digest index first.
	requestKeptSnapshot
	// requestEdge returns the hashes of a logstore.Edge at the log size first.
	requestEdge
	// requestMinIndex returns the index of the entry from which the peer has the whole log. A peer with a gap has none.
	requestMinIndex
	// requestSummary returns the summary of the search index of the peer's last intact segment within heights first to last.
	requestSummary
	requestKindLimit
)

const (
	// statusAsksCurrent, as last of a requestStatus, asks a peer that is current for currentMarker after its tip.
	// Earlier releases ignore it, and so are never current.
	statusAsksCurrent = 1
	currentMarker     = "current"
)

type request struct {
	kind        requestKind
	first, last uint64
}

func (r request) encode() []byte {
	data := append(make([]byte, 0, requestSize), protocolVersion, byte(r.kind))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, r.first), r.last)
}

func readRequest(source io.Reader) (request, error) {
	var data [requestSize]byte
	if _, err := io.ReadFull(source, data[:]); err != nil {
		return request{}, err
	}
	r := request{requestKind(data[1]), binary.BigEndian.Uint64(data[2:]), binary.BigEndian.Uint64(data[10:])}
	switch {
	case data[0] != protocolVersion:
		return request{}, fmt.Errorf("request has version %d, expected %d", data[0], protocolVersion)
	case r.kind < requestStatus || r.kind >= requestKindLimit:
		return request{}, fmt.Errorf("request has unknown kind %d", r.kind)
	}
	return r, nil
}

type chunkKind uint8

const (
	chunkData chunkKind = iota + 1
	chunkEnd
	chunkUnavailable
)

var (
	errEndOfResponse = errors.New("the response ended")
	errUnavailable   = errors.New("the peer does not have the data")
)

func writeChunk(destination io.Writer, kind chunkKind, payload []byte) error {
	if _, err := destination.Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload)))); err != nil || len(payload) == 0 {
		return err
	}
	_, err := destination.Write(payload)
	return err
}

// readChunk returns the payload of a data chunk of at most maxSize bytes, or
// errEndOfResponse or errUnavailable for the last chunk of a response. The
// payload uses the memory of buffer if that is large enough.
func readChunk(source io.Reader, maxSize int, buffer []byte) ([]byte, error) {
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	switch kind, size := chunkKind(header[0]), int64(binary.BigEndian.Uint32(header[1:])); {
	case kind == chunkEnd && size == 0:
		return nil, errEndOfResponse
	case kind == chunkUnavailable && size == 0:
		return nil, errUnavailable
	case kind != chunkData || size > int64(maxSize):
		return nil, fmt.Errorf("chunk has kind %d and %d bytes, expected data of at most %d", kind, size, maxSize)
	default:
		payload := slices.Grow(buffer[:0], max(int(size), 1))[:size] // never nil
		_, err := io.ReadFull(source, payload)
		return payload, err
	}
}
