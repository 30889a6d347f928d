package listener

import (
	"context"
	"errors"
	"time"
)

// ErrNoSlot means that a read lost its slot while it waited for the archive.
var ErrNoSlot = errors.New("no slot for the read became free")

// ReadSlots bounds the concurrent reads of one kind, so that they leave cores to consensus.
type ReadSlots struct{ semaphore *fairSemaphore }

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

// Acquire waits for the caller's budget and turn. The caller passes slotContext
// to RunInstead while it has the slot. release charges the caller for the time.
func (s ReadSlots) Acquire(ctx context.Context) (slotContext context.Context, release func(), ok bool) {
	caller, slot := GetCall(ctx), &heldSlot{semaphore: s.semaphore, outer: getHeldSlot(ctx)}
	if ctx.Err() != nil || caller.reader != nil && !waitForBalance(ctx, caller.reader) || !slot.acquire(ctx) {
		return ctx, nil, false
	}
	return context.WithValue(ctx, slotKey{}, slot), func() { slot.release(ctx) }, true
}

func waitForTurn(ctx context.Context, semaphore *fairSemaphore) bool {
	ctx, cancel := context.WithTimeout(ctx, SlotTimeout)
	defer cancel()
	return semaphore.acquire(ctx, GetCall(ctx).getOwner(), 0) == nil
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
	GetCall(ctx).chargeTime(time.Since(h.acquiredAt))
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
		return ErrNoSlot
	}
	return err
}

// NewReadSlots returns count free slots.
func NewReadSlots(count int) ReadSlots { return ReadSlots{newFairSemaphore(count)} }

// RunInstead runs task in a slot of s, and releases the slots that ctx holds until task returns. Its time is not charged.
func (s ReadSlots) RunInstead(ctx context.Context, task func()) error {
	return getHeldSlot(ctx).runReleased(ctx, func() error {
		if !waitForTurn(ctx, s.semaphore) {
			return ErrNoSlot
		}
		defer s.semaphore.release()
		task()
		return nil
	})
}
