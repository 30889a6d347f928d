// Package logserver serves a member's log to auditors: the checkpoint, hash tiles,
// entry bundles, stored frames, kept snapshots and answers to queries. docs/audit.md lists the routes.
package logserver

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// writeTimeout ends a response whose reader has stalled.
	writeTimeout = 30 * time.Second

	binaryContentType = "application/octet-stream"
	publicCaching     = "public, max-age=31536000, immutable"
	privateCaching    = "private, max-age=31536000, immutable"
)

// Config connects the endpoints to a member.
type Config struct {
	Store *logstore.Store
	// Indexer, if set, answers queries.
	Indexer *searchindex.Indexer
	// LatestNote returns the checkpoint to serve, or nil if there is none yet.
	LatestNote func() []byte
	// GetLogTime returns the value of logstore.LogTimeHeader, or the zero time for logstore.UnknownLogTime.
	GetLogTime func() time.Time
	// RequireAuditor wraps a handler that only auditors may call.
	RequireAuditor func(http.Handler) http.Handler
	// GetAuditorName returns the caller that RequireAuditor has admitted.
	GetAuditorName func(context.Context) string
}

type server struct {
	Config
	// Anonymous readers of hashes cannot use up the auditors' bandwidth.
	publicThrottle, auditorThrottle *throttle
	streams                         *streamTable
}

// NewHandler returns the handler of every path under logstore.RoutePrefix.
func NewHandler(config Config) http.Handler {
	getLogSize := func() uint64 { return config.Store.Tip().Header.LogSize }
	s := &server{config, newThrottle(getLogSize), newThrottle(getLogSize), &streamTable{counts: map[string]int{}}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+segment.RoutePrefix+"checkpoint", s.serveCheckpoint)
	mux.HandleFunc("GET "+segment.RoutePrefix+"tip", s.serveTip)
	mux.HandleFunc("GET "+segment.RoutePrefix+"tile/", s.serveHashTile)
	mux.Handle("GET "+segment.RoutePrefix+"tile/entries/", config.RequireAuditor(http.HandlerFunc(s.serveBundle)))
	mux.Handle("GET "+segment.RoutePrefix+"frames", config.RequireAuditor(http.HandlerFunc(s.serveFrames)))
	mux.Handle("GET "+segment.RoutePrefix+"snapshot", config.RequireAuditor(http.HandlerFunc(s.serveSnapshot)))
	mux.Handle("GET "+segment.RoutePrefix+"search", config.RequireAuditor(http.HandlerFunc(s.serveSearch)))
	return mux
}

func (s *server) serveCheckpoint(w http.ResponseWriter, _ *http.Request) {
	note := s.LatestNote()
	if note == nil {
		writeRetryLater(w, http.StatusServiceUnavailable, "this member has no checkpoint that a quorum has cosigned yet")
		return
	}
	s.setLogTime(w)
	writeBody(w, "text/plain; charset=utf-8", "no-store", note)
}

func (s *server) serveTip(w http.ResponseWriter, r *http.Request) {
	tip := s.Store.Tip()
	if tip.Header.Height == 0 {
		writeRetryLater(w, http.StatusServiceUnavailable, "this member has committed no block yet")
		return
	}
	s.setLogTime(w)
	start := s.setLogStart(w)
	if _, err := s.Store.FindSegment(r.Context(), start); err != nil { // a new member's start is 0 until its backfill has ended
		w.Header().Set(segment.LogStartHeader, segment.UnknownLogStart)
	} else if held := s.Store.ListHeldRanges(start); len(held) > 0 {
		w.Header().Set(segment.LogHeldHeader, segment.FormatHeightRanges(held))
	}
	writeBody(w, binaryContentType, "no-store", tip.Encode())
}

func (s *server) setLogTime(w http.ResponseWriter) {
	text := segment.UnknownLogTime
	if logTime := s.GetLogTime(); !logTime.IsZero() {
		text = logTime.UTC().Format(time.RFC3339Nano)
	}
	w.Header().Set(segment.LogTimeHeader, text)
}

func (s *server) serveHashTile(w http.ResponseWriter, r *http.Request) {
	tile, err := segment.ParseTilePath(r.URL.Path[len(segment.RoutePrefix):])
	if err != nil || tile.L == segment.BundleLevel {
		http.NotFound(w, r)
		return
	}
	cost := storedTileCost
	if tile.L == 0 {
		cost = decodedTileCost
	}
	if !admitRequest(w, r, s.publicThrottle, cost) {
		return
	}
	start := uint64(tile.N) * segment.TileWidth
	hashes, err := s.Store.NewReader(r.Context(), nil).ReadHashes(tile.L*segment.TileHeight, start, start+uint64(tile.W))
	if err != nil {
		s.writeStoreError(w, err)
		return
	}
	writeBody(w, binaryContentType, publicCaching, segment.EncodeHashTile(hashes))
}

func (s *server) serveBundle(w http.ResponseWriter, r *http.Request) {
	tile, err := segment.ParseTilePath(r.URL.Path[len(segment.RoutePrefix):])
	if err != nil {
		http.NotFound(w, r)
		return
	}
	if !admitRequest(w, r, s.auditorThrottle, decodedTileCost) {
		return
	}
	start := uint64(tile.N) * segment.TileWidth
	entries, err := s.Store.NewReader(r.Context(), nil).ReadEntries(start, start+uint64(tile.W))
	if err != nil {
		s.writeStoreError(w, err)
		return
	}
	bundle := segment.EncodeBundle(entries)
	s.auditorThrottle.charge(len(bundle) - decodedTileCost)
	writeBody(w, binaryContentType, privateCaching, bundle)
}

// serveFrames streams the stored frames that hold the heights first to last.
func (s *server) serveFrames(w http.ResponseWriter, r *http.Request) {
	first, firstErr := strconv.ParseUint(r.URL.Query().Get("first"), 10, 64)
	last, lastErr := strconv.ParseUint(r.URL.Query().Get("last"), 10, 64)
	if firstErr != nil || lastErr != nil || first > last {
		http.Error(w, "first and last must be heights with first <= last", http.StatusBadRequest)
		return
	}
	release, isAdmitted := s.admitStream(w, r)
	if !isAdmitted {
		return
	}
	defer release()
	w.Header().Set("Content-Type", binaryContentType)
	w.Header().Set("Cache-Control", "no-store")
	hasStarted := false
	for frame, err := range s.Store.NewReader(r.Context(), nil).ScanFrames(first, last) {
		if err != nil && !hasStarted {
			s.writeStoreError(w, err)
			return
		}
		// A stream may end early: the reader asks for the rest, and learns why.
		if err != nil || hasStarted && !s.auditorThrottle.wait(r.Context(), 0) {
			return
		}
		hasStarted = true
		s.auditorThrottle.charge(len(frame))
		if !writeWithTimeout(w, frame) {
			return
		}
	}
}

// admitStream takes one of the auditor's streams and waits for the throttle, or refuses the request.
func (s *server) admitStream(w http.ResponseWriter, r *http.Request) (release func(), isAdmitted bool) {
	auditor := s.GetAuditorName(r.Context())
	if !s.streams.tryAcquire(auditor) {
		writeRetryLater(w, http.StatusTooManyRequests, "this auditor already has its share of the member's streams")
		return nil, false
	}
	if !admitRequest(w, r, s.auditorThrottle, storedTileCost) {
		s.streams.release(auditor)
		return nil, false
	}
	return func() { s.streams.release(auditor) }, true
}

// admitRequest waits for the throttle, or refuses the request.
func admitRequest(w http.ResponseWriter, r *http.Request, limit *throttle, cost int) bool {
	isAdmitted := limit.wait(r.Context(), cost)
	if !isAdmitted {
		writeRetryLater(w, http.StatusTooManyRequests, "bulk reads are rate-limited on this member")
	}
	return isAdmitted
}

func (s *server) setLogStart(w http.ResponseWriter) (startHeight uint64) {
	startHeight = s.Store.GetStart().BlockCount
	if startHeight > 0 {
		w.Header().Set(segment.LogStartHeader, strconv.FormatUint(startHeight, 10))
	}
	return startHeight
}

func (s *server) writeStoreError(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, logstore.ErrDeleted):
		s.setLogStart(w)
		http.Error(w, "that part of the log has been deleted after its retention", http.StatusNotFound)
	case errors.Is(err, logstore.ErrOutOfRange), errors.Is(err, segment.ErrUnavailable) && !errors.Is(err, logstore.ErrArchiveFailed):
		http.Error(w, "this member does not hold that part of the log", http.StatusNotFound)
	default: // The store has logged the cause, which may name local paths.
		writeRetryLater(w, http.StatusServiceUnavailable, "this member cannot read that part of its log")
	}
}

func writeRetryLater(w http.ResponseWriter, status int, message string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, message, status)
}

func writeBody(w http.ResponseWriter, contentType, caching string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writeWithTimeout(w, body)
}

// writeWithTimeout reports whether the reader is still there.
func writeWithTimeout(w http.ResponseWriter, data []byte) bool {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only for a writer without deadlines
	_, err := w.Write(data)
	return err == nil
}
