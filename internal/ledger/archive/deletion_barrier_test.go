package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The limit allows every deletion, as that of a member does that has not heard of a hold.
func TestMemberThatIsCutOffDeletesNoFurtherObject(t *testing.T) {
	t.Parallel()
	f, archiver, sealed := newDeletionFixture(t, func(string) int { return 0 })
	f.store.SetDeletionLimit(func() certificate.Timestamp { return f.Tip.Time })
	remainingBlockCount := 1
	f.store.SetDeletionBarrier(func(context.Context) error {
		if remainingBlockCount == 0 {
			return errors.New("no block arrives")
		}
		remainingBlockCount--
		return nil
	})
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[1:]...)
	remainingBlockCount = 2
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[3:]...)
}
