package client

import (
	"context"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// pageCounterKey is the context key of the *pageCounter of one runQuery.
type pageCounterKey struct{}

// pageCounter holds the largest number of pages that each member has delivered in one query.
type pageCounter struct {
	mutex  sync.Mutex
	counts map[certificate.MemberID]int
}

// recordPage returns the number of members that have reached pageCount, or 0 if member had reached it before.
func (p *pageCounter) recordPage(member certificate.MemberID, pageCount int) (memberCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pageCount <= p.counts[member] {
		return 0
	}
	if p.counts == nil {
		p.counts = map[certificate.MemberID]int{}
	}
	p.counts[member] = pageCount
	for _, count := range p.counts {
		if count >= pageCount {
			memberCount++
		}
	}
	return memberCount
}

// startNextPage returns the context for the page that follows pageCount verified pages from e. It renews the read token,
// which a long listing outlasts. A page counts as progress only if f + 1 members have delivered as many. One
// of them is honest, so Byzantine members cannot extend a timeout beyond the length of an honest list.
func (c *Client) startNextPage(ctx context.Context, signer Signer, e *endpoint, pageCount int) (context.Context, error) {
	counter, ok := ctx.Value(pageCounterKey{}).(*pageCounter)
	if ok && counter.recordPage(e.member.ID, pageCount) > c.Council().Membership().FaultLimit() {
		wait.ReportProgress(ctx)
	}
	return c.authorizeCall(ctx, signer, e)
}
