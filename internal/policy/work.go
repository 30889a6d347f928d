package policy

import (
	"strings"
	"time"

	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

// More upper bounds, under the same conditions as those in shape.go.
const (
	scopeWork     = 25 * time.Nanosecond   // matching the scope of one policy
	roleWork      = 4 * time.Nanosecond    // comparing one role with a scope
	ruleWork      = 1500 * time.Nanosecond // starting one policy, and reporting its result or error
	ancestorWork  = 250 * time.Nanosecond  // visiting one role or ancestor
	extensionWork = 500 * time.Nanosecond  // one call of an extension function
	parseByteWork = 20 * time.Nanosecond   // parsing one byte, or quoting it in an error
	// A quota keeps one sorted row with the time of each use.
	quotaUseWork = 15 * time.Nanosecond
	// cedar-go allocates for each character of a name that it quotes. From Rules3, each byte
	// after the first shortNameSize, which ruleWork covers, is also charged longNameByteWork.
	shortNameSize    = 64
	longNameByteWork = 50 * time.Nanosecond
)

// Work bounds what deciding one request involves.
type Work struct {
	// Duration bounds Evaluate on one core, apart from its calls of the Environment.
	Duration time.Duration
	// RowCount bounds the quota, lease, freeze and pending rows that the result asks for.
	RowCount int
}

// EstimateWork bounds Evaluate(request) from the sizes and shapes of the values
// that the matching policies read. The bound depends on neither request.Time nor
// freezes. It returns early once Duration exceeds limit.
func (s *Set) EstimateWork(request Request, limit time.Duration) Work {
	if request.LaterPrincipal != nil {
		return s.estimateForBothPrincipals(request, limit)
	}
	if request.hasUncertainRoles() {
		return s.estimateForRolesAtEachTime(request, limit)
	}
	e := startEvaluation(request)
	defer e.release()
	return s.estimateCandidates(e, s.findCandidates(e), limit, false)
}

// BoundWork returns the result of EstimateWork, or a larger one that satisfies isSmall, which is quicker to find.
func (s *Set) BoundWork(request Request, limit time.Duration, isSmall func(Work) bool) Work {
	if request.LaterPrincipal != nil {
		return s.estimateForBothPrincipals(request, limit)
	}
	if request.hasUncertainRoles() {
		return s.estimateForRolesAtEachTime(request, limit)
	}
	e := startEvaluation(request)
	defer e.release()
	scopeCount := s.findCandidates(e)
	if bound := s.estimateCandidates(e, scopeCount, limit, true); isSmall(bound) {
		return bound
	}
	return s.estimateCandidates(e, scopeCount, limit, false)
}

// estimateCandidates takes each rule's plainWork instead of following its plan if assumesPlain is true.
func (s *Set) estimateCandidates(e *evaluation, scopeCount int, limit time.Duration, assumesPlain bool) Work {
	request := &e.request
	work := Work{Duration: time.Duration(scopeCount) * (scopeWork + time.Duration(len(request.Principal.Roles))*roleWork)}
	estimator, hasConditions, quotaCount := estimator{request: request, contextFields: e.contextShapes}, false, 0
	for _, r := range e.candidates {
		work.Duration += ruleWork
		if work.Duration+estimator.inputWork > limit {
			break
		}
		if r.quota.limit > 0 && quotaCount < certificate.MaxEffectCount {
			quotaCount++
			work.Duration += time.Duration(r.quota.limit)*quotaUseWork + estimateScan(request.findResource().Attributes)
		}
		if r.operation != 0 || len(r.requirements) > 0 {
			work.RowCount = 1
		}
		if r.conditions == nil {
			continue
		}
		if !hasConditions {
			hasConditions = true
			if estimator.loadEntities(); assumesPlain && !estimator.isPlain() {
				return Work{Duration: maxStepWork}
			}
		}
		work.Duration += time.Duration(len(r.contextFields))*estimateScan(request.Context) + s.estimateQuoting(estimator.entity.byteCount)
		if work.Duration > limit {
			break
		}
		if assumesPlain {
			work.Duration += r.plainWork
			continue
		}
		estimated := estimator.estimatePlan(&r.plan)
		work.Duration += estimated.work + estimated.collisionWork
	}
	work.Duration += estimator.inputWork
	work.RowCount += quotaCount
	return work
}

// estimateQuoting bounds quoting an entity's name of byteCount bytes in an error.
func (s *Set) estimateQuoting(byteCount int64) time.Duration {
	work := time.Duration(byteCount) * parseByteWork
	if s.chargesLongNames {
		work += time.Duration(max(0, byteCount-shortNameSize)) * longNameByteWork
	}
	return work
}

// estimateScan bounds the search for one field.
func estimateScan(context certificate.Context) time.Duration {
	return time.Duration(context.EncodedSize()) * byteWork
}

// estimator follows an expression as Cedar's evaluator does, with shapes for
// values, and takes both sides of every branch.
type estimator struct {
	request             *Request
	principal, resource *attributeRecord
	requester           *attributeRecord // nil unless request.Requester is set
	// entity bounds the name of each of the request's entities.
	entity shape
	// actionDepth is the action's part of ancestorCount.
	ancestorCount, actionDepth int

	contextFields map[types.String]shape
	wholeContext  shape // zero until a condition reads it
	// inputWork is that of converting the entities and the context, which the policies share.
	inputWork time.Duration
}

func (e *estimator) loadEntities() {
	request := e.request
	e.principal, e.resource = request.Principal.getAttributes(), request.findResource().getAttributes()
	e.entity = newScalarShape(len(principalType) + max(len(request.Principal.Name), len(request.Action), len(request.Resource)))
	e.actionDepth = strings.Count(request.Action, string(actionSeparator))
	e.ancestorCount = len(request.Principal.Roles) + e.actionDepth + strings.Count(request.Resource, string(resourceSeparator))
	e.inputWork = e.principal.work + e.resource.work + time.Duration(e.ancestorCount)*ancestorWork
	if requester := request.Requester; requester != nil {
		e.requester, e.ancestorCount = requester.getAttributes(), e.ancestorCount+len(requester.Roles)
		e.inputWork += e.requester.work + time.Duration(len(requester.Roles))*ancestorWork
	}
}

func (e *estimator) addInput(value any) shape {
	measured := measureValue(value)
	e.inputWork += fieldWork + measured.work + measured.collisionWork + time.Duration(measured.byteCount)*byteWork
	return measured.shape
}

func (e *estimator) measureContextField(name types.String) shape {
	measured, ok := e.contextFields[name]
	if !ok {
		if value, found := e.request.Context.Get(string(name)); found {
			measured = e.addInput(value)
		}
		e.contextFields[name] = measured
	}
	return measured
}

// measureAttribute bounds the attribute name of any entity.
func (e *estimator) measureAttribute(name types.String) shape {
	// The longest attribute that the council sets on Request::"current" is a justification.
	measured := e.principal.widenByAttribute(e.resource.widenByAttribute(e.entity, name), name)
	if e.requester != nil {
		measured = e.requester.widenByAttribute(measured, name)
	}
	if e.request.Approved != nil {
		measured = measured.widen(newScalarShape(max(certificate.MaxActionSize, len(e.request.Approved.Justification))))
	}
	return measured
}

// estimatePlan follows a plan as Cedar's evaluator follows its expression.
func (e *estimator) estimatePlan(node *plan) estimate {
	result := estimate{shape: newScalarShape(node.byteCount), work: node.work}
	if node.kind == planSet || node.kind == planRecord {
		return e.estimateContainer(node)
	}
	var shapes [2]shape
	for i := range node.operands {
		operand := e.estimatePlan(&node.operands[i])
		if result.addWork(operand); i < len(shapes) {
			shapes[i] = operand.shape
		}
		if node.kind == planCall {
			result.work += time.Duration(operand.byteCount) * parseByteWork
		}
	}
	switch left, right := shapes[0], shapes[1]; node.kind {
	case planEntity:
		result.shape = e.entity
	case planWholeContext:
		if e.wholeContext.itemCount == 0 {
			e.wholeContext = e.addInput(e.request.Context.Map())
		}
		result.shape = e.wholeContext
	case planContextField:
		result.shape = e.measureContextField(node.name)
	case planAttribute:
		// Reading an attribute of the action builds its ancestors.
		result.work += time.Duration(e.actionDepth) * ancestorWork
		result.shape = left.widen(e.measureAttribute(node.name))
	case planChoice:
		result.shape = left.widen(right)
	case planLike:
		result.work += estimateLike(left.byteCount, int64(node.byteCount))
		result.shape = newScalarShape(0)
	case planIn:
		result.work += time.Duration(2*int64(e.ancestorCount)+right.itemCount)*ancestorWork + time.Duration(right.byteCount)*byteWork
	case planComparison:
		result.work += estimateComparison(left, right)
	default:
	}
	return result
}

// estimateLike allows for a search for a literal that compares all of it at each offset.
func estimateLike(textSize, patternSize int64) time.Duration {
	const bytesPerStep = 32
	return min(time.Duration(textSize*(2+patternSize/bytesPerStep))*byteWork+time.Duration(patternSize)*parseByteWork, maxStepWork)
}

// estimateContainer bounds a set or record expression.
func (e *estimator) estimateContainer(node *plan) estimate {
	result := emptySet
	if node.kind == planRecord {
		result = emptyRecord
	}
	for i := range node.operands {
		if part := &node.operands[i]; node.kind == planRecord {
			result.addField(part.key, e.estimatePlan(part))
		} else {
			result.addItem(e.estimatePlan(part))
		}
	}
	if node.isLiteral {
		result.work, result.collisionWork = time.Duration(1+len(node.operands))*nodeWork, 0
	}
	return result
}
