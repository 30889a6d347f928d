package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A source that starts after the genesis only claims that the council has deleted the rest. A Reader believes it
// once a certified snapshot shows that the source's first entry has expired, so no source can hide a retained entry.
// Of the members' claims it takes the (f + 1)-th lowest, so f members can neither hide an expired entry nor deny a deletion.

// startRetryInterval separates the attempts to prove one claim, since the cause of a failure may be transient.
const startRetryInterval = time.Minute

// ErrDeleted means that the council has deleted an entry after its retention. Like ErrNoSource, it says nothing about the entry.
var ErrDeleted = errors.New("the council has deleted it after its retention")

var (
	errNotExpired = errors.New("its first entry has not expired")
	errNoBoundary = errors.New("no segment starts there")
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
	// claims is indexed by member ID, and nil until the member has served a valid tip. A Source has index 0.
	claims  [certificate.MaxMemberCount]atomic.Pointer[sourceClaim]
	current atomic.Pointer[logStart]
	warning sync.Once

	// mutex serializes the checks, and guards the fields below.
	mutex sync.Mutex
	// unprovedHeight is the last selected claim whose proof has failed, at unprovedAt.
	unprovedHeight uint64
	unprovedAt     time.Time
	// invalidHeights has the last claim of each member at which no segment starts, and reportedHeights the last with a warning.
	invalidHeights, reportedHeights [certificate.MaxMemberCount]uint64
}

// sourceClaim is the height from which a source says that it has every block, and the ranges that it holds before that.
type sourceClaim struct {
	height uint64
	held   []segment.HeightRange
}

// startClaim is the claim of the source with id.
type startClaim struct {
	id   certificate.MemberID
	name string
	sourceClaim
}

// getStart returns the result of the last findStart.
func (r *Reader) getStart() logStart {
	if current := r.starts.current.Load(); current != nil {
		return *current
	}
	return logStart{}
}

// findStart returns the start of the retained log, which never decreases. A claim
// without a proof is ignored, so that the entries which it omits count as missing. For the tip of a held run, it returns the run's start.
func (r *Reader) findStart(ctx context.Context, tip *certificate.Header) (logStart, error) {
	if start, isHeld := r.findHeldStart(tip); isHeld {
		return start, nil
	}
	r.starts.mutex.Lock()
	defer r.starts.mutex.Unlock()
	if r.readClock().Sub(r.starts.unprovedAt) >= startRetryInterval {
		r.starts.unprovedHeight = 0
	}
	for {
		claims := r.listClaims(tip)
		if len(claims) == 0 {
			return r.getStart(), nil
		}
		selected := claims[r.countToleratedClaims(len(claims))]
		if selected.height <= r.getStart().Height || selected.height == r.starts.unprovedHeight {
			r.warnOfLaterClaims(claims, max(selected.height, r.getStart().Height))
			return r.getStart(), nil
		}
		// A faulty member can choose any height between those of two honest ones.
		start, err := r.verifyStart(ctx, tip, selected.height, selected.height != claims[0].height)
		switch {
		case err == nil:
			r.starts.current.Store(&start)
			continue
		case ctx.Err() != nil || errors.Is(err, ErrPermission) || errors.Is(err, errDeletionRace):
			return logStart{}, err
		case errors.Is(err, errNoBoundary):
			r.starts.invalidHeights[selected.id] = selected.height
		default:
			r.starts.unprovedHeight, r.starts.unprovedAt = selected.height, r.readClock()
		}
		if !errors.Is(err, errNoSnapshot) || r.config.Source == nil { // a Source without snapshots has simply lost a file
			r.config.OnWarning(fmt.Errorf("%s starts at height %d, and does not prove that the earlier entries have expired: %w", selected.name, selected.height, err))
		}
	}
}

// countToleratedClaims returns how many of claimCount claims may be false. If at most 2f members have answered, that is a minority.
func (r *Reader) countToleratedClaims(claimCount int) int {
	return min(r.config.Council().Membership().FaultLimit(), (claimCount-1)/2)
}

// listClaims returns the valid claims of the Source or of the current members, from the lowest. It needs r.starts.mutex.
func (r *Reader) listClaims(tip *certificate.Header) (claims []startClaim) {
	addClaim := func(id certificate.MemberID, source logSource) {
		claim := r.starts.claims[id].Load()
		if claim != nil && claim.height <= tip.Height && (claim.height == 0 || claim.height != r.starts.invalidHeights[id]) {
			claims = append(claims, startClaim{id, source.String(), *claim})
		}
	}
	if r.config.Source != nil {
		addClaim(0, r.config.Source)
		return claims
	}
	for _, member := range r.config.Council().Membership().Members() {
		addClaim(member.ID, r.newMemberSource(member.ID))
	}
	slices.SortStableFunc(claims, func(a, b startClaim) int { return cmp.Compare(a.height, b.height) })
	return claims
}

// warnOfLaterClaims names each member that starts after height once, and moves it to the end of the order of reads.
func (r *Reader) warnOfLaterClaims(claims []startClaim, height uint64) {
	for _, claim := range claims {
		if claim.height > height && claim.height != r.starts.reportedHeights[claim.id] {
			r.starts.reportedHeights[claim.id] = claim.height
			r.countFailure(claim.name)
			r.config.OnWarning(fmt.Errorf("%s starts at height %d, and other members at height %d, so those serve the earlier entries", claim.name, claim.height, height))
		}
	}
}

// checkDeletionReports fails if an honest member, or the only source, has answered that it has deleted the data. No retry can then succeed.
func (r *Reader) checkDeletionReports(failures []error) error {
	reports := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, logstore.ErrDeleted) })
	if len(reports) < len(failures) && len(reports) <= r.config.Council().Membership().FaultLimit() {
		return nil
	}
	return fmt.Errorf("%w (%s)", errDeletionRace, reports[0].Error())
}

// readStart returns the logStart at height, without its expiryTime. It uses the first entry's own time, since retired keys can forge the time of a header.
func (r *Reader) readStart(ctx context.Context, tip *certificate.Header, height uint64, checksBoundary bool) (start logStart, err error) {
	first, err := r.readChunk(ctx, tip, height, height+1, readMode{keepsFrames: checksBoundary})
	if err != nil {
		return start, err
	}
	if checksBoundary && !r.startsSegment(first) {
		return start, errNoBoundary
	}
	entry, err := r.readEntryFrom(ctx, tip, height, first.start.LogSize)
	if err != nil {
		return start, err
	}
	summary, err := certificate.PeekEntry(entry)
	if err != nil {
		return start, err
	}
	return logStart{position: first.start, firstTime: summary.Time}, nil
}

// verifyStart checks with a snapshot of any source that the first entry from height on has expired.
func (r *Reader) verifyStart(ctx context.Context, tip *certificate.Header, height uint64, checksBoundary bool) (logStart, error) {
	start, err := r.readStart(ctx, tip, height, checksBoundary)
	if err != nil {
		return start, err
	}
	newest, err := r.findExpirySnapshot(ctx, tip, height, start.firstTime)
	if err != nil {
		return start, err
	}
	start.expiryTime, err = r.readExpiryTime(newest)
	switch {
	case err != nil:
	case start.expiryTime == 0:
		err = fmt.Errorf("%w: no entry has by index %d", errNotExpired, newest.LogSize)
	case start.firstTime > start.expiryTime:
		err = fmt.Errorf("%w: entry %d is of %s, and entries have expired only up to %s",
			errNotExpired, start.LogSize, start.firstTime.Time().Format(time.RFC3339), start.expiryTime.Time().Format(time.RFC3339))
	}
	return start, err
}

// findExpirySnapshot returns a snapshot in which the entries up to minExpiryTime have expired, or else the newest. The log starts at minHeight.
func (r *Reader) findExpirySnapshot(ctx context.Context, tip *certificate.Header, minHeight uint64, minExpiryTime certificate.Timestamp) (*verifiedSnapshot, error) {
	provesExpiry := func(snapshot *verifiedSnapshot) bool {
		expiryTime, err := r.readExpiryTime(snapshot)
		return err == nil && expiryTime >= minExpiryTime
	}
	if certified := r.config.Source.findCertifiedSnapshot(tip.LogSize, provesExpiry); certified != nil {
		return certified, nil
	}
	return r.findSnapshot(ctx, tip, snapshotQuery{index: tip.LogSize, minHeight: minHeight}, provesExpiry)
}

// startsSegment reports whether the first block of found, which has its frames, is the first of a segment.
func (r *Reader) startsSegment(found *chunk) bool {
	frame := found.frames[0]
	return frame.FirstHeight() == found.start.Height && r.layout.IsFirstOfSegment(frame.Frame)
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
