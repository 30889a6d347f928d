package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	labrecord "github.com/bulwark-council/bulwark/internal/lab/record"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxStaleness is how long after an entry was certified a single member may still claim that it is absent. The client never may.
	maxStaleness = 3*time.Second + clockTolerance
	// never is the time of an event that did not happen.
	never = certificate.Timestamp(math.MaxInt64)
)

// observation is an operation with what the log holds for its request ID.
type observation struct {
	*operation
	startAt certificate.Timestamp
	key     requestKey
	idTime  certificate.Timestamp
	indexes []uint64
	// isLogged means that the log holds exactly the operation's request.
	isLogged bool
	// isProven means that the operation got a valid certificate.
	isProven bool
}

func (o *observation) String() string {
	return fmt.Sprintf("request %v (read: %t, member %d, from %v to %v, entries %v)", o.key, o.IsRead, o.Member, o.SentAt.Sub(o.startAt), o.EndedAt.Sub(o.startAt), o.indexes)
}

// timeline holds, for each log index, when its request was first sent and its certificate first received.
// reachedAt is when the first certificate of that or any later index was received.
type timeline struct{ sentAt, certifiedAt, reachedAt []certificate.Timestamp }

// wasReached reports whether a client held the entry at index, or a later one, before deadline.
func (t timeline) wasReached(index uint64, deadline certificate.Timestamp) bool {
	return index < uint64(len(t.reachedAt)) && t.reachedAt[index] < deadline
}

func (c *checker) checkOperations() {
	observations := make([]observation, len(c.Operations))
	runInParallel(len(observations), func(i int) { observations[i] = c.checkCertificate(c.Operations[i]) })
	nevers := slices.Repeat([]certificate.Timestamp{never}, len(c.Log))
	times := timeline{sentAt: nevers, certifiedAt: slices.Clone(nevers)}
	for _, o := range observations {
		if o.isLogged && !o.IsRead && !o.MustFail {
			times.sentAt[o.indexes[0]] = min(times.sentAt[o.indexes[0]], o.SentAt)
		}
		if o.isProven {
			times.certifiedAt[o.Index] = min(times.certifiedAt[o.Index], o.EndedAt)
		}
	}
	times.reachedAt = slices.Clone(times.certifiedAt)
	for index := len(c.Log) - 2; index >= 0; index-- {
		times.reachedAt[index] = min(times.reachedAt[index], times.reachedAt[index+1])
	}
	for i := range observations {
		if o := &observations[i]; o.isProven || c.hasHonestResponses(o.Member) {
			c.checkAnswer(o, times)
		}
	}
	c.checkTimeline(times)
	submissions := c.listLoggedSubmissions(times)
	c.ledger.CheckProvenance(append(c.listSurgeSubmissions(), submissions...), &c.Report)
	check.Outages(submissions, c.genesis, c.listCertainInjections(), &c.Report)
	c.checkTiming(observations)
	c.checkQueries(times)
}

func (c *checker) checkCertificate(recorded *operation) observation {
	request := mustSucceed(certificate.ParseRequest(recorded.Request))
	o := observation{operation: recorded, startAt: c.StartAt, key: getKey(request), idTime: request.ID.Time(), indexes: c.indexes[getKey(request)]}
	o.isLogged = len(o.indexes) > 0 && bytes.Equal(c.entries[o.indexes[0]].Request.Encode(), o.Request)
	if o.Answer != answerCertificate && o.Answer != answerMalformed {
		return o
	}
	err := c.verifyCertificate(recorded)
	if err != nil && !c.hasHonestResponses(o.Member) {
		return o
	}
	o.isProven = c.Expect(check.ValidCertificate, err == nil, "%v: %v", &o, err) &&
		c.Expect(check.Durability, c.ledger.HasEntry(o.Index, certificate.Hash(tlog.RecordHash(o.Entry))), "%v: the log lost its entry %d", &o, o.Index) &&
		c.Expect(check.ValidCertificate, o.isLogged && slices.Contains(o.indexes, o.Index), "%v got the entry %d of another request", &o, o.Index)
	return o
}

func (c *checker) verifyCertificate(o *operation) error {
	if o.Answer == answerMalformed || c.headers[o.HeaderIndex] == nil {
		return errors.New("the certificate is malformed or has no valid commit QC")
	}
	return check.VerifyInclusion(&c.headers[o.HeaderIndex].Header, o.Index, o.Entry, o.Proof)
}

func (c *checker) checkAnswer(o *observation, times timeline) {
	if o.Member == viaClient {
		c.Expect(checkAnswered, o.Answer != answerUnknown, "%v got no answer", o)
	}
	if o.HasUnrefusedCopy {
		c.Expect(checkAnswered, c.canLoseRefusal(period{o.SentAt, o.EndedAt}), "%v got an unknown outcome instead of its refusal, without a fault", o)
	}
	// wasCertified reports whether a client held the entry more than margin before o began.
	wasCertified := func(index uint64, margin time.Duration) bool { return times.certifiedAt[index] < o.SentAt.Add(-margin) }
	staleness := maxStaleness
	if o.Member == viaClient {
		staleness = 0
	}
	if o.Member == viaClient && !o.IsRead && o.Answer == answerRefusal {
		c.Expect(checkRefusal, o.HasFutureID == (o.idTime.Sub(o.SentAt) > certificate.RequestWindow), "%v was refused; reported as an ID in the future: %t", o, o.HasFutureID)
	}
	if o.isProven && !o.MustFail && (o.IsRead || o.Member == viaClient) {
		latest := o.indexes[len(o.indexes)-1]
		c.Expect(checkRead, o.Index == latest || !wasCertified(latest, staleness), "%v is still pending after its decision", o)
	}
	switch {
	case o.Answer == answerUnknown || o.Answer == answerMalformed:
	case o.MustFail:
		c.Expect(checkRefusal, o.Answer == answerRefusal, "%v was not refused", o)
	case o.Answer == answerConflict:
		c.Expect(checkRefusal, len(o.indexes) > 0 && !o.isLogged, "%v got a false conflict", o)
		c.Expect(checkRefusal, !c.isCertainlyExpired(o, times), "%v got a conflict, which shows the logged request to an expired principal", o)
	case o.IsRead && o.Answer == answerRefusal:
		isRecent := o.Refusal == bulwarkv1.Reason_REASON_NOT_FOUND && (len(o.indexes) == 0 || !wasCertified(o.indexes[0], staleness))
		c.Expect(checkRead, isRecent, "%v was refused with %v", o, o.Refusal)
		c.Counts["reads that missed a recent entry"]++
	case o.IsRead:
	case o.isLogged && wasCertified(o.indexes[0], 0):
		c.Expect(checkRetry, o.isProven, "the retry of %v got no entry: %v", o, o.Refusal)
	case o.Answer == answerRefusal:
		// A conflict would show the logged request, which an inactive principal may not read. Its new requests are denied in the log.
		isHiddenConflict := o.Refusal == bulwarkv1.Reason_REASON_REVOKED && len(o.indexes) > 0 && c.mayBeInactive(o, times, staleness)
		c.Expect(checkRefusal, isHiddenConflict && !o.isLogged, "%v was refused with %v; logged: %t", o, o.Refusal, o.isLogged)
		if c.isCertainlyExpired(o, times) {
			c.Counts["conflicts hidden from an expired principal"]++
		}
	}
}

// canLoseRefusal reports whether a member's refusal may fail to reach a client within during. That takes a faulty
// member, an overload, or a membership change, which closes the streams to the members whose keys it replaces.
func (c *checker) canLoseRefusal(during period) bool {
	disruptions := slices.Concat(c.faultyPeriods...)
	for _, overload := range c.listOverloads() {
		disruptions = append(disruptions, period{overload.start, overload.end.Add(overloadRecoveryTime)})
	}
	return slices.ContainsFunc(disruptions, during.overlaps) || slices.ContainsFunc(c.entries, func(entry *certificate.Entry) bool {
		return during.overlaps(period{entry.Time.Add(-maxBlockSkew), entry.Time.Add(maxBlockSkew + tenLeaderBound)}) && isMembershipDecision(entry)
	})
}

// checkTimeline requires that each request was ordered between its submission and its certificate.
func (c *checker) checkTimeline(times timeline) {
	for index, entry := range c.entries {
		sentAt, certifiedAt := times.sentAt[index], times.certifiedAt[index]
		if entry.Kind == certificate.EntryRequest && sentAt != never {
			c.Expect(checkRealTimeOrder, !times.wasReached(uint64(index)+1, sentAt), "entry %d was sent after a later entry was certified", index)
			c.Expect(check.EntryTime, entry.Time >= sentAt.Add(-maxBlockSkew) && entry.Time.Add(-maxBlockSkew) <= certifiedAt,
				"entry %d has a time %v after its submission", index, entry.Time.Sub(sentAt))
		}
	}
}

// listLoggedSubmissions returns, in the lab's format, each request that a client validly sent and that the log holds unaltered.
func (c *checker) listLoggedSubmissions(times timeline) (submissions []*labrecord.Record) {
	for index, sentAt := range times.sentAt {
		if sentAt == never {
			continue
		}
		request := c.entries[index].Request
		submission := &labrecord.Record{Principal: request.Principal, ID: request.ID, Scheduled: sentAt}
		if times.certifiedAt[index] != never {
			submission.Completed, submission.Decision = times.certifiedAt[index], &labrecord.Decision{Index: uint64(index)}
		}
		submissions = append(submissions, submission)
	}
	return submissions
}
