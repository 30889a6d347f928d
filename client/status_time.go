package client

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/auth"
)

// timePoll finds a time on which f + 1 members agree in one round of status calls. Unlike a certified header,
// it is current in a halted council. Fewer reports do not suffice: a Byzantine member could obtain a read
// token for a future time, and use it at the member that replaces it.
type timePoll struct {
	readLocal     func() time.Time
	requiredCount int
	// done is closed once isAgreed is set or every member has reported.
	done chan struct{}

	mutex        sync.Mutex
	pendingCount int
	// offsets holds the reported times minus the local clock.
	offsets      []time.Duration
	agreedOffset time.Duration
	isAgreed     bool
}

// addStatus must be called once for each member, with the result of its first call.
func (p *timePoll) addStatus(status MemberStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isAgreed {
		return
	}
	if reported, found := findReportedTime(status); found {
		p.offsets = append(p.offsets, reported.Sub(p.readLocal()))
	}
	p.agreedOffset, p.isAgreed = findAgreedOffset(p.offsets, p.requiredCount)
	p.pendingCount--
	if p.isAgreed || p.pendingCount == 0 {
		close(p.done)
	}
}

// findAgreedOffset sorts offsets, and returns the lowest of requiredCount that are within clockTolerance.
// The earliest of f + 1 times is no later than an honest member's.
func findAgreedOffset(offsets []time.Duration, requiredCount int) (time.Duration, bool) {
	slices.Sort(offsets)
	for i := 0; i+requiredCount <= len(offsets); i++ {
		// The spread is negative if it overflows.
		if spread := offsets[i+requiredCount-1] - offsets[i]; spread >= 0 && spread <= clockTolerance {
			return offsets[i], true
		}
	}
	return 0, false
}

// waitForAgreement reports whether readAgreedTime may be called. It waits no longer than the first calls do.
func (p *timePoll) waitForAgreement() bool {
	<-p.done
	return p.isAgreed
}

func (p *timePoll) readAgreedTime() time.Time { return p.readLocal().Add(p.agreedOffset) }

// findReportedTime returns a time for which the member of status accepts read tokens.
func findReportedTime(status MemberStatus) (time.Time, bool) {
	if refusal, ok := errors.AsType[*RefusalError](status.Err); ok {
		return auth.ParseMemberTime(refusal.Message)
	}
	return status.BlockTime.Time().Add(status.BlockAge), status.Err == nil
}
