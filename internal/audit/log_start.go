package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// A source that starts after the genesis only claims that the council has deleted the rest. A Reader believes it
// once a certified snapshot shows that the source's first entry has expired, so no source can hide a retained entry.

// ErrDeleted means that the council has deleted an entry after its retention. Like ErrNoSource, it says nothing about the entry.
var ErrDeleted = errors.New("the council has deleted it after its retention")

var (
	errNotExpired = errors.New("its first entry has not expired")
	// errDeletionRace is no ErrDeleted, because no snapshot has proved the deletion.
	errDeletionRace = fmt.Errorf("%w: entries that this run needs have been deleted; run it again to start at the retained log", ErrNoSource)
)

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
	deadline := time.Now().Add(r.config.Timeout)
	// failedHeights has the claims whose check has failed for a transient cause since the last delay.
	failedHeights := make(map[int]uint64)
	for {
		id, height, found := r.selectClaim(tip, failedHeights)
		if !found && len(failedHeights) == 0 {
			return r.getStart(), nil
		}
		// A lower claim would not help, since the members with a higher one lack the blocks between the two.
		if !found || slices.ContainsFunc(slices.Collect(maps.Values(failedHeights)), func(failed uint64) bool { return failed > height }) {
			clear(failedHeights)
			if err := wait.Sleep(ctx, retryDelay); err != nil {
				return logStart{}, err
			}
			continue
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
		// One faulty member must not delay a reader that has other sources.
		if isTransient(err) && (r.config.Member != nil || r.isClaimShared(height)) && time.Now().Before(deadline) {
			failedHeights[id] = height
			continue
		}
		claims.refused[id] = height
		r.countFailure(source.String())
		if !errors.Is(err, errNoSnapshot) || r.config.Source == nil { // a Source without snapshots has simply lost a file
			r.config.OnWarning(fmt.Errorf("%s starts at height %d, and does not prove that the earlier entries have expired: %w", source, height, err))
		}
	}
}

// selectClaim returns the highest claim beyond the current start that is neither refused nor in failedHeights.
func (r *Reader) selectClaim(tip *certificate.Header, failedHeights map[int]uint64) (id int, height uint64, found bool) {
	height = r.getStart().Height
	for otherID := range r.starts.heights {
		claimed := r.starts.heights[otherID].Load()
		if claimed > height && claimed <= tip.Height && claimed != r.starts.refused[otherID] && claimed != failedHeights[otherID] {
			id, height, found = otherID, claimed, true
		}
	}
	return id, height, found
}

// isTransient reports whether a failure of verifyStart says nothing about the claim.
func isTransient(err error) bool {
	_, isFault := errors.AsType[*Fault](err)
	return !isFault && !slices.ContainsFunc([]error{errNoSnapshot, errWrongSnapshot, errNotExpired, errDeletionRace, ErrPermission}, func(final error) bool { return errors.Is(err, final) })
}

// isClaimShared reports whether an honest member claims height or a later one.
func (r *Reader) isClaimShared(height uint64) bool {
	count := 0
	for id := range r.starts.heights {
		if r.starts.heights[id].Load() >= height {
			count++
		}
	}
	return count > r.config.Council().Membership().FaultLimit()
}

// checkDeletionReports fails if an honest member, or the only source, has answered that it has deleted the data. No retry can then succeed.
func (r *Reader) checkDeletionReports(failures []error) error {
	reports := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, logstore.ErrDeleted) })
	if len(reports) < len(failures) && len(reports) <= r.config.Council().Membership().FaultLimit() {
		return nil
	}
	return fmt.Errorf("%w (%s)", errDeletionRace, reports[0].Error())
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
		return start, fmt.Errorf("%w: no entry has by index %d", errNotExpired, newest.LogSize)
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
		err = fmt.Errorf("%w: entry %d is of %s, and entries have expired only up to %s",
			errNotExpired, start.LogSize, start.firstTime.Time().Format(time.RFC3339), start.expiryTime.Time().Format(time.RFC3339))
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
func (r *Reader) warnIfDeleted(start logStart, selection logrecord.Range) {
	if start.Height == 0 || !selection.IsStartedBy(start.LogSize, start.firstTime) {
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
