package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// The blocks skip such inputs, so the next commit may be the only one for 850 ms.
func TestBacklogThatBecomesUnorderableIsRefusedAtTheNextCommit(t *testing.T) {
	h := newHarness(t)
	h.submitMany(2*baseSize, statetest.RequestSpec{}, forbidsInline)
	h.takeBatch()
	for range overdueBlockCount {
		h.commit()
	}
	h.councilTime = h.councilTime.Add(certificate.RequestWindow + time.Second)
	later := h.submitMany(1, statetest.RequestSpec{}, forbidsInline)[0]
	require.Equal(t, "the batched inputs behind the backlog", len(h.takeBatch()), 0)
	h.commit()
	require.Equal(t, "the refusals", len(h.refusals), 2*baseSize)
	require.Equal(t, "the later request is batched", holdsInput(h.takeBatch(), later), true)
}
