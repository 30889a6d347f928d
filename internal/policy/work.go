package policy

import (
	"strings"
	"time"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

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
	e := startEvaluation(request)
	defer e.release()
	scopeCount := s.findCandidates(e)
	work := Work{Duration: time.Duration(scopeCount) * (scopeWork + time.Duration(len(request.Principal.Roles))*roleWork)}
	estimator, hasConditions, quotaCount := estimator{request: &e.request}, false, 0
	for _, r := range e.candidates {
		if work.Duration += ruleWork; work.Duration+estimator.inputWork > limit {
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
			estimator.loadEntities()
		}
		// An error quotes an entity's name.
		work.Duration += time.Duration(len(r.contextFields))*estimateScan(request.Context) + time.Duration(estimator.entity.byteCount)*parseByteWork
		if work.Duration > limit {
			break
		}
		for _, condition := range r.bodies {
			estimated := estimator.estimateNode(condition.Body)
			work.Duration += estimated.work + estimated.collisionWork
		}
	}
	work.Duration += estimator.inputWork
	work.RowCount += quotaCount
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
	requester           *attributeRecord // nil except in a review
	// entity bounds the name of each of the request's entities.
	entity        shape
	ancestorCount int

	contextFields map[types.String]shape
	wholeContext  shape // zero until a condition reads it
	// inputWork is that of converting the entities and the context, which the policies share.
	inputWork time.Duration
}

func (e *estimator) loadEntities() {
	request := e.request
	e.principal, e.resource = request.Principal.getAttributes(), request.findResource().getAttributes()
	e.entity = newScalarShape(len(principalType) + max(len(request.Principal.Name), len(request.Action), len(request.Resource)))
	e.ancestorCount = len(request.Principal.Roles) + strings.Count(request.Action, string(actionSeparator)) + strings.Count(request.Resource, string(resourceSeparator))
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
		if e.contextFields == nil {
			e.contextFields = map[types.String]shape{}
		}
		e.contextFields[name] = measured
	}
	return measured
}

// measureAttribute bounds the attribute name of any entity.
func (e *estimator) measureAttribute(name types.String) shape {
	// The longest attribute that the council sets on Request::"current" is a justification.
	measured := e.principal.shapes[name].widen(e.resource.shapes[name]).widen(e.entity)
	if e.requester != nil {
		measured = measured.widen(e.requester.shapes[name])
	}
	if e.request.Approved != nil {
		measured = measured.widen(newScalarShape(max(certificate.MaxActionSize, len(e.request.Approved.Justification))))
	}
	return measured
}

// estimateOperands bounds the operands of a node whose own result is a small scalar.
func (e *estimator) estimateOperands(leftNode, rightNode ast.IsNode) (result estimate, left, right shape) {
	first, second := e.estimateNode(leftNode), e.estimateNode(rightNode)
	result = estimate{shape: newScalarShape(0), work: nodeWork}
	result.addWork(first)
	result.addWork(second)
	return result, first.shape, second.shape
}

func (e *estimator) estimateNode(node ast.IsNode) (result estimate) {
	var left, right shape
	switch node := node.(type) {
	case nil:
	case ast.NodeValue:
		result.shape, result.work = measureLiteral(node.Value), nodeWork
	case ast.NodeTypeVariable:
		if result.shape, result.work = e.entity, nodeWork; isContext(node) {
			if e.wholeContext.itemCount == 0 {
				e.wholeContext = e.addInput(e.request.Context.Map())
			}
			result.shape = e.wholeContext
		}
	case ast.NodeTypeAccess:
		return e.estimateAccess(node.StrOpNode)
	case ast.NodeTypeHas:
		result = e.estimateAccess(node.StrOpNode)
		result.shape = newScalarShape(0)
	case ast.NodeTypeIfThenElse:
		result, left, right = e.estimateOperands(node.Then, node.Else)
		result.addWork(e.estimateNode(node.If))
		result.shape = left.widen(right)
	case ast.NodeTypeSet, ast.NodeTypeRecord:
		return e.estimateContainer(node)
	case ast.NodeTypeExtensionCall:
		result.shape = newScalarShape(0)
		for _, argument := range node.Args {
			estimated := e.estimateNode(argument)
			result.addWork(estimated)
			result.work += extensionWork + time.Duration(estimated.byteCount)*parseByteWork
		}
	case ast.NodeTypeLike:
		result, left, _ = e.estimateOperands(node.Arg, nil)
		result.work += estimateLike(left.byteCount, int64(len(node.Value.MarshalCedar())))
	case ast.NodeTypeIn:
		return e.estimateIn(node.Left, node.Right)
	case ast.NodeTypeIsIn:
		return e.estimateIn(node.Left, node.Entity)
	case ast.NodeTypeEquals:
		return e.estimateComparing(node.BinaryNode)
	case ast.NodeTypeNotEquals:
		return e.estimateComparing(node.BinaryNode)
	case ast.NodeTypeContains:
		return e.estimateComparing(node.BinaryNode)
	case ast.NodeTypeContainsAll:
		return e.estimateComparing(node.BinaryNode)
	case ast.NodeTypeContainsAny:
		return e.estimateComparing(node.BinaryNode)
	case ast.NodeTypeAnd: // the default covers these two frequent operators, but allocates
		result, _, _ = e.estimateOperands(node.Left, node.Right)
	case ast.NodeTypeOr:
		result, _, _ = e.estimateOperands(node.Left, node.Right)
	default:
		result = estimate{shape: newScalarShape(0), work: nodeWork}
		for _, operand := range listOperands(node) {
			result.addWork(e.estimateNode(operand))
		}
	}
	return result
}

func (e *estimator) estimateComparing(node ast.BinaryNode) estimate {
	result, left, right := e.estimateOperands(node.Left, node.Right)
	result.work += estimateComparison(left, right)
	return result
}

// estimateLike allows for a search for a literal that compares all of it at each offset.
func estimateLike(textSize, patternSize int64) time.Duration {
	const bytesPerStep = 32
	return min(time.Duration(textSize*(2+patternSize/bytesPerStep))*byteWork+time.Duration(patternSize)*parseByteWork, maxStepWork)
}

func (e *estimator) estimateAccess(node ast.StrOpNode) estimate {
	if isContext(node.Arg) {
		return estimate{shape: e.measureContextField(node.Value), work: 2 * nodeWork}
	}
	result := e.estimateNode(node.Arg)
	// Reading an attribute of the action builds its ancestors.
	result.work += 2*nodeWork + time.Duration(strings.Count(e.request.Action, string(actionSeparator)))*ancestorWork
	result.shape = result.widen(e.measureAttribute(node.Value))
	return result
}

func (e *estimator) estimateIn(entity, ancestors ast.IsNode) estimate {
	result, _, right := e.estimateOperands(entity, ancestors)
	result.work += time.Duration(2*int64(e.ancestorCount)+right.itemCount)*ancestorWork + time.Duration(right.byteCount)*byteWork
	return result
}

// estimateContainer bounds a set or record expression. Compiling has already
// built one whose parts are all literals.
func (e *estimator) estimateContainer(node ast.IsNode) (result estimate) {
	isLiteral, partCount := true, 0
	estimatePart := func(part ast.IsNode) estimate {
		_, isValue := part.(ast.NodeValue)
		isLiteral, partCount = isLiteral && isValue, partCount+1
		return e.estimateNode(part)
	}
	switch node := node.(type) {
	case ast.NodeTypeSet:
		result = emptySet
		for _, item := range node.Elements {
			result.addItem(estimatePart(item))
		}
	case ast.NodeTypeRecord:
		result = emptyRecord
		for _, field := range node.Elements {
			result.addField(string(field.Key), estimatePart(field.Value))
		}
	}
	if isLiteral {
		result.work, result.collisionWork = time.Duration(1+partCount)*nodeWork, 0
	}
	return result
}

func measureLiteral(value types.Value) shape {
	switch value := value.(type) {
	case types.String:
		return newScalarShape(len(value))
	case types.EntityUID:
		return newScalarShape(len(value.Type) + len(value.ID))
	}
	return newScalarShape(0) // the parser gives no set or record as a value
}

// listOperands returns the children of node.
func listOperands(node ast.IsNode) (operands []ast.IsNode) {
	isRoot := true
	ast.Inspect(ast.NewNode(node), func(child ast.IsNode) (visitChildren bool) {
		if visitChildren, isRoot = isRoot, false; !visitChildren {
			operands = append(operands, child)
		}
		return visitChildren
	})
	return operands
}
