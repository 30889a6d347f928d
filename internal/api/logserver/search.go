package logserver

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// searchReadDivisor discounts the frames that are read for an answer, since they are neither hashed nor sent.
const searchReadDivisor = 4

var errThrottled = errors.New("the throttle's delay is too long")

// serveSearch answers a query for the sealed segment that starts at a height.
func (s *server) serveSearch(w http.ResponseWriter, r *http.Request) {
	height, heightErr := strconv.ParseUint(r.URL.Query().Get("height"), 10, 64)
	query, err := searchindex.ParseQuery(r.URL.Query().Get("buckets"))
	if err = cmp.Or(heightErr, err); err != nil {
		http.Error(w, "height or buckets is malformed: "+err.Error(), http.StatusBadRequest)
		return
	}
	if s.Indexer == nil {
		s.writeStoreError(w, segment.ErrUnavailable)
		return
	}
	release, isAdmitted := s.admitStream(w, r)
	if !isAdmitted {
		return
	}
	defer release()
	answer, err := s.Indexer.Answer(r.Context(), height, query, func(ctx context.Context, byteCount int) error {
		s.auditorThrottle.charge(byteCount / searchReadDivisor)
		if !s.auditorThrottle.wait(ctx, 0) {
			return errThrottled
		}
		return nil
	})
	if errors.Is(err, segment.ErrDamaged) { // the reader scans the segment instead of repeating the request
		err = segment.ErrUnavailable
	}
	if err != nil {
		s.writeStoreError(w, err)
		return
	}
	s.auditorThrottle.charge(len(answer))
	writeBody(w, binaryContentType, "no-store", answer)
}
