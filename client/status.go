package client

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The values of MemberStatus.State.
const (
	StateVoting      = "voting"
	StateSyncing     = "syncing"
	StateObserver    = "observer"
	StateUnreachable = "unreachable"
)

// statusTimeout bounds the wait for one member's status.
const statusTimeout = 3 * time.Second

// MemberStatus is what one member says of itself. It is not verified.
type MemberStatus struct {
	Member certificate.Member
	State  string
	// Reason says why the member cannot get a request certified.
	Reason string
	// Err is set, and the fields below are zero, if State is StateUnreachable.
	Err error

	IsLeader                     bool
	Leader                       certificate.MemberID
	Epoch, View, Height, LogSize uint64
	BlockTime                    certificate.Timestamp
	// BlockAge is the age of the last block in the council's time. It is 0 from earlier releases.
	BlockAge time.Duration
	// ClockOffset is the member's clock minus the local clock.
	ClockOffset time.Duration
	// RoundTrip is the duration of the call, without connection set-up.
	RoundTrip time.Duration

	ProgramVersion string
	// Rules is the version in force, and Ready lists the members that are ready for the next.
	Rules certificate.RulesVersion
	Ready []certificate.MemberID

	// LeaderOrder lists the preferred sites of the leader, best first.
	LeaderOrder []string
	// PeerRoundTrips holds the member's measured round trip to each connected peer.
	PeerRoundTrips map[certificate.MemberID]time.Duration

	// AbsentPeerEpochs holds the last epoch that the member heard from each peer that has gone silent.
	AbsentPeerEpochs map[certificate.MemberID]uint64

	ViewChangeCount, EvidenceCount uint64
	Convicted                      []certificate.MemberID
	LivePeerCount                  int

	// The gaps in the member's log: entries that await backfill, and segments that await repair.
	MissingEntryCount   uint64
	DamagedSegmentCount int
	// PublicKeys lists the signing and transport keys that the member has loaded.
	PublicKeys []certificate.PublicKey

	// The latency from submission to commit of the LatencySampleCount requests
	// that the member received in the last second.
	LatencyP50, LatencyP99 time.Duration
	LatencySampleCount     int
}

// Status asks every member, and returns the answers in the order of member IDs.
func (c *Client) Status(ctx context.Context, signer Signer) []MemberStatus {
	for maySynchronize := true; ; {
		council, offset := c.Council(), c.clock.offset.Load()
		var expiredCount atomic.Int64
		// A round that must be repeated ends at once, or a silent member would use up ctx.
		isObsolete := func() bool {
			return c.Council() != council || maySynchronize && int(expiredCount.Load()) > len(council.Membership().Members())/3
		}
		statuses := c.collectStatuses(ctx, signer, func(status MemberStatus) bool {
			if hasReason(status.Err, bulwarkv1.Reason_REASON_EXPIRED) {
				expiredCount.Add(1)
			}
			return isObsolete()
		})
		switch {
		case ctx.Err() != nil:
			return statuses
		case maySynchronize && int(expiredCount.Load()) > len(statuses)/3:
			synchronizeCtx, cancel := context.WithTimeout(ctx, statusTimeout)
			_ = c.synchronizeClock(synchronizeCtx) // on failure the next round gets the same errors
			cancel()
			maySynchronize = false
		case maySynchronize && c.clock.offset.Load() != offset:
			maySynchronize = false
		case !isObsolete():
			return statuses
		}
	}
}

// collectStatuses cancels the remaining calls once shouldCancel, which gets each status, returns true.
func (c *Client) collectStatuses(ctx context.Context, signer Signer, shouldCancel func(MemberStatus) bool) []MemberStatus {
	signErr := c.prepareSession(signer)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	endpoints, membership := slices.Clone(c.endpoints), c.membership
	c.mutex.Unlock()
	slices.SortFunc(endpoints, func(a, b *endpoint) int { return int(a.member.ID) - int(b.member.ID) })
	statuses := make([]MemberStatus, len(endpoints))
	var group sync.WaitGroup
	for i, e := range endpoints {
		group.Go(func() {
			err := signErr
			if err == nil {
				statuses[i], err = c.fetchStatusWithTimeout(ctx, signer, e)
			}
			if err != nil {
				statuses[i] = MemberStatus{State: StateUnreachable, Err: convertError(err)}
				statuses[i].Reason = sanitizeMemberText(statuses[i].Err.Error())
			}
			statuses[i].Member = e.member
			if member, found := membership.Find(e.member.ID); found {
				statuses[i].Member = *member
			}
			if shouldCancel(statuses[i]) {
				cancel()
			}
		})
	}
	group.Wait()
	return statuses
}

// fetchStatusWithTimeout asks again if statusTimeout has passed in the lookup of the member's host name.
func (c *Client) fetchStatusWithTimeout(ctx context.Context, signer Signer, e *endpoint) (MemberStatus, error) {
	for {
		callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := c.fetchStatus(callCtx, signer, e)
		isTimeout := callCtx.Err() != nil
		cancel()
		if err == nil || !isTimeout {
			return status, err
		}
		if ctx.Err() != nil || !e.dialer.isResolving.Load() {
			return status, e.dialer.explainTimeout(err)
		}
	}
}

func (c *Client) fetchStatus(ctx context.Context, signer Signer, e *endpoint) (MemberStatus, error) {
	authorized, err := c.authorizeCall(ctx, signer, e)
	if err != nil {
		return MemberStatus{}, err
	}
	var connectedAt atomic.Pointer[time.Time]
	authorized = httptrace.WithClientTrace(authorized, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectedAt.Store(new(time.Now())) }})
	response, err := e.getService().GetStatus(authorized, &bulwarkv1.GetStatusRequest{})
	receivedAt, localTime := time.Now(), c.clock.readLocal()
	if errors.Is(err, auth.ErrKeyMismatch) || response.GetMembershipSequence() > c.Council().Membership().Sequence() {
		_, _ = c.fetchCouncil(ctx, e) // Status asks again if the council changed
	}
	if err != nil {
		return MemberStatus{}, err
	}
	if !slices.Contains([]string{StateVoting, StateSyncing, StateObserver}, response.GetState()) {
		return MemberStatus{}, fmt.Errorf("state %.40q is unknown", response.GetState())
	}
	roundTrip := receivedAt.Sub(*connectedAt.Load())
	status := MemberStatus{
		State:              response.GetState(),
		Reason:             sanitizeMemberText(response.GetReason()),
		IsLeader:           response.GetState() == StateVoting && response.GetLeaderId() == uint32(e.member.ID),
		Leader:             certificate.MemberID(response.GetLeaderId()),
		Epoch:              response.GetEpoch(),
		View:               response.GetView(),
		Height:             response.GetHeight(),
		LogSize:            response.GetLogSize(),
		BlockTime:          certificate.Timestamp(response.GetBlockTimeUs()),
		ClockOffset:        time.UnixMicro(response.GetClockTimeUs()).Sub(localTime.Add(-roundTrip / 2)),
		RoundTrip:          roundTrip,
		ProgramVersion:     sanitizeMemberText(response.GetProgramVersion()),
		Rules:              certificate.RulesVersion(response.GetRulesVersion()),
		ViewChangeCount:    response.GetViewChangeCount(),
		EvidenceCount:      response.GetEvidenceCount(),
		LivePeerCount:      int(response.GetLivePeerCount()),
		LatencyP50:         time.Duration(response.GetLatencyP50Us()) * time.Microsecond,
		LatencyP99:         time.Duration(response.GetLatencyP99Us()) * time.Microsecond,
		LatencySampleCount: int(response.GetLatencySampleCount()),
	}
	status.MissingEntryCount, status.DamagedSegmentCount = response.GetMissingEntryCount(), int(response.GetDamagedSegmentCount())
	for _, key := range response.GetPublicKeys() {
		if len(key) == len(certificate.PublicKey{}) {
			status.PublicKeys = append(status.PublicKeys, certificate.PublicKey(key))
		}
	}
	for _, site := range response.GetLeaderOrder() {
		status.LeaderOrder = append(status.LeaderOrder, sanitizeMemberText(site))
	}
	status.PeerRoundTrips = map[certificate.MemberID]time.Duration{}
	for id, microseconds := range response.GetRoundTripsUs() {
		status.PeerRoundTrips[certificate.MemberID(id)] = time.Duration(microseconds) * time.Microsecond
	}
	status.BlockAge, status.AbsentPeerEpochs = time.Duration(response.GetBlockAgeUs())*time.Microsecond, map[certificate.MemberID]uint64{}
	for id, epoch := range response.GetAbsentPeerEpochs() {
		status.AbsentPeerEpochs[certificate.MemberID(id)] = epoch
	}
	for _, id := range response.GetReadyIds() {
		status.Ready = append(status.Ready, certificate.MemberID(id))
	}
	for _, id := range response.GetConvictedIds() {
		status.Convicted = append(status.Convicted, certificate.MemberID(id))
	}
	return status, nil
}
