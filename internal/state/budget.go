package state

import (
	"math"

	"github.com/bulwark-council/bulwark/certificate"
)

// budget bounds the requests of one kind that the state holds. Sizes are in
// bytes, as getStoredSize counts them.
type budget struct{ principalCount, principalSize, totalSize int }

// usage is what one principal holds of a budget.
type usage struct{ count, size int }

// admits lets an urgent request of a responder exceed the total, so that others
// cannot block it. Governance decides how many responders there are.
func (b *budget) admits(own usage, totalSize int, isResponderRequest bool) bool {
	return own.count <= b.principalCount && own.size <= b.principalSize && (totalSize <= b.totalSize || isResponderRequest)
}

// pendingPool selects a budget, so that a backlog of one kind blocks no other.
type pendingPool int

const (
	governancePool pendingPool = iota
	actionPool
	fleetPool
	urgentPool
)

var pendingBudgets = [...]budget{
	governancePool: {256, 2 * certificate.MaxChangeSetSize, math.MaxInt},
	actionPool:     {256, 256 << 10, 64 << 20},
	fleetPool:      {256, 2 << 20, 64 << 20},
	urgentPool:     {256, 1 << 20, 64 << 20},
}

func getPendingPool(request *certificate.Request) pendingPool {
	switch {
	case request.Kind != certificate.RequestAction:
		return governancePool
	case request.Urgent:
		return urgentPool
	case request.IsFleet():
		return fleetPool
	}
	return actionPool
}

// getChargedPool returns the pool whose budget covers pool. Rules1 has one for all actions.
func (d *Directory) getChargedPool(pool pendingPool) pendingPool {
	if d.Rules() < certificate.Rules2 {
		return min(pool, actionPool)
	}
	return pool
}

func getStoredSize(request *certificate.Request, encodedSize int) int {
	const requestOverhead, resourceOverhead = 1 << 10, 24
	return requestOverhead + encodedSize + request.Resources.NameSize() + request.Resources.Len()*resourceOverhead
}

func (i *Input) getStoredSize() int { return getStoredSize(&i.request, len(i.encoded)) }

func (d *Directory) isResponderRequest(request *certificate.Request) bool {
	principal, ok := d.FindPrincipal(request.Principal)
	return ok && request.Urgent && d.Rules() >= certificate.Rules2 && principal.HasRole(certificate.RoleResponder)
}

// hasCapacityForPending reports whether input, with a change set of changeSize bytes, fits in its budget.
func (d *Directory) hasCapacityForPending(input *Input, changeSize int) bool {
	charged := d.getChargedPool(getPendingPool(&input.request))
	own := usage{count: 1, size: input.getStoredSize() + changeSize}
	totalSize := own.size
	for pool, size := range d.pendingSizes {
		if d.getChargedPool(pendingPool(pool)) == charged {
			totalSize += size
		}
	}
	for _, found := range d.pending.scan(input.request.Principal + " ") {
		isExpired := d.Rules() >= certificate.Rules6 && d.time >= found.expiry // its entry may be blocks away
		if d.getChargedPool(getPendingPool(found.value.Request)) == charged && !isExpired {
			own = usage{own.count + 1, own.size + found.value.getSize()}
		}
	}
	return pendingBudgets[charged].admits(own, totalSize, d.isResponderRequest(&input.request))
}

// getHeldRequestSize returns the size of the pending requests and the fleet approvals.
func (d *Directory) getHeldRequestSize() int {
	totalSize := d.fleetSize
	for _, size := range d.pendingSizes {
		totalSize += size
	}
	return totalSize
}
