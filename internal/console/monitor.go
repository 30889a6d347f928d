package console

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	pollInterval = time.Second
	pollTimeout  = 2 * time.Second
	// evidencePeriod is the number of polls between two listings of the evidence.
	evidencePeriod  = 5
	sampleCount     = 300
	busySampleCount = 10
	// maxBlocksInFlight bounds the blocks that a member can still learn of after the quorum is lost.
	maxBlocksInFlight = 2
)

// sample is one point of the plots. A nil field is a gap.
type sample struct {
	Time time.Time `json:"time"`
	// EntriesPerSecond comes from certified headers.
	EntriesPerSecond *float64 `json:"entries_per_second"`
	// The latencies are medians over the members with the most traffic.
	P50Milliseconds *float64 `json:"p50_ms"`
	P99Milliseconds *float64 `json:"p99_ms"`
}

// observation is the result of one poll.
type observation struct {
	startedAt time.Time
	statuses  []client.MemberStatus
	// header is nil if the council is not deciding.
	header   *certificate.CertifiedHeader
	evidence []*client.Result
	// hasEvidence means that evidence has been listed at least once.
	hasEvidence bool
	// quorumLossHeight is the first height seen since fewer than a quorum vote, or nil.
	quorumLossHeight *uint64
}

// dropHeaderFromBeforeQuorumLoss clears header while fewer than a quorum vote, unless blocks have followed since.
// The last header of a halted council stays recent for some seconds.
func (o *observation) dropHeaderFromBeforeQuorumLoss(membership *certificate.Membership) {
	if len(client.ListVoters(membership, o.statuses)) >= membership.QuorumSize() || findReaderError(o.statuses, membership.FaultLimit()) != "" {
		o.quorumLossHeight = nil
	} else if o.header != nil {
		o.quorumLossHeight = cmp.Or(o.quorumLossHeight, &o.header.Header.Height)
		if o.header.Header.Height <= *o.quorumLossHeight+maxBlocksInFlight {
			o.header = nil
		}
	}
}

// monitor polls the council, and keeps the recent history.
type monitor struct {
	client *client.Client
	// findSigner returns the key with which to poll, or nil to skip a poll.
	findSigner func() client.Signer
	// dropSigner, unless nil, gets a signer whose key is inactive. Its poll is then discarded, since it says nothing to other readers.
	dropSigner func(client.Signer)

	mutex   sync.Mutex
	latest  observation
	samples []sample
}

func (m *monitor) run(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var current observation
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		signer, previous := m.findSigner(), current
		if signer != nil {
			m.poll(ctx, signer, &current, pollCount%evidencePeriod == 0 || !current.hasEvidence)
		}
		isDropped := signer != nil && m.dropSigner != nil && isKeyInactive(current.statuses, m.client.Council().Membership().FaultLimit())
		if isDropped {
			m.dropSigner(signer)
		}
		m.mutex.Lock()
		switch {
		case signer == nil: // the page waits for a new sample, and shows no old one as current
			current, m.samples = observation{}, nil
		case isDropped:
			current = previous
		default:
			m.samples = append(m.samples[max(0, len(m.samples)+1-sampleCount):], newSample(previous.header, current))
		}
		m.latest = current
		m.mutex.Unlock()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// isKeyInactive reports whether more than faultLimit members have refused the poll's key as suspended, revoked or expired.
func isKeyInactive(statuses []client.MemberStatus, faultLimit int) bool {
	return findReaderError(statuses, faultLimit) == readerRefusals[bulwarkv1.Reason_REASON_REVOKED]
}

// poll updates current. A read that fails shows on the page as missing data.
func (m *monitor) poll(ctx context.Context, signer client.Signer, current *observation, listsEvidence bool) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	current.startedAt = time.Now()
	var group sync.WaitGroup
	group.Go(func() { current.statuses = m.client.Status(ctx, signer) })
	group.Go(func() { current.header, _ = m.client.GetLatestHeader(ctx) })
	if listsEvidence {
		if evidence, err := m.client.ListEvidence(ctx, signer); err == nil {
			current.evidence, current.hasEvidence = evidence, true
		}
	}
	group.Wait()
	current.dropHeaderFromBeforeQuorumLoss(m.client.Council().Membership())
}

func newSample(previous *certificate.CertifiedHeader, current observation) sample {
	point := sample{Time: time.Now()}
	if previous != nil && current.header != nil && current.header.Header.Height >= previous.Header.Height {
		from, to := &previous.Header, &current.header.Header
		// Two polls of an idle council can see the same block.
		point.EntriesPerSecond = new(float64(to.LogSize-from.LogSize) / max(to.Time.Sub(from.Time), time.Millisecond).Seconds())
	}
	// A member that gets only clients' probes has too few samples for a p99.
	minSampleCount := 1
	if slices.ContainsFunc(current.statuses, func(status client.MemberStatus) bool { return status.LatencySampleCount >= busySampleCount }) {
		minSampleCount = busySampleCount
	}
	var p50s, p99s []float64
	for _, status := range current.statuses {
		if status.LatencySampleCount >= minSampleCount {
			p50s, p99s = append(p50s, status.LatencyP50.Seconds()*1000), append(p99s, status.LatencyP99.Seconds()*1000)
		}
	}
	point.P50Milliseconds, point.P99Milliseconds = findMedian(p50s), findMedian(p99s)
	return point
}

func findMedian(values []float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return &values[len(values)/2]
}

func (m *monitor) getOverview(principal string) *overview {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := newOverview(m.client.Council(), m.latest)
	// The monotonic clock may stand still while the machine sleeps, and the wall clock may step back.
	view.AgeMilliseconds = max(time.Since(m.latest.startedAt), time.Since(m.latest.startedAt.Round(0))).Milliseconds()
	view.Principal, view.Samples = codec.EscapeText(principal), append([]sample{}, m.samples...)
	return view
}
