package mempool

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// On a slow council, clients copy a late request to f + 1 members. A copy of one that an uncommitted block already orders is
// parked: it waits for that block as if the pool had held it when the block was built, and so enters no batch and no cut.

// Block is the part of a *state.Layer that a Pool needs.
type Block interface {
	Holds(key certificate.RequestKey) bool
}

type uncommittedBlock struct {
	Block
	height uint64
}

// AddBlock parks later copies of the inputs of the current view's block at height, until a block is committed there.
func (p *Pool) AddBlock(block Block, height uint64) {
	p.uncommitted = append(p.uncommitted, uncommittedBlock{block, height})
}

// tryPark reports whether an uncommitted block orders added. Only the pool's memory limits such an item.
func (p *Pool) tryPark(added *item) bool {
	index := slices.IndexFunc(p.uncommitted, func(block uncommittedBlock) bool { return block.Holds(added.input.Key()) })
	if index < 0 || p.size >= maxPoolSize {
		return false
	}
	added.isBuilt, added.builtHeight = true, p.uncommitted[index].height
	p.built = append(p.built, added)
	return true
}

func (p *Pool) dropBlocks(committedHeight uint64) {
	p.uncommitted = slices.DeleteFunc(p.uncommitted, func(block uncommittedBlock) bool { return block.height <= committedHeight })
}
