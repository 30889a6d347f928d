package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// listedPrefix starts the resources of the leases and freezes that are listed.
const listedPrefix = "listed/"

func (r *recorder) queryCouncil(ctx context.Context) {
	r.recordQueries(ctx, queryPending, queryEvidence, queryPolicy)
}

// changeListedItems lists a lease, a freeze and a use of break-glass as soon as they are approved, and the uses again after the acknowledgment.
func (r *recorder) changeListedItems(ctx context.Context) {
	lister := drawSigner(listerPrefix)
	for _, action := range []string{"lease.listed", "freeze.listed"} {
		r.submitNew(ctx, lister, certificate.Request{Action: action, Resource: fmt.Sprintf("%s%016x", listedPrefix, rand.Uint64())})
	}
	used := r.submitNew(ctx, lister, markBreakGlass(newAction("valve.open", 20)))
	r.recordQueries(ctx, queryUnacknowledged, queryLeases, queryFreezes)
	if used != nil {
		r.submitNew(ctx, drawSigner(auditorPrefix), certificate.Request{Kind: certificate.RequestAcknowledge, Target: used.Entry.Request.AsTarget()})
		r.recordQueries(ctx, queryUnacknowledged)
	}
}

func (r *recorder) recordQueries(ctx context.Context, kinds ...queryKind) {
	for _, kind := range kinds {
		q := query{Kind: kind, SentAt: r.readClock(), Entries: map[uint64][]byte{}}
		if err := q.send(ctx, drawItem(r.clients)); err != nil {
			q.Error = err.Error()
		}
		q.EndedAt = r.readClock()
		r.mutex.Lock()
		r.record.Queries = append(r.record.Queries, q)
		r.mutex.Unlock()
	}
}

func (q *query) send(ctx context.Context, c *client.Client) (err error) {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	var results []*client.Result
	var operations []client.ActiveOperation
	switch auditor := drawSigner(auditorPrefix); q.Kind {
	case queryPending:
		results, err = c.ListPending(ctx, auditor)
	case queryEvidence:
		results, err = c.ListEvidence(ctx, auditor)
	case queryPolicy:
		q.Policy, err = c.GetPolicy(ctx, auditor)
	case queryUnacknowledged:
		results, err = c.ListUnacknowledged(ctx, drawSigner(listerPrefix))
	case queryLeases:
		operations, err = c.ListLeases(ctx, auditor, listedPrefix)
	case queryFreezes:
		operations, err = c.ListFreezes(ctx, auditor, listedPrefix)
	}
	for _, listed := range operations {
		q.Entries[listed.StartIndex] = describeOperation(listed.Resource, listed.Holder, certificate.TimestampOf(listed.ExpiresAt))
	}
	for _, result := range results {
		q.Entries[result.Certificate.Index] = slices.Clone(result.Certificate.Entry)
	}
	return err
}

func describeOperation(resource, holder string, expiresAt certificate.Timestamp) []byte {
	return fmt.Appendf(nil, "%s %s %d", resource, holder, expiresAt)
}

// listItem is what a list must hold if the query lies between from and until, and must not hold if it is sent after endedAt.
type listItem struct {
	kind                 queryKind
	content              []byte
	from, until, endedAt certificate.Timestamp
}

// findListItems returns the items by the index of their entry.
func (c *checker) findListItems(times timeline) map[uint64]listItem {
	items := map[uint64]listItem{}
	// endings has, for a request, the until and endedAt that its decision or its acknowledgment gives.
	endings := map[requestKey]listItem{}
	// A certificate also finalizes every earlier entry.
	certifiedAt := never
	for index, entry := range slices.Backward(c.entries) {
		certifiedAt = min(certifiedAt, times.certifiedAt[index])
		request, item := entry.Request, listItem{content: c.Log[index], from: certifiedAt, until: never, endedAt: never}
		expiresAt := entry.Time.Add(time.Duration(entry.Decision.ValiditySeconds) * time.Second)
		switch {
		case entry.Evidence != nil:
			item.kind = queryEvidence
			items[uint64(index)] = item
			continue
		case request == nil:
			continue
		case entry.Kind == certificate.EntryDecision:
			endings[getKey(request)] = listItem{until: entry.Time.Add(-maxBlockSkew), endedAt: certifiedAt}
			continue
		case request.Kind == certificate.RequestAcknowledge && entry.Decision.Outcome == certificate.OutcomeAccepted:
			endings[getTargetKey(request)] = listItem{until: entry.Time.Add(-maxBlockSkew), endedAt: certifiedAt}
			continue
		case entry.Decision.Outcome == certificate.OutcomePending:
			item.kind, item.until = queryPending, expiresAt.Add(-maxBlockSkew)
		case !strings.HasPrefix(request.Principal, listerPrefix) || !entry.IsApproval():
			continue
		case request.BreakGlass:
			item.kind = queryUnacknowledged
		case request.Action == "lease.listed":
			item.kind, item.content = queryLeases, describeOperation(request.Resource, request.Principal, expiresAt)
		default:
			item.kind, item.content = queryFreezes, describeOperation(request.Resource, "", expiresAt)
		}
		if item.kind == queryLeases || item.kind == queryFreezes {
			item.until, item.endedAt = expiresAt.Add(-maxBlockSkew), c.findCertificationTime(times, index, expiresAt)
		} else if ending, hasEnded := endings[getKey(request)]; hasEnded {
			item.until, item.endedAt = min(item.until, ending.until), ending.endedAt
		}
		items[uint64(index)] = item
	}
	return items
}

// findCertificationTime returns when a client first held one of the entries after index whose time is at least logTime, or a later time.
func (c *checker) findCertificationTime(times timeline, index int, logTime certificate.Timestamp) certificate.Timestamp {
	offset, _ := slices.BinarySearchFunc(c.entries[index:], logTime, func(entry *certificate.Entry, target certificate.Timestamp) int {
		return cmp.Compare(entry.Time, target)
	})
	for _, certifiedAt := range times.certifiedAt[index+offset:] {
		if certifiedAt != never {
			return certifiedAt
		}
	}
	return never
}

// checkQueries requires that no member can alter the policy text, or add, alter, hide or revive an item of a list.
func (c *checker) checkQueries(times timeline) {
	items := c.findListItems(times)
	for _, q := range c.Queries {
		offset := q.SentAt.Sub(c.StartAt)
		if !c.Expect(checkAnswered, q.Error == "", "%s at %v failed: %s", q.Kind, offset, q.Error) {
			continue
		}
		if q.Kind == queryPolicy {
			c.Expect(checkQuery, q.Policy == policyText, "%s at %v returned another text", q.Kind, offset)
			continue
		}
		for index, entry := range q.Entries {
			c.Expect(checkQuery, items[index].kind == q.Kind && bytes.Equal(entry, items[index].content), "%s at %v returned a wrong entry %d", q.Kind, offset, index)
			c.Expect(checkQuery, q.SentAt <= items[index].endedAt, "%s at %v returned entry %d after the certificate that ended it", q.Kind, offset, index)
		}
		for index, item := range items {
			if item.kind == q.Kind && item.from < q.SentAt && q.EndedAt < item.until {
				c.Expect(checkQuery, q.Entries[index] != nil, "%s at %v omitted entry %d", q.Kind, offset, index)
			}
		}
	}
}
