package api

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// maxArchiveReadCount bounds the reads that wait for the archive, and so their buffers.
const maxArchiveReadCount = 16

var errNoSlot = errors.New("no slot for the read became free")

// readSlots bounds the concurrent reads of one kind, so that they leave cores to consensus.
type readSlots struct{ semaphore *fairSemaphore }

// heldSlot is a slot of one goroutine.
type heldSlot struct {
	semaphore *fairSemaphore
	// outer is the slot that the goroutine acquired before this one, or nil.
	outer *heldSlot
	// acquiredAt is zero while the slot is released.
	acquiredAt time.Time
}

type slotKey struct{}

func getHeldSlot(ctx context.Context) *heldSlot {
	slot, _ := ctx.Value(slotKey{}).(*heldSlot)
	return slot
}

// acquire waits for the caller's budget and turn. The caller passes slotContext
// to getStore while it has the slot. release charges the caller for the time.
func (s readSlots) acquire(ctx context.Context) (slotContext context.Context, release func(), ok bool) {
	caller, slot := getCall(ctx), &heldSlot{semaphore: s.semaphore, outer: getHeldSlot(ctx)}
	if ctx.Err() != nil || caller.reader != nil && !waitForBalance(ctx, caller.reader) || !slot.acquire(ctx) {
		return ctx, nil, false
	}
	return context.WithValue(ctx, slotKey{}, slot), func() { slot.release(ctx) }, true
}

func waitForTurn(ctx context.Context, semaphore *fairSemaphore) bool {
	ctx, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	return semaphore.acquire(ctx, getCall(ctx).getOwner(), 0) == nil
}

func (h *heldSlot) acquire(ctx context.Context) bool {
	isAcquired := waitForTurn(ctx, h.semaphore)
	if isAcquired {
		h.acquiredAt = time.Now()
	}
	return isAcquired
}

func (h *heldSlot) release(ctx context.Context) (wasHeld bool) {
	if h.acquiredAt.IsZero() {
		return false
	}
	h.semaphore.release()
	getCall(ctx).chargeTime(time.Since(h.acquiredAt))
	h.acquiredAt = time.Time{}
	return true
}

// runReleased releases h, which may be nil, and its outer slots for the duration of task.
func (h *heldSlot) runReleased(ctx context.Context, task func() error) error {
	if h == nil {
		return task()
	}
	wasHeld := h.release(ctx)
	err := h.outer.runReleased(ctx, task)
	if wasHeld && !h.acquire(ctx) {
		return errNoSlot
	}
	return err
}

// getStore returns the log for the call of ctx. While a read waits for the archive it holds
// only a slot of archiveSlots, so a stalled archive delays no read of local entries.
func (s *Server) getStore(ctx context.Context) logstore.Reader {
	return s.config.Store.NewReader(ctx, func(fetch func()) error {
		return getHeldSlot(ctx).runReleased(ctx, func() error {
			if !waitForTurn(ctx, s.archiveSlots) {
				return errNoSlot
			}
			defer s.archiveSlots.release()
			fetch()
			return nil
		})
	})
}
