package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	retryDelay = 250 * time.Millisecond
	// slowMemberTimeout is how long a poll of all members waits for the rest
	// after the first good answer.
	slowMemberTimeout = 2 * time.Second
	// councilUpdateInterval is the longest time for which a reader that polls goes without Config.UpdateCouncil.
	councilUpdateInterval = 10 * time.Second
	// councilErrorLifetime is the time for which reads fail with an error of Config.UpdateCouncil, before they call it again.
	councilErrorLifetime = time.Second
	// maxTipSize exceeds a certified header with 256 signatures.
	maxTipSize = 32 << 10
)

// ErrNoSource means that no source answered in time. It says nothing about the log.
var ErrNoSource = errors.New("no source answered in time")

// ConnectFunc returns an HTTP client that authenticates to a member, and the
// member's base URL.
type ConnectFunc func(certificate.MemberID) (client *http.Client, baseURL string, err error)

// FrameSource supplies encoded frames, as logstore.Source does.
type FrameSource interface {
	ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error]
}

// logSource is a member or a Source.
type logSource interface {
	snapshotSource
	FrameSource
	fetchNote(ctx context.Context) ([]byte, error)
	fetchTile(ctx context.Context, tile tlog.Tile) ([]byte, error)
	// fetchAnswer returns an unverified answer to query for the segment that starts at height.
	fetchAnswer(ctx context.Context, height uint64, query searchindex.Query) ([]byte, error)
}

// Config configures a Reader.
type Config struct {
	// Source, if set, is read in place of the members. Only WorkerCount and OnWarning then apply.
	Source *Source
	// Council returns the trust root, with the transitions known so far.
	Council func() *certificate.Council
	// UpdateCouncil, if set, follows membership changes. It is called when any member
	// names an unknown membership, and every councilUpdateInterval. Its error means that
	// the latest membership is unconfirmed, and fails every read until a later call succeeds.
	UpdateCouncil func(context.Context) error
	// FetchLatestHeader, if set, returns a header that is recent whatever the local clock says.
	FetchLatestHeader func(context.Context) (*certificate.CertifiedHeader, error)
	Connect           ConnectFunc
	// Member, if set, is the only member whose tip and blocks are read.
	Member *certificate.MemberID
	// Preferred, if set, is tried first for every read. A proof is cheapest at the
	// member that has just served its entry.
	Preferred *certificate.MemberID
	// Site is the site whose members are tried first, so that bulk reads stay off the
	// links between sites, which carry the votes. If it is empty, FetchTip selects
	// the nearest. A name that no member has spreads reads over all members.
	Site string
	// Archive, if set, is tried before the members for every chunk, and for snapshots if it is an *archive.Archive.
	Archive FrameSource
	// WorkerCount is the number of chunks read at once; 0 means one per core.
	WorkerCount int
	// Timeout bounds the retries of one read while no source answers.
	Timeout time.Duration
	// Layout is that of the council's log. Only the lab changes the default.
	Layout segment.Layout
	// OnWarning, if set, receives concurrently what the reader works around, such
	// as the *Fault of a source that serves wrong data.
	OnWarning func(error)
}

// Reader reads and verifies a council's log. It is safe for concurrent use.
type Reader struct {
	config Config
	layout segment.Layout
	// chunkEntryCount is the intended size of a chunk.
	chunkEntryCount   float64
	reportBacklog     int
	reportBacklogSize int
	scrubEntryCount   uint64
	// archiveLagLimit is the number of entries before the tip that a working archive may lack.
	archiveLagLimit uint64
	archiveWarning  sync.Once
	siteSelection   sync.Once
	// staleWarning limits the warnings of a command that follows the log.
	staleWarning  rate.Sometimes
	caveatWarning sync.Once
	readClock     func() time.Time
	// maxLogLead is the lead of the log's time over readClock that counts as none.
	maxLogLead time.Duration
	// progressTimeout bounds the wait for a new block.
	progressTimeout time.Duration
	starts          startClaims
	held            heldRuns
	receivedSizes   [certificate.MaxMemberCount]atomic.Int64
	// snapshotDiscontinuityIndex is that of the snapshot with the roots of the search index.
	snapshotDiscontinuityIndex atomic.Uint64
	// abandonedNames has the members that an optionalRead has stopped waiting for.
	abandonedNames sync.Map

	mutex            sync.Mutex
	failureCounts    map[string]int // by the name of a source
	hedgeDelays      [len(initialHedgeDelays)]time.Duration
	turn             int
	site             string
	tipFetchedAt     time.Time
	lead             logLead
	reportedLeads    [certificate.MaxMemberCount]time.Duration
	isAgeUnmeasured  [certificate.MaxMemberCount]bool
	councilUpdatedAt time.Time
	councilErr       error
	cachedTree       tlog.Tree
	tileCache        *lru.Cache[tlog.Tile, []byte]
}

// NewReader returns a reader. It does no I/O.
func NewReader(config Config) *Reader {
	config.WorkerCount = cmp.Or(config.WorkerCount, runtime.GOMAXPROCS(0))
	if config.Source != nil {
		config = Config{Source: config.Source, Council: config.Source.Council, WorkerCount: config.WorkerCount, OnWarning: config.OnWarning, Layout: config.Source.layout}
	}
	if config.OnWarning == nil {
		config.OnWarning = func(error) {}
	}
	return &Reader{
		config: config, chunkEntryCount: defaultChunkEntryCount, archiveLagLimit: 2 << segment.DefaultLayout.SegmentBits,
		staleWarning: rate.Sometimes{Interval: time.Minute}, readClock: time.Now, scrubEntryCount: defaultScrubEntryCount,
		reportBacklog: defaultReportBacklog, reportBacklogSize: defaultReportBacklogSize,
		failureCounts: make(map[string]int), layout: cmp.Or(config.Layout, segment.DefaultLayout), turn: rand.IntN(certificate.MaxMemberCount), site: config.Site,
		councilUpdatedAt: time.Now(), hedgeDelays: initialHedgeDelays, maxLogLead: defaultMaxLogLead, progressTimeout: defaultProgressTimeout,
		held: heldRuns{byHeights: make(map[segment.HeightRange]*heldRun)},
	}
}

// listMembers returns the members in the order in which to try them: those that
// have failed least come first, then Config.Preferred, then those at Config.Site.
// Members of equal rank take turns.
func (r *Reader) listMembers() []logSource {
	if r.config.Source != nil {
		return []logSource{r.config.Source}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var preferred, local, remote []logSource
	for _, member := range r.config.Council().Membership().Members() {
		source := r.newMemberSource(member.ID)
		switch {
		case r.config.Preferred != nil && member.ID == *r.config.Preferred:
			preferred = append(preferred, source)
		case member.Site == r.site:
			local = append(local, source)
		default:
			remote = append(remote, source)
		}
	}
	r.turn++
	sources := slices.Concat(preferred, rotateSources(local, r.turn), rotateSources(remote, r.turn))
	slices.SortStableFunc(sources, func(a, b logSource) int { return cmp.Compare(r.failureCounts[a.String()], r.failureCounts[b.String()]) })
	return sources
}

func rotateSources(sources []logSource, offset int) []logSource {
	first := offset % max(len(sources), 1)
	return slices.Concat(sources[first:], sources[:first])
}

// listBlockSources is listMembers restricted to Config.Member.
func (r *Reader) listBlockSources() []logSource {
	if r.config.Member != nil {
		return []logSource{r.newMemberSource(*r.config.Member)}
	}
	return r.listMembers()
}

// tryMembers returns the result of the first member for which read succeeds.
func tryMembers[T any](ctx context.Context, r *Reader, size readSize, list func() []logSource, read func(context.Context, logSource) (T, error)) (T, error) {
	return retryUntilTimeout(ctx, r, r.config.Timeout, func() (T, []error) { return readHedged(ctx, r, size, list(), read) })
}

func (r *Reader) countFailure(source string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failureCounts[source]++
}

// labelError names the source of err, unless err does so itself.
func labelError(source string, err error) error {
	if _, isFault := errors.AsType[*Fault](err); isFault {
		return err
	}
	return fmt.Errorf("%s: %w", source, err)
}

// retryUntilTimeout repeats attempt, which returns one error per source if all
// of them failed, until timeout has passed. It stops early if most sources fail
// permanently.
func retryUntilTimeout[T any](ctx context.Context, r *Reader, timeout time.Duration, attempt func() (T, []error)) (T, error) {
	deadline := time.Now().Add(timeout)
	for {
		if err := r.checkMembership(ctx); err != nil {
			var empty T
			return empty, err
		}
		result, failures := attempt()
		if len(failures) == 0 {
			return result, nil
		}
		if ctx.Err() != nil {
			return result, context.Cause(ctx)
		}
		if r.config.Source != nil {
			return result, failures[0]
		}
		permanent := slices.DeleteFunc(slices.Clone(failures), func(err error) bool {
			_, isFault := errors.AsType[*Fault](err)
			return !isFault && !errors.Is(err, ErrPermission)
		})
		if 2*len(permanent) > len(failures) {
			return result, permanent[0]
		}
		if err := r.checkDeletionReports(failures); err != nil {
			return result, err
		}
		if time.Now().After(deadline) {
			return result, fmt.Errorf("%w: %d tried, for example %w", ErrNoSource, len(failures), failures[0])
		}
		r.updateCouncilIfDue(ctx, failures)
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return result, err
		}
	}
}

// updateCouncilIfDue reports whether the membership has changed. One failure is
// enough, because stale members keep answering under the retired membership. The
// interval covers current members that have other addresses or TLS keys, and so name nothing.
func (r *Reader) updateCouncilIfDue(ctx context.Context, failures []error) (hasChanged bool) {
	r.mutex.Lock()
	isDue := r.readClock().Sub(r.councilUpdatedAt) >= councilUpdateInterval || slices.ContainsFunc(failures, isMembershipError)
	r.mutex.Unlock()
	if r.config.UpdateCouncil == nil || !isDue {
		return false
	}
	previous := r.config.Council()
	r.UpdateCouncil(ctx)
	return r.config.Council() != previous
}

// UpdateCouncil calls Config.UpdateCouncil. The next read reports its error.
func (r *Reader) UpdateCouncil(ctx context.Context) {
	err := r.config.UpdateCouncil(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil { // a cancelled read says nothing about the members
		r.councilUpdatedAt, r.councilErr = r.readClock(), err
	}
}

// checkMembership fails while the latest membership is unconfirmed.
func (r *Reader) checkMembership(ctx context.Context) error {
	r.mutex.Lock()
	isDue := r.councilErr != nil && r.readClock().Sub(r.councilUpdatedAt) >= councilErrorLifetime
	r.mutex.Unlock()
	if isDue {
		r.UpdateCouncil(ctx)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.councilErr
}

func isMembershipError(err error) bool {
	return errors.Is(err, certificate.ErrUnknownMembership) || errors.Is(err, errInvalidCheckpoint)
}

// pollMembers calls read for all members of the latest membership at once, and returns at least one result.
func pollMembers[T any](ctx context.Context, r *Reader, list func() []logSource, read func(context.Context, logSource) (T, error)) ([]T, error) {
	results, err := retryUntilTimeout(ctx, r, r.config.Timeout, func() ([]T, []error) {
		for {
			results, failures := readAll(ctx, list(), read)
			if len(results) == 0 {
				return nil, failures
			}
			if !r.updateCouncilIfDue(ctx, failures) {
				return results, nil
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return results, r.checkMembership(ctx)
}

// readAll calls read for all sources at once, and waits slowMemberTimeout after the first result.
func readAll[T any](ctx context.Context, sources []logSource, read func(context.Context, logSource) (T, error)) (results []T, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, source := range sources {
		group.Go(func() {
			result, err := read(ctx, source)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, labelError(source.String(), err))
			} else if results = append(results, result); len(results) == 1 {
				time.AfterFunc(slowMemberTimeout, cancel)
			}
		})
	}
	group.Wait()
	return results, failures
}
