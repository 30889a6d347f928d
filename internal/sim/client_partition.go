package sim

import "time"

const (
	// TCP retransmits after these timeouts, which then double.
	initialSYNTimeout  = time.Second
	initialDataTimeout = 230 * time.Millisecond
	// connectTimeout is that of package client.
	connectTimeout = 5 * time.Second
)

// siteCutOff drops the packets between one site and the others until endsAt.
type siteCutOff struct {
	site   int
	endsAt time.Duration
}

// findDeliveryTime returns the time of the first transmission that passes, for a packet that is sent now.
func (l *memberLink) findDeliveryTime(timeout time.Duration) time.Duration {
	cutOff, sentAt := l.client.run.load.cutOff, l.client.run.now
	if (l.client.site == cutOff.site) == (l.member.site == cutOff.site) {
		return sentAt
	}
	for ; sentAt < cutOff.endsAt; timeout *= 2 {
		sentAt += timeout
	}
	return sentAt
}

// getSendDelay returns the delay of a message that is sent now, in either direction.
func (l *memberLink) getSendDelay() time.Duration {
	now := l.client.run.now
	if l.resumesAt <= now {
		l.resumesAt = l.findDeliveryTime(initialDataTimeout)
	}
	return l.resumesAt - now + l.delay
}
