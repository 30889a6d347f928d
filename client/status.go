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
	// StateRefusing means that the member answered the status call with a refusal.
	StateRefusing = "refusing"
)

// statusTimeout bounds the wait for one member's status.
const statusTimeout = 3 * time.Second

// MemberStatus is what one member says of itself. It is not verified.
type MemberStatus struct {
	Member certificate.Member
	State  string
	// Reason says why the member cannot get a request certified.
	Reason string
	// Err is set, and the fields below are zero, if State is StateUnreachable or StateRefusing.
	Err error

	IsLeader                     bool
	Leader                       certificate.MemberID
	Epoch, View, Height, LogSize uint64
	BlockTime                    certificate.Timestamp
	// BlockAge is the age of the last block in the council's time. It is 0 from earlier releases.
	BlockAge time.Duration
	// DiskWait is how long the oldest unfinished write has waited for the member's disk. It is 0 from earlier releases.
	DiskWait time.Duration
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
	// RolledBack lists the members that are not convicted, but that the log shows to be faulty or to have lost part of their disk.
	RolledBack    []certificate.MemberID
	LivePeerCount int
	// unlistedBrokenLinkCount is the number of voting peers that the member does not reach, if it lists none.
	unlistedBrokenLinkCount int

	// The gaps in the member's log: entries that await backfill, and segments that await repair.
	MissingEntryCount   uint64
	DamagedSegmentCount int
	// The first index on the member's disk, and the index after the last entry that it has evicted to an archive, or 0.
	FirstLocalIndex, EvictedEndIndex uint64
	// VerifiedSequence is that of the latest membership whose members have verified the log.
	VerifiedSequence uint64
	// LogVerifiers lists the members whose verification for the membership VerifyingSequence is logged.
	VerifyingSequence uint64
	LogVerifiers      []certificate.MemberID
	// PublicKeys lists the signing and transport keys that the member has loaded.
	PublicKeys []certificate.PublicKey

	// The latency from submission to commit of the LatencySampleCount requests
	// that the member received in the last second.
	LatencyP50, LatencyP99 time.Duration
	LatencySampleCount     int
}

// Status asks every member, and returns the answers in the order of member IDs.
func (c *Client) Status(ctx context.Context, signer Signer) []MemberStatus {
	for {
		council := c.Council()
		if statuses := c.collectStatuses(ctx, signer, council); ctx.Err() != nil || c.Council() == council {
			return statuses
		}
	}
}

// collectStatuses cancels the remaining calls once council is obsolete, or a silent member would use up ctx.
func (c *Client) collectStatuses(ctx context.Context, signer Signer, council *certificate.Council) []MemberStatus {
	signErr := c.prepareSession(signer)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	endpoints, membership := slices.Clone(c.endpoints), c.membership
	poll := &timePoll{readLocal: c.clock.readLocal, requiredCount: c.countRequiredAgreement(), pendingCount: len(endpoints), done: make(chan struct{})}
	c.mutex.Unlock()
	slices.SortFunc(endpoints, func(a, b *endpoint) int { return int(a.member.ID) - int(b.member.ID) })
	statuses := make([]MemberStatus, len(endpoints))
	var group sync.WaitGroup
	for i, e := range endpoints {
		group.Go(func() {
			if signErr != nil {
				statuses[i] = newFailedStatus(signErr)
			} else {
				statuses[i] = c.fetchStatusWithRetry(ctx, signer, e, poll)
			}
			statuses[i].Member = e.member
			if member, found := membership.Find(e.member.ID); found {
				statuses[i].Member = *member
			}
			if c.Council() != council {
				cancel()
			}
		})
	}
	group.Wait()
	markUnlistedBrokenLinks(statuses)
	return statuses
}

func newFailedStatus(err error) MemberStatus {
	status := MemberStatus{State: StateUnreachable, Err: convertError(err)}
	if errors.Is(status.Err, ErrRefused) {
		status.State = StateRefusing
	}
	status.Reason = sanitizeMemberText(status.Err.Error())
	return status
}

// fetchStatusWithRetry asks again with a read token for the time of poll if e refuses the time of the first.
func (c *Client) fetchStatusWithRetry(ctx context.Context, signer Signer, e *endpoint, poll *timePoll) MemberStatus {
	status := c.fetchStatusWithTimeout(ctx, signer, e, c.Now)
	poll.addStatus(status)
	if hasReason(status.Err, bulwarkv1.Reason_REASON_EXPIRED) && poll.waitForAgreement() && ctx.Err() == nil {
		if retried := c.fetchStatusWithTimeout(ctx, signer, e, poll.readAgreedTime); retried.State != StateUnreachable {
			return retried
		}
	}
	return status
}

// fetchStatusWithTimeout asks again if statusTimeout has passed in the lookup of the member's host name.
func (c *Client) fetchStatusWithTimeout(ctx context.Context, signer Signer, e *endpoint, readTime func() time.Time) MemberStatus {
	for {
		token, err := c.issueReadTokenAt(signer, e.member.ID, readTime)
		if err != nil {
			return newFailedStatus(err)
		}
		callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := c.fetchStatus(callCtx, token, e)
		isTimeout := callCtx.Err() != nil
		cancel()
		switch {
		case err == nil:
			return status
		case !isTimeout:
			return newFailedStatus(err)
		case ctx.Err() != nil || !e.dialer.isResolving.Load():
			return newFailedStatus(e.dialer.explainTimeout(err))
		}
	}
}

func (c *Client) fetchStatus(ctx context.Context, token string, e *endpoint) (MemberStatus, error) {
	var connectedAt atomic.Pointer[time.Time]
	authorized := httptrace.WithClientTrace(attachToken(ctx, token), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectedAt.Store(new(time.Now())) }})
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
	status.DiskWait = time.Duration(response.GetDiskWaitUs()) * time.Microsecond
	status.MissingEntryCount, status.DamagedSegmentCount = response.GetMissingEntryCount(), int(response.GetDamagedSegmentCount())
	status.FirstLocalIndex, status.EvictedEndIndex = response.GetFirstLocalIndex(), response.GetEvictedEndIndex()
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
	status.VerifiedSequence, status.VerifyingSequence = response.GetVerifiedSequence(), response.GetVerifyingSequence()
	for _, id := range response.GetLogVerifierIds() {
		status.LogVerifiers = append(status.LogVerifiers, certificate.MemberID(id))
	}
	for _, id := range response.GetConvictedIds() {
		status.Convicted = append(status.Convicted, certificate.MemberID(id))
	}
	for _, id := range response.GetRolledBackIds() {
		status.RolledBack = append(status.RolledBack, certificate.MemberID(id))
	}
	return status, nil
}
