package mempool

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// baseSize is what one principal may have in batches whatever the others do.
	baseSize = 16
	// maxHeavySize is the size of the live batches from which a principal adds nothing above baseSize.
	// The rest of a manifest stays free for the others.
	maxHeavySize = wire.MaxManifestSize / 2
	// Every recheckCommitCount commits, the state may have come to refuse an input that still waits.
	recheckCommitCount = 64
)

// batch is a batch of this member's manifest.
type batch struct {
	message *wire.Batch
	items   []*item
	// liveCount counts the items whose batch this still is.
	liveCount int
	// namedHeight is that of the first cut that named a manifest with the batch, or 0.
	namedHeight uint64
	// isChecked reports that the block at namedHeight is committed, and that its leftovers have passed Check.
	isChecked              bool
	hasRefusal, hasOverdue bool
}

func (p *Pool) getQueue(held *item) *roundrobin.Queue[*principal, []*item] {
	if held.isReserved {
		return &p.queues[0]
	}
	return &p.queues[1]
}

// enqueue keeps each principal's items in the order of their admission.
func (p *Pool) enqueue(held *item) {
	backlog := p.getQueue(held).FindOrAdd(held.principal)
	index := len(*backlog)
	for index > 0 && (*backlog)[index-1].admittedAt > held.admittedAt {
		index--
	}
	*backlog = slices.Insert(*backlog, index, held)
	held.isQueued = true
}

func (p *Pool) leaveBatch(held *item) {
	if held.batch != nil {
		held.batch.liveCount--
		p.addBatchedSize(held.principal, -held.size)
		held.setOverdue(false)
		held.batch = nil
	}
}

func (i *item) setOverdue(isOverdue bool) {
	switch {
	case isOverdue && !i.isOverdue:
		i.principal.overdueSize += i.size
	case !isOverdue && i.isOverdue:
		i.principal.overdueSize -= i.size
	}
	i.isOverdue = isOverdue
}

// MarkNamed records that the cut at height names a manifest with the batches ids.
func (p *Pool) MarkNamed(ids []wire.BatchID, height uint64) {
	for _, live := range p.batches {
		if live.namedHeight != 0 || !slices.Contains(ids, live.message.GetID()) {
			continue
		}
		live.namedHeight = height
	}
}

// markOverdue finds the inputs that overdueBlockCount blocks, which end at height, have passed over.
func (p *Pool) markOverdue(height uint64) {
	for _, live := range p.batches {
		if live.liveCount == 0 || live.namedHeight == 0 || height+1 < live.namedHeight+overdueBlockCount {
			continue
		}
		if height >= live.namedHeight+congestedBlockCount {
			p.MarkCongested(shareBurst)
		}
		for i := 0; i < len(live.items) && !live.hasOverdue; i++ {
			if held := live.items[i]; held.batch == live && !held.isBuilt {
				held.setOverdue(true)
			}
		}
		live.hasOverdue = true
	}
}

// checkBatches checks the inputs that the committed blocks, which end at height, have passed over. It checks each once, and at every later commit
// each principal's oldest. An input that has since become unorderable is no backlog, so few blocks follow, and it keeps its principal's others out.
func (p *Pool) checkBatches(height uint64) {
	for _, live := range p.batches {
		if live.namedHeight == 0 || live.namedHeight > height {
			continue
		}
		for _, held := range live.items {
			author := held.principal
			if held.batch != live || held.isBuilt || live.isChecked && author.checkedCommitCount == p.commitCount {
				continue
			}
			if !p.refuseIfUnorderable(held) {
				author.checkedCommitCount = p.commitCount
			}
		}
		live.isChecked = true
	}
}

// retireRefused replaces each batch with a refused input, since the blocks take that for as long as a manifest lists it.
func (p *Pool) retireRefused() {
	for _, live := range p.batches {
		if live.hasRefusal {
			p.retire(live)
			live.hasRefusal, p.hasShrunk = false, true
		}
	}
}

// checkQueues checks the inputs that have waited for a multiple of recheckCommitCount commits.
func (p *Pool) checkQueues() {
	for held := range p.iterateItems {
		age := p.commitCount - held.admittedCommitCount
		if age < recheckCommitCount {
			return
		}
		if age%recheckCommitCount == 0 && !held.isBuilt {
			p.refuseIfUnorderable(held)
		}
	}
}

// CountUnnamedBatches returns the number of live batches that no cut of the view has named.
func (p *Pool) CountUnnamedBatches() (count int) {
	for _, live := range p.batches {
		if live.liveCount > 0 && live.namedHeight == 0 {
			count++
		}
	}
	return count
}

// HasQueue reports that some input may be waiting for a batch.
func (p *Pool) HasQueue() bool { return p.queues[0].Len()+p.queues[1].Len() > 0 }

// TakeShrinkage reports whether refusals have emptied a batch since the last call. The blocks take its inputs until a manifest leaves it out.
func (p *Pool) TakeShrinkage() (hasShrunk bool) {
	hasShrunk, p.hasShrunk = p.hasShrunk, false
	return hasShrunk
}

// ListBatches returns the batches that still hold an input, oldest first.
func (p *Pool) ListBatches() (batches []*wire.Batch) {
	for _, live := range p.batches {
		if live.liveCount > 0 {
			batches = append(batches, live.message)
		}
	}
	return batches
}

// TakeBatch adds a batch from the queues to ListBatches, and returns it, or nil. newBatch makes its message.
// The batch also takes the inline inputs that are in no block after inlineTimeout.
func (p *Pool) TakeBatch(inlineTimeout time.Duration, newBatch func(wire.Inputs) *wire.Batch) *wire.Batch {
	if !p.HasQueue() {
		p.congestion.blockedAt = 0
		return nil
	}
	p.batches = slices.DeleteFunc(p.batches, func(live *batch) bool { return live.liveCount == 0 })
	if len(p.batches) == wire.MaxBatchCount && !p.retireOldest() {
		return nil
	}
	added := new(batch)
	filler := batchFiller{pool: p, now: p.getNow(), batch: added}
	for _, live := range p.batches {
		filler.manifestSize += int(live.message.GetID().Size)
	}
	filler.spareWindow = p.getSpareWindow()
	filler.fillFromQueues()
	if len(added.items) > 0 && len(p.inline) > 0 {
		p.ExpireInline(inlineTimeout)
		filler.fillFromQueues()
	}
	p.congestion.observeWindow(filler.now, filler.isWindowClosed)
	if filler.hasThrottled {
		p.nextThrottledBatchAt = filler.now + throttledBatchInterval
	}
	if len(added.items) == 0 {
		return nil
	}
	inputs := make(wire.Inputs, len(added.items))
	for i, held := range added.items {
		inputs[i] = held.input.Bytes()
	}
	added.message = newBatch(inputs)
	p.batches = append(p.batches, added)
	return added.message
}

// retireOldest queues the leftovers of the oldest batch again, once a committed block has had its turn, and reports whether it did.
func (p *Pool) retireOldest() bool {
	oldest := p.batches[0]
	if !oldest.isChecked {
		return false
	}
	p.retire(oldest)
	p.batches = slices.Delete(p.batches, 0, 1)
	return true
}

func (p *Pool) retire(retired *batch) {
	for _, held := range retired.items {
		if held.batch == retired {
			p.leaveBatch(held)
			p.enqueue(held)
		}
	}
}

// batchFiller is the state of one call of TakeBatch.
type batchFiller struct {
	pool                         *Pool
	now                          time.Duration
	batch                        *batch
	size, manifestSize           int
	spareWindow                  int
	isWindowClosed, hasThrottled bool
}

func (f *batchFiller) fillFromQueues() {
	for i := range f.pool.queues {
		f.fill(&f.pool.queues[i])
	}
}

// fill takes one item of each principal in turn, until none has one that it may add.
func (f *batchFiller) fill(queue *roundrobin.Queue[*principal, []*item]) {
	for skippedCount := 0; skippedCount < queue.Len(); {
		author, backlog := queue.Front()
		next := (*backlog)[0]
		switch {
		case next.isRemoved || next.isBuilt:
		case f.size+next.size > wire.MaxBatchSize || f.manifestSize+next.size > wire.MaxManifestSize:
			return // it keeps its turn, so smaller items cannot starve it
		case f.pool.isKeptOut(f.now, next):
			f.isWindowClosed = true
			return
		case !f.mayAdd(next):
			skippedCount++
			queue.EndTurn(author)
			continue
		default:
			f.add(next)
			queue.EndTurn(author)
		}
		skippedCount, next.isQueued = 0, false
		(*backlog)[0], *backlog = nil, (*backlog)[1:]
		if len(*backlog) == 0 {
			queue.Remove(author)
		}
	}
}

func (f *batchFiller) mayAdd(next *item) bool {
	author := next.principal
	switch {
	case next.isExempt(0):
		return true
	case author.overdueSize > baseSize/2:
		return false
	case author.isAtLimit(f.now) && author.isUsingAllowance() && f.now < f.pool.nextThrottledBatchAt && author.size < baseSize:
		return false
	}
	limit := max(baseSize, f.spareWindow, author.getWindow(f.pool.shares.stall))
	if window := &f.pool.congestion; f.now < window.windowUntil {
		limit = min(limit, max(window.getWindow()/4, baseSize))
	}
	if f.manifestSize >= maxHeavySize {
		limit = min(limit, baseSize)
	}
	// A backlog waits until half of the window is free, so that it does not cause a batch for each commit.
	if author.lastBatch != f.batch && author.size-author.inlineSize > limit {
		limit /= 2
	}
	return author.batchedSize == 0 || author.batchedSize+next.size <= limit
}

func (f *batchFiller) add(next *item) {
	next.batch, next.principal.lastBatch = f.batch, f.batch
	f.pool.addBatchedSize(next.principal, next.size)
	f.batch.items = append(f.batch.items, next)
	f.batch.liveCount++
	f.hasThrottled = f.hasThrottled || next.principal.isAtLimit(f.now) && !next.isExempt(0)
	f.size += next.size
	f.manifestSize += next.size
}
