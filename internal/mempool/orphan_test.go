package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// The leader gives this member cuts with its input, and the other members cuts without it.
func TestInputOfALosingBlockIsBatchedOnce(t *testing.T) {
	for name, prepare := range map[string]func(h *harness, build func()){
		"still inline":           func(_ *harness, build func()) { build() },
		"built and then expired": func(h *harness, build func()) { build(); h.ExpireInline(0) },
		"queued and then built":  func(h *harness, build func()) { h.ExpireInline(0); build() },
		"dropped from the queue": func(h *harness, build func()) { h.ExpireInline(0); build(); h.takeBatch() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			inputs := h.submitMany(1, statetest.RequestSpec{}, allowsInline)
			h.TakeInline()
			prepare(h, func() { h.MarkBuilt(listOrdered(inputs), 2) })
			h.commit()
			h.commit()
			h.MarkBuilt(listOrdered(inputs), 3)
			require.Equal(t, "the batched inputs after the commit of another block", len(h.takeBatch()), 1)
			h.commit(inputs...)
			require.Equal(t, "what the pool holds after the commit", h.Len()+len(h.ListBatches())+h.size+h.unbuiltInlineSize, 0)
		})
	}
}

func TestInputOfAnUncommittedBlockIsNotBatched(t *testing.T) {
	h := newHarness(t)
	inputs := h.submitMany(1, statetest.RequestSpec{}, allowsInline)
	h.TakeInline()
	h.MarkBuilt(listOrdered(inputs), 2)
	h.commit()
	h.ExpireInline(0)
	require.Equal(t, "the batched inputs after the commit of the parent", len(h.takeBatch()), 0)
}
