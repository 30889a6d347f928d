package main

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// queryCouncil records one query of each kind.
func (r *recorder) queryCouncil(ctx context.Context) {
	for _, kind := range []queryKind{queryPending, queryEvidence, queryPolicy} {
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
	switch auditor := drawSigner(auditorPrefix); q.Kind {
	case queryPending:
		results, err = c.ListPending(ctx, auditor)
	case queryEvidence:
		results, err = c.ListEvidence(ctx, auditor)
	case queryPolicy:
		q.Policy, err = c.GetPolicy(ctx, auditor)
	}
	for _, result := range results {
		q.Entries[result.Certificate.Index] = slices.Clone(result.Certificate.Entry)
	}
	return err
}

// listItem is an entry that a list may hold, and must hold if the query lies between from and until.
type listItem struct {
	kind        queryKind
	from, until certificate.Timestamp
}

// findListItems returns the pending and the evidence entries by log index.
func (c *checker) findListItems(times timeline) map[uint64]listItem {
	items := map[uint64]listItem{}
	// A certificate also finalizes every earlier entry.
	certifiedAt := never
	for index, entry := range slices.Backward(c.entries) {
		certifiedAt = min(certifiedAt, times.certifiedAt[index])
		switch {
		case entry.Evidence != nil:
			items[uint64(index)] = listItem{queryEvidence, certifiedAt, never}
		case entry.Request != nil && entry.Decision.Outcome == certificate.OutcomePending:
			decidedAt := entry.Time.Add(time.Duration(entry.Decision.ValiditySeconds) * time.Second)
			if indexes := c.indexes[getKey(entry.Request)]; len(indexes) > 1 {
				decidedAt = min(decidedAt, c.entries[indexes[1]].Time)
			}
			items[uint64(index)] = listItem{queryPending, certifiedAt, decidedAt.Add(-maxBlockSkew)}
		}
	}
	return items
}

// checkQueries requires that no member can alter the policy text, or add, alter or hide an item of a list.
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
			c.Expect(checkQuery, items[index].kind == q.Kind && bytes.Equal(entry, c.Log[index]), "%s at %v returned a wrong entry %d", q.Kind, offset, index)
		}
		for index, item := range items {
			if item.kind == q.Kind && item.from < q.SentAt && q.EndedAt < item.until {
				c.Expect(checkQuery, q.Entries[index] != nil, "%s at %v omitted entry %d", q.Kind, offset, index)
			}
		}
	}
}
