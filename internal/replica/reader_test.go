package replica

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// ignoredReader reads a peer that renews its penalty with every frame.
type ignoredReader struct{ now time.Duration }

func (r *ignoredReader) Now() time.Duration           { return r.now }
func (r *ignoredReader) Sleep(duration time.Duration) { r.now += duration }
func (*ignoredReader) IsPenalized() bool              { return true }
func (*ignoredReader) ClearPenalty()                  {}
func (*ignoredReader) ReportFlood()                   {}

// The peer's conflicting votes may follow its forged ones on the same connection.
func TestFramesOfAnIgnoredPeerAreStillRead(t *testing.T) {
	const frameCount, maxDuration = 3000, 4 * time.Second
	var reader ignoredReader
	var limiter Limiter
	for range frameCount {
		reader.Sleep(limiter.FinishFrame(&reader, &wire.Votes{}, 128))
	}
	if reader.now < peers.PenaltyDuration || reader.now > maxDuration {
		t.Errorf("reading %d frames took %s, expected %s to %s", frameCount, reader.now, peers.PenaltyDuration, maxDuration)
	}
}
