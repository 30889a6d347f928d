package policy

import (
	"strings"
	"time"

	"github.com/cedar-policy/cedar-go/types"
)

// A plain request is within these limits, and has no list or record in its context or its entities' attributes.
// An estimate never shrinks when a value grows, so that of the largest plain request bounds those of all.
const (
	maxPlainValueSize     = 64
	maxPlainAncestorCount = 12
	maxPlainActionDepth   = 2
)

// isPlain must follow loadEntities.
func (e *estimator) isPlain() bool {
	largest := newScalarShape(maxPlainValueSize)
	return e.request.Approved == nil && e.ancestorCount <= maxPlainAncestorCount && e.actionDepth <= maxPlainActionDepth &&
		largest.widen(e.entity).widen(e.principal.widest).widen(e.resource.widest) == largest && e.request.Context.IsFlat(maxPlainValueSize)
}

// estimatePlainWork bounds the plan of r, and the conversion of the context fields that it reads, for every plain request.
func (r *rule) estimatePlainWork() time.Duration {
	if r.wholeContext {
		return maxStepWork
	}
	largest := estimator{
		request: new(Request), principal: new(attributeRecord), resource: new(attributeRecord), entity: newScalarShape(maxPlainValueSize),
		ancestorCount: maxPlainAncestorCount, actionDepth: maxPlainActionDepth, contextFields: map[types.String]shape{},
	}
	for _, name := range r.contextFields {
		largest.contextFields[types.String(name)] = largest.addInput(strings.Repeat(" ", maxPlainValueSize))
	}
	estimated := largest.estimatePlan(&r.plan)
	return estimated.work + estimated.collisionWork + largest.inputWork
}
