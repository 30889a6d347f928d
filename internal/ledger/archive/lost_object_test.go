package archive

import (
	"errors"
	"os"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestNextCheckNoticesAnyLostObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(40, 10)
	archiver := f.newArchiver(Config{RetentionDays: 2})
	archiver.pageLength = 4
	require.NoError(t, errors.Join(archiver.Synchronize(t.Context()), archiver.CheckReachability(t.Context())))
	sealed := f.store.ListSealed()
	f.alterSegmentObject(sealed[20].SegmentRange, func([]byte) []byte { return nil })
	archiver.listing.nextHeight.Store(sealed[4].Start.BlockCount)
	err := archiver.CheckReachability(t.Context())
	if err == nil && f.store.CountDamagedSegments() == 0 {
		err = errors.New("the check has not noticed the lost object")
	}
	require.ExpectFailure(t, "has not noticed", err)
}
