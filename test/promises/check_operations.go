package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxStaleness is how long after an entry was certified a member may still claim that it is absent.
	maxStaleness = 3*time.Second + clockTolerance
	// never is the time of an event that did not happen.
	never = certificate.Timestamp(math.MaxInt64)
)

// observation is an operation with what the log holds for its request ID.
type observation struct {
	*operation
	startAt certificate.Timestamp
	key     requestKey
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
type timeline struct{ sentAt, certifiedAt []certificate.Timestamp }

func (c *checker) checkOperations() {
	observations := make([]observation, len(c.Operations))
	runInParallel(len(observations), func(i int) { observations[i] = c.checkCertificate(c.Operations[i]) })
	nevers := slices.Repeat([]certificate.Timestamp{never}, len(c.Log))
	times := timeline{nevers, slices.Clone(nevers)}
	for _, o := range observations {
		if o.isLogged && !o.IsRead && !o.MustFail {
			times.sentAt[o.indexes[0]] = min(times.sentAt[o.indexes[0]], o.SentAt)
		}
		if o.isProven {
			times.certifiedAt[o.Index] = min(times.certifiedAt[o.Index], o.EndedAt)
		}
	}
	for i := range observations {
		if o := &observations[i]; o.isProven || c.hasHonestResponses(o.Member) {
			c.checkAnswer(o, times)
		}
	}
	c.checkTimeline(times)
	c.checkOutages(times)
	c.checkWaits(observations)
	c.checkQueries(times)
}

func (c *checker) checkCertificate(recorded *operation) observation {
	request := mustSucceed(certificate.ParseRequest(recorded.Request))
	o := observation{operation: recorded, startAt: c.StartAt, key: getKey(request), indexes: c.indexes[getKey(request)]}
	o.isLogged = len(o.indexes) > 0 && bytes.Equal(c.entries[o.indexes[0]].Request.Encode(), o.Request)
	if o.Answer != answerCertificate && o.Answer != answerMalformed {
		return o
	}
	err := c.verifyCertificate(recorded)
	if err != nil && !c.hasHonestResponses(o.Member) {
		return o
	}
	o.isProven = c.expect(checkCertificate, err == nil, "%v: %v", &o, err) &&
		c.expect(checkDurability, o.Index < uint64(len(c.Log)) && bytes.Equal(c.Log[o.Index], o.Entry), "%v: the log lost its entry %d", &o, o.Index) &&
		c.expect(checkCertificate, o.isLogged && slices.Contains(o.indexes, o.Index), "%v got the entry %d of another request", &o, o.Index)
	return o
}

func (c *checker) verifyCertificate(o *operation) error {
	if o.Answer == answerMalformed || c.headers[o.HeaderIndex] == nil {
		return errors.New("the certificate is malformed or has no valid commit QC")
	}
	header := &c.headers[o.HeaderIndex].Header
	proof := make(tlog.RecordProof, len(o.Proof))
	for i, hash := range o.Proof {
		proof[i] = tlog.Hash(hash)
	}
	return tlog.CheckRecord(proof, int64(header.LogSize), tlog.Hash(header.Root), int64(o.Index), tlog.RecordHash(o.Entry))
}

func (c *checker) checkAnswer(o *observation, times timeline) {
	if o.Member == viaClient {
		c.expect(checkAnswered, o.Answer != answerUnknown, "%v got no answer", o)
	}
	// wasCertified reports whether a client held the entry more than margin before o began.
	wasCertified := func(index uint64, margin time.Duration) bool { return times.certifiedAt[index] < o.SentAt.Add(-margin) }
	switch {
	case o.Answer == answerUnknown || o.Answer == answerMalformed:
	case o.MustFail:
		c.expect(checkRefusal, o.Answer == answerRefusal, "%v was not refused", o)
	case o.Answer == answerConflict:
		c.expect(checkRefusal, len(o.indexes) > 0 && !o.isLogged, "%v got a false conflict", o)
	case o.IsRead && o.Answer == answerRefusal:
		isRecent := o.Refusal == bulwarkv1.Reason_REASON_NOT_FOUND && (len(o.indexes) == 0 || !wasCertified(o.indexes[0], maxStaleness))
		c.expect(checkRead, isRecent, "%v was refused with %v", o, o.Refusal)
		c.Counts["reads that missed a recent entry"]++
	case o.IsRead && o.isProven:
		latest := o.indexes[len(o.indexes)-1]
		c.expect(checkRead, o.Index == latest || !wasCertified(latest, maxStaleness), "%v is still pending after its decision", o)
	case o.IsRead:
	case o.isLogged && wasCertified(o.indexes[0], 0):
		c.expect(checkRetry, o.isProven, "the retry of %v got no entry: %v", o, o.Refusal)
	case o.Answer == answerRefusal:
		// Only the requests of a suspended principal are valid and yet refused.
		isSuspended := o.Refusal == bulwarkv1.Reason_REASON_REVOKED && strings.HasPrefix(o.key.principal, contractorPrefix)
		c.expect(checkRefusal, isSuspended && !o.isLogged, "%v was refused with %v; logged: %t", o, o.Refusal, o.isLogged)
	}
}

// checkTimeline requires that each request was ordered between its submission and its certificate.
func (c *checker) checkTimeline(times timeline) {
	// earliestLater is when the first certificate for any later index arrived.
	earliestLater := never
	for index, entry := range slices.Backward(c.entries) {
		sentAt, certifiedAt := times.sentAt[index], times.certifiedAt[index]
		if entry.Kind == certificate.EntryRequest && c.expect(checkProvenance, sentAt != never, "entry %d holds a request that no client validly sent", index) {
			c.expect(checkRealTimeOrder, sentAt <= earliestLater, "entry %d was sent after a later entry was certified", index)
			c.expect(checkEntryTime, entry.Time >= sentAt.Add(-maxBlockSkew) && entry.Time.Add(-maxBlockSkew) <= certifiedAt,
				"entry %d has a time %v after its submission", index, entry.Time.Sub(sentAt))
		}
		earliestLater = min(earliestLater, certifiedAt)
	}
}

// checkOutages requires that no request is both sent and certified while a fault leaves no quorum.
func (c *checker) checkOutages(times timeline) {
	quorumSize := getQuorumSize(c.memberCount)
	for _, fault := range c.Faults {
		targetCount := len(fault.Target.IDs)
		isStopped := fault.Kind.IsCrash() || fault.Kind == faults.Pause || fault.Kind == faults.Partition && targetCount < quorumSize
		if !isStopped || c.memberCount-targetCount >= quorumSize {
			continue
		}
		start, end := c.getFaultTime(fault.Start()+injectionDelay), c.getFaultTime(fault.End()-clockTolerance)
		for index, sentAt := range times.sentAt {
			if sentAt > start && sentAt < end {
				c.expect(checkNoQuorum, times.certifiedAt[index] >= end, "entry %d was certified during the %s at %v", index, fault.Kind, fault.Start())
			}
		}
	}
}
