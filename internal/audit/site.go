package audit

import (
	"context"
	"sync"
	"time"
)

// probeCount round trips to a remote site outlast a short stall of the nearest one.
const probeCount = 16

// selectNearestSite sets r.site to the site of the member with the shortest round
// trip. It probes all members until one of them has answered probeCount times.
func (r *Reader) selectNearestSite(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, slowMemberTimeout)
	defer cancel()
	minRoundTrip := slowMemberTimeout // guarded by r.mutex
	var group sync.WaitGroup
	for _, member := range r.config.Council().Membership().Members() {
		group.Go(func() {
			source := r.newMemberSource(member.ID)
			for range probeCount {
				sentAt := time.Now()
				if _, err := source.fetch(ctx, "tip", maxTipSize); err != nil {
					return
				}
				r.mutex.Lock()
				if roundTrip := time.Since(sentAt); roundTrip < minRoundTrip {
					minRoundTrip, r.site = roundTrip, member.Site
				}
				r.mutex.Unlock()
			}
			cancel()
		})
	}
	group.Wait()
}
