package logserver

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// snapshotPartSize is the part of a snapshot that is sent between two waits for the throttle.
const snapshotPartSize = 256 << 10

// serveSnapshot sends the index of a kept snapshot's digest entry, and then the encoded state.
func (s *server) serveSnapshot(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	index, err := strconv.ParseUint(query.Get("before")+query.Get("from"), 10, 64)
	if err != nil || query.Has("before") == query.Has("from") {
		http.Error(w, "either before or from must be an index", http.StatusBadRequest)
		return
	}
	release, isAdmitted := s.admitStream(w, r)
	if !isAdmitted {
		return
	}
	defer release()
	before, candidates := s.Store.ListSnapshots().Split(index)
	if query.Has("before") {
		candidates = before[max(len(before), 1)-1:]
	}
	if len(candidates) == 0 {
		s.writeStoreError(w, segment.ErrUnavailable)
		return
	}
	file, err := s.Store.OpenSnapshot(candidates[0])
	if err != nil {
		s.writeStoreError(w, err)
		return
	}
	defer func() { _ = file.Close() }() // nothing is written
	w.Header().Set("Content-Type", binaryContentType)
	w.Header().Set("Cache-Control", "no-store")
	// The file is streamed, so that 128 auditors take little memory. The reader checks its digest.
	isSent := writeWithTimeout(w, binary.BigEndian.AppendUint64(nil, candidates[0].DigestIndex))
	part := make([]byte, snapshotPartSize)
	for offset := int64(0); isSent; offset += snapshotPartSize {
		count, err := file.ReadAt(part, offset)
		if err != nil && !errors.Is(err, io.EOF) || !s.auditorThrottle.wait(r.Context(), 0) {
			panic(http.ErrAbortHandler) // a response that merely ended would pass for a wrong snapshot
		}
		s.auditorThrottle.charge(count)
		isSent = writeWithTimeout(w, part[:count]) && count == len(part)
	}
}
