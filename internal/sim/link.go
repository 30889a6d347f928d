package sim

import (
	"slices"
	"time"
)

const (
	// MaxLinkMegabits is the bandwidth between two members of one site, in Mbit/s.
	MaxLinkMegabits = 10_000
	// A frame of at least bulkFrameSize takes a share of its link from other connections.
	bulkFrameSize = 4 << 10
	// connectionCapacity is the bytes that a sender's queues and the sockets hold. Further frames are lost.
	connectionCapacity = 16 << 20
	// portCostSize is the number of bytes that take a networkPort as long as one frame does.
	portCostSize = 4 << 10
)

// links gives each direction between two sites a bandwidth, which the connections
// that are busy share equally, as TCP's do.
type links struct {
	megabits int
	// busyUntil holds, by sender and receiver, when the connection has sent its last frame.
	busyUntil [maxNodeCount][maxNodeCount]time.Duration
	// bulkSenders holds the busyUntil of the connections that may be sending bulk frames.
	bulkSenders [maxSiteCount][maxSiteCount][]*time.Duration
}

// networkPort is one queue for all the frames that a member sends and receives, as a tunnel with one thread is. Its zero value takes no time.
type networkPort struct {
	// frameCost is the time for each frame, and for each portCostSize bytes of it.
	frameCost time.Duration
	busyUntil time.Duration
}

// passFrame returns the time at which a frame of size bytes, queued at now, has passed the port.
func (p *networkPort) passFrame(now time.Duration, size int) time.Duration {
	if p.frameCost == 0 {
		return now
	}
	p.busyUntil = max(p.busyUntil, now) + p.frameCost + p.frameCost*time.Duration(size)/portCostSize
	return p.busyUntil
}

// sendBytes returns the time at which the last of size bytes, queued at now, has left from.
func (l *links) sendBytes(now time.Duration, from, to *node, size int) time.Duration {
	busyUntil, megabits, shareCount := &l.busyUntil[from.index][to.index], MaxLinkMegabits, 1
	if from.site != to.site {
		senders := &l.bulkSenders[from.site][to.site]
		*senders = slices.DeleteFunc(*senders, func(other *time.Duration) bool { return *other <= now })
		isListed := slices.Contains(*senders, busyUntil)
		megabits, shareCount = l.megabits, len(*senders)
		if !isListed {
			shareCount++
		}
		if !isListed && size >= bulkFrameSize {
			*senders = append(*senders, busyUntil)
		}
	}
	*busyUntil = max(*busyUntil, now) + time.Duration(8*size*shareCount)*time.Microsecond/time.Duration(megabits)
	return *busyUntil
}
