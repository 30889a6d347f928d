package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A source that starts after the genesis only claims that the council has deleted the rest. A Reader believes it
// once a certified snapshot shows that the source's first entry has expired, so no source can hide a retained entry.

// ErrDeleted means that the council has deleted an entry after its retention. Like ErrNoSource, it says nothing about the entry.
var ErrDeleted = errors.New("the council has deleted it after its retention")

// logStart is the verified start of the retained log. It is zero for a log that starts at the genesis.
type logStart struct {
	position
	// firstTime is that of the first retained entry, and expiryTime the time up to which entries may be deleted.
	firstTime, expiryTime certificate.Timestamp
}

// newDeletedError describes what, which lies before s.
func (s *logStart) newDeletedError(what string) error {
	return fmt.Errorf("%s: %w; the retained log starts at index %d, at %s", what, ErrDeleted, s.LogSize, s.firstTime.Time().Format(time.RFC3339))
}

// startClaims holds the heights at which sources say that their logs start.
type startClaims struct {
	// heights is indexed by member ID. A Source has index 0.
	heights [certificate.MaxMemberCount]atomic.Uint64
	current atomic.Pointer[logStart]
	warning sync.Once

	// mutex serializes the checks, and guards refused, the last claim of each source that has failed one.
	mutex   sync.Mutex
	refused [certificate.MaxMemberCount]uint64
}

// getStart returns the result of the last findStart.
func (r *Reader) getStart() logStart {
	if current := r.starts.current.Load(); current != nil {
		return *current
	}
	return logStart{}
}

// findStart returns the latest start that a source has claimed and proved. A claim
// without a proof is ignored, so that the entries which it omits count as missing.
func (r *Reader) findStart(ctx context.Context, tip *certificate.Header) (logStart, error) {
	claims := &r.starts
	claims.mutex.Lock()
	defer claims.mutex.Unlock()
	for {
		id, height := 0, r.getStart().Height
		for otherID := range claims.heights {
			if claimed := claims.heights[otherID].Load(); claimed > height && claimed <= tip.Height && claimed != claims.refused[otherID] {
				id, height = otherID, claimed
			}
		}
		if height == r.getStart().Height {
			return r.getStart(), nil
		}
		var source logSource = r.config.Source
		if r.config.Source == nil {
			source = r.newMemberSource(certificate.MemberID(id))
		}
		start, err := r.verifyStart(ctx, tip, source, height)
		if err == nil {
			claims.current.Store(&start)
			return start, nil
		}
		if ctx.Err() != nil || errors.Is(err, ErrPermission) && r.isClaimShared(height) {
			return logStart{}, err
		}
		claims.refused[id] = height
		r.countFailure(source.String())
		if !errors.Is(err, errNoSnapshot) || r.config.Source == nil { // a Source without snapshots has simply lost a file
			r.config.OnWarning(fmt.Errorf("%s starts at height %d, and does not prove that the earlier entries have expired: %w", source, height, err))
		}
	}
}

// isClaimShared reports whether an honest member claims height.
func (r *Reader) isClaimShared(height uint64) bool {
	count := 0
	for id := range r.starts.heights {
		if r.starts.heights[id].Load() == height {
			count++
		}
	}
	return count > r.config.Council().Membership().FaultLimit()
}

// verifyStart checks with the newest snapshot of source that the first entry from height on has expired. It uses that
// entry's own time, since retired keys can forge the time of a header.
func (r *Reader) verifyStart(ctx context.Context, tip *certificate.Header, source logSource, height uint64) (start logStart, err error) {
	newest, err := r.findSnapshotIn(ctx, tip, source, snapshotQuery{index: tip.LogSize, minHeight: height})
	if err != nil {
		return start, err
	}
	start.expiryTime, err = r.readExpiryTime(newest)
	if err != nil {
		return start, err
	}
	if start.expiryTime == 0 {
		return start, fmt.Errorf("no entry has expired by index %d", newest.LogSize)
	}
	first, err := r.readChunk(ctx, tip, height, height+1, discardBlocks)
	if err != nil {
		return start, err
	}
	entry, err := r.readEntryFrom(ctx, tip, height, first.start.LogSize)
	if err != nil {
		return start, err
	}
	summary, err := certificate.PeekEntry(entry)
	start.position, start.firstTime = first.start, summary.Time
	if err == nil && start.firstTime > start.expiryTime {
		err = fmt.Errorf("entry %d is of %s, and entries have expired only up to %s", start.LogSize, start.firstTime.Time().Format(time.RFC3339), start.expiryTime.Time().Format(time.RFC3339))
	}
	return start, err
}

func (r *Reader) readExpiryTime(snapshot *verifiedSnapshot) (certificate.Timestamp, error) {
	machine, err := state.Restore(r.config.Council(), snapshot.data, state.Options{SkipsDeduplication: true})
	if err != nil {
		return 0, err
	}
	return machine.Directory().GetRetention().ExpiryTime, nil
}

// warnIfDeleted says once that selection reaches before start.
func (r *Reader) warnIfDeleted(start logStart, selection Range) {
	if start.Height == 0 || !selection.isStartedBy(start.LogSize, start.firstTime) {
		return
	}
	r.starts.warning.Do(func() {
		r.config.OnWarning(fmt.Errorf("the retained log starts at index %d, at %s; the council has deleted the earlier entries after its retention, and this result lacks them",
			start.LogSize, start.firstTime.Time().Format(time.RFC3339)))
	})
}

// checkNotDeleted fails if a run that has reached logSize would miss the entries from there to the retained log.
func (r *Reader) checkNotDeleted(ctx context.Context, tip *certificate.Header, logSize uint64) error {
	start, err := r.findStart(ctx, tip)
	if err == nil && logSize < start.LogSize {
		err = fmt.Errorf("%w; continue from a mirror that has it, or start again with a new output", start.newDeletedError(fmt.Sprintf("the previous run stopped at entry %d", logSize)))
	}
	return err
}
