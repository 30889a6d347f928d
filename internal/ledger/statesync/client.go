package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// nearBlockCount is the lag at which a round of catch-up is the last: the
	// blocks that are committed during it are few enough for consensus to fetch.
	nearBlockCount = 128
	// roundRetryDelay follows a round in which the peers failed.
	roundRetryDelay = 200 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	Self   certificate.MemberID
	Ledger *ledger.Ledger
	// OpenStream connects to a peer's Server.
	OpenStream func(ctx context.Context, to certificate.MemberID) (net.Conn, error)
	// ReadArchivedSnapshot, if set, returns unverified the archive's last snapshot whose digest index is in [firstIndex, endIndex), or segment.ErrUnavailable.
	ReadArchivedSnapshot func(ctx context.Context, firstIndex, endIndex uint64) (digestIndex uint64, data []byte, err error)
	// ListArchivedSegments, if set, returns in order the archive's segments within the heights [firstHeight, lastHeight].
	// It needs ReadArchivedSummary, which returns a summary unverified, BuildSummary, which is searchindex.BuildSummary, and VerifySummary.
	ListArchivedSegments func(ctx context.Context, firstHeight, lastHeight uint64) ([]segment.SegmentRange, error)
	ReadArchivedSummary  func(ctx context.Context, segmentRange segment.SegmentRange) ([]byte, error)
	BuildSummary         func(ctx context.Context, segmentRange segment.SegmentRange, source logstore.Source) ([]byte, error)
	// OpenRemovedMemberStream, if set, connects to the Server of a retiring member.
	OpenRemovedMemberStream func(ctx context.Context, to certificate.Member) (net.Conn, error)
	// HasOffered, if set, reports whether OpenRemovedMemberStream reaches the machine with a transport key without its address.
	HasOffered func(transportKey certificate.PublicKey) bool
	// GetLeader returns the member to spare. It is called on any goroutine.
	GetLeader func() certificate.MemberID
	// Throttle, if set, paces all downloads from peers together.
	Throttle logstore.Throttle
	// ArchiveThrottle, if set, paces the repair of missing and damaged segments from the archive.
	ArchiveThrottle logstore.Throttle
	// BackfillEvicted, if set, is called before a segment of gap is restored from the archive, and may store its index instead.
	BackfillEvicted func(ctx context.Context, gap logstore.Gap) (isRestored bool, err error)
	// SelectRepairable, if set, returns those of gaps from which Repair may restore a segment now. It may modify gaps.
	SelectRepairable func(gaps []logstore.Gap) []logstore.Gap
	// VerifySummary, if set, is searchindex.VerifySummary.
	VerifySummary func(certified []state.SearchRoot, encoded []byte) (last *certificate.Header, err error)
	// ConfirmTransitions returns when the membership of Ledger is known to be the latest. It gets
	// the transitions that one peer reports, if any, which retired keys may have signed. The
	// default follows them, and is only for callers whose peers are all trusted.
	ConfirmTransitions func(ctx context.Context, reported ...certificate.Transition) error
	// Logger defaults to one that discards.
	Logger *slog.Logger
	// ResponseTimeout is the wait for a peer that has not failed before. Only tests change the default.
	ResponseTimeout time.Duration
}

// A Client downloads from peers into a Ledger.
type Client struct {
	config Config
	ledger *ledger.Ledger
	// retired and snapshotLimit belong to CatchUp.
	retired       RetiredChain
	snapshotLimit snapshotLimit
	// stalledHeight is the last height that a round could get from no peer, or 0. It belongs to CatchUp.
	stalledHeight uint64
	// repairPeers and repairQueue belong to Repair.
	repairPeers *peerSet
	repairQueue repairQueue
}

// NewClient returns a client. It does no I/O.
func NewClient(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ResponseTimeout = cmp.Or(config.ResponseTimeout, defaultResponseTimeout)
	if config.ConfirmTransitions == nil {
		config.ConfirmTransitions = func(_ context.Context, reported ...certificate.Transition) error {
			return config.Ledger.Follow(reported...)
		}
	}
	return &Client{config: config, ledger: config.Ledger, snapshotLimit: snapshotLimit{size: initialSnapshotSizeLimit}}
}

// CatchUp extends the ledger until it is near the highest tip that a peer
// proves, and leaves it durable and with its state. It has exclusive use of
// the state machine and of Store.Append. Faulty peers only delay it: an error
// means that ctx ended, that the disk failed or that the log has forked.
func (c *Client) CatchUp(ctx context.Context) error {
	peers := newPeerSet(&c.config)
	defer peers.closeStreams()
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	for {
		if err := c.config.ConfirmTransitions(ctx); err != nil {
			return err
		}
		target := c.findTarget(ctx, peers, &probes)
		isNear := target.Height <= c.ledger.Store.Tip().Header.Height+nearBlockCount
		council := c.ledger.Council()
		err := c.runRound(ctx, peers, &target)
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil && !errors.Is(err, errNoSource):
			return fmt.Errorf("catch up to height %d: %w", target.Height, err)
		case err != nil && council != c.ledger.Council():
			// A late probe has retired the membership under which the round began.
		case isNear && c.ledger.HasState():
			_, err := c.ledger.Sync() // a failed round may have applied blocks, and no WAL holds them
			return err
		case err != nil:
			c.stalledHeight = c.ledger.Store.Tip().Header.Height + 1
			c.config.Logger.Warn("catch-up is waiting for peers", "target_height", target.Height, "error", err)
			_ = wait.Sleep(ctx, roundRetryDelay) // the next round reports a context that has ended
		}
	}
}

// runRound brings the ledger to target, or to a later snapshot.
func (c *Client) runRound(ctx context.Context, peers *peerSet, target *certificate.Header) error {
	if !c.ledger.HasState() || c.shouldSkipTo(target, c.ledger.Options().SnapshotLag) {
		if err := c.restoreFromPeers(ctx, peers, target); err != nil {
			return err
		}
	}
	return c.downloadBlocks(ctx, peers, target, c.ledger.Apply)
}

// shouldSkipTo reports that header is over maxLag entries ahead, or in a later segment than a block that no peer has served.
func (c *Client) shouldSkipTo(header *certificate.Header, maxLag uint64) bool {
	tip := c.ledger.Store.Tip().Header
	return header.LogSize > tip.LogSize+maxLag || c.stalledHeight == tip.Height+1 && c.isInLaterSegment(&tip, header)
}

func (c *Client) isInLaterSegment(tip, header *certificate.Header) bool {
	return header.Height > tip.Height && c.ledger.Options().Store.Layout.StartsSegment(segment.PositionAfter(tip), segment.PositionAfter(header))
}

// findTarget asks every peer for its tip, and returns the highest that is
// certified, or the local one. It returns once enough have answered to form a
// quorum with this member. Slower probes continue in probes. If those tips are
// below the latest membership change, it also asks the members that the change removed.
func (c *Client) findTarget(ctx context.Context, peers *peerSet, probes *sync.WaitGroup) certificate.Header {
	peers.updateMembers()
	defer peers.updateMembers()
	target, missingCount := c.ledger.Store.Tip().Header, c.ledger.Council().Membership().QuorumSize()-1
	c.raiseTarget(ctx, peers, probes, peers.leaseAll(), &target, func() bool { missingCount--; return missingCount == 0 })
	peers.selectRemovedSources(target.Height)
	if change := c.ledger.Council().FindLastTransition(math.MaxUint64); change != nil && target.Height < change.Header.Height {
		c.raiseTarget(ctx, peers, probes, peers.leaseMatching((*peer).isRemoved), &target, func() bool { return target.Height >= change.Header.Height })
	}
	return target
}

// raiseTarget probes the leased records, and replaces target with each higher tip. It
// calls isDone after each valid answer, and returns when that is true or all probes have ended.
func (c *Client) raiseTarget(ctx context.Context, peers *peerSet, probes *sync.WaitGroup, records []*peerRecord, target *certificate.Header, isDone func() bool) {
	tips := make(chan *certificate.Header, len(records))
	for _, record := range records {
		probes.Go(func() {
			tip, err := c.probePeer(ctx, peers, record)
			peers.releaseLease(ctx, record, err)
			tips <- tip
		})
	}
	for range records {
		if tip := <-tips; tip != nil {
			if tip.Height > target.Height {
				*target = *tip
			}
			if isDone() {
				return
			}
		}
	}
}

// probePeer confirms the membership changes that a peer reports, and returns its
// verified tip, or a zero header if only retired keys certify that.
func (c *Client) probePeer(ctx context.Context, peers *peerSet, record *peerRecord) (*certificate.Header, error) {
	if err := record.openStream(ctx); err != nil {
		return nil, err
	}
	start, sequence := time.Now(), c.ledger.Council().Membership().Sequence()
	var (
		transitions []certificate.Transition
		council     = c.ledger.Council()
		tipData     []byte
		isTipNext   bool
	)
	for chunk, err := range record.fetchChunks(ctx, request{kind: requestStatus, first: sequence}, maxValueSize) {
		peers.recordRoundTrip(record, time.Since(start))
		switch {
		case err != nil:
		case tipData != nil:
			err = errors.New("status continues after the tip")
		case isTipNext:
			if tipData = chunk; len(chunk) == 0 {
				err = errors.New("status has an empty tip")
			}
		case len(chunk) == 0:
			isTipNext = true
		default:
			var transition certificate.Transition
			if transition, err = certificate.ParseTransition(chunk); err == nil {
				council, err = followNext(council, sequence+uint64(len(transitions))+1, transition)
				transitions = append(transitions, transition)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if err := c.config.ConfirmTransitions(ctx, transitions...); err != nil {
		return nil, err
	}
	if tipData == nil {
		return new(certificate.Header), nil
	}
	switch tip, err := parseVerifiedHeader(c.ledger.Council(), tipData); {
	case errors.Is(err, certificate.ErrSupersededMembership):
		return new(certificate.Header), nil // an honest peer may be behind, too
	case err != nil:
		return nil, err
	default:
		return tip, nil
	}
}

// followNext is Council.Follow that refuses repetitions, with which a peer could extend a response for ever.
func followNext(council *certificate.Council, expectedSequence uint64, transition certificate.Transition) (*certificate.Council, error) {
	if sequence := transition.Next.Sequence(); sequence != expectedSequence {
		return nil, fmt.Errorf("transition installs membership %d, expected %d", sequence, expectedSequence)
	}
	return council.Follow(transition)
}

func parseVerifiedHeader(council *certificate.Council, data []byte) (*certificate.Header, error) {
	certified, err := certificate.ParseCertifiedHeader(data)
	if err != nil {
		return nil, err
	}
	return &certified.Header, council.AuthenticateHeader(&certified)
}
