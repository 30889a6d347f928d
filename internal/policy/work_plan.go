package policy

import (
	"time"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// planKind says how the estimate of a plan follows from those of its operands.
type planKind uint8

const (
	// planScalar has a small result, and adds up the work of its operands.
	planScalar planKind = iota
	planLiteral
	planEntity
	planWholeContext
	planContextField
	planAttribute
	planChoice
	planSet
	planRecord
	planCall
	planLike
	planIn
	planComparison
)

// plan is an expression reduced to what its estimate depends on. Every member estimates
// every request, and a walk of the syntax tree took longer than the evaluation.
type plan struct {
	kind planKind
	// isLiteral marks a set or a record of literals, which compiling has already built.
	isLiteral bool
	// work is the part that depends on no operand.
	work time.Duration
	// byteCount is the size of a literal or of a pattern.
	byteCount int
	// name is that of the field or attribute that is read.
	name types.String
	// key is the name under which a record holds the result.
	key      string
	operands []plan
}

func planNodes(nodes ...ast.IsNode) []plan {
	plans := make([]plan, len(nodes))
	for i, node := range nodes {
		plans[i] = planNode(node)
	}
	return plans
}

func planNode(node ast.IsNode) plan {
	switch node := node.(type) {
	case ast.NodeValue:
		return plan{kind: planLiteral, work: nodeWork, byteCount: measureLiteral(node.Value)}
	case ast.NodeTypeVariable:
		if isContext(node) {
			return plan{kind: planWholeContext, work: nodeWork}
		}
		return plan{kind: planEntity, work: nodeWork}
	case ast.NodeTypeAccess:
		return planAccess(node.StrOpNode)
	case ast.NodeTypeHas:
		return sumPlans(0, planAccess(node.StrOpNode))
	case ast.NodeTypeIfThenElse:
		return plan{kind: planChoice, work: nodeWork, operands: planNodes(node.Then, node.Else, node.If)}
	case ast.NodeTypeSet:
		return planContainer(planSet, planNodes(node.Elements...))
	case ast.NodeTypeRecord:
		fields := make([]plan, len(node.Elements))
		for i, field := range node.Elements {
			fields[i] = planNode(field.Value)
			fields[i].key = string(field.Key)
		}
		return planContainer(planRecord, fields)
	case ast.NodeTypeExtensionCall:
		return plan{kind: planCall, work: time.Duration(len(node.Args)) * extensionWork, operands: planNodes(node.Args...)}
	case ast.NodeTypeLike:
		return plan{kind: planLike, work: nodeWork, byteCount: len(node.Value.MarshalCedar()), operands: planNodes(node.Arg)}
	case ast.NodeTypeIn:
		return plan{kind: planIn, work: nodeWork, operands: planNodes(node.Left, node.Right)}
	case ast.NodeTypeIsIn:
		return plan{kind: planIn, work: nodeWork, operands: planNodes(node.Left, node.Entity)}
	case ast.NodeTypeEquals, ast.NodeTypeNotEquals, ast.NodeTypeContains, ast.NodeTypeContainsAll, ast.NodeTypeContainsAny:
		return plan{kind: planComparison, work: nodeWork, operands: planNodes(listOperands(node)...)}
	}
	return sumPlans(nodeWork, planNodes(listOperands(node)...)...)
}

func planAccess(node ast.StrOpNode) plan {
	if isContext(node.Arg) {
		return plan{kind: planContextField, work: 2 * nodeWork, name: node.Value}
	}
	return plan{kind: planAttribute, work: 2 * nodeWork, name: node.Value, operands: planNodes(node.Arg)}
}

func planContainer(kind planKind, parts []plan) plan {
	container := plan{kind: kind, isLiteral: true, operands: parts}
	for i := range parts {
		container.isLiteral = container.isLiteral && parts[i].kind == planLiteral
	}
	return container
}

// sumPlans returns a planScalar. It flattens nested sums, and keeps only the work of constant operands.
func sumPlans(work time.Duration, operands ...plan) plan {
	sum := plan{kind: planScalar, work: work}
	for _, operand := range operands {
		switch {
		case operand.kind == planScalar && sum.operands == nil:
			sum.work, sum.operands = sum.work+operand.work, operand.operands // a long chain of && is not copied at each level
		case operand.kind == planScalar || operand.kind == planLiteral || operand.kind == planEntity:
			sum.work, sum.operands = sum.work+operand.work, append(sum.operands, operand.operands...)
		default:
			sum.operands = append(sum.operands, operand)
		}
	}
	return sum
}

// planConditions returns the plan of all conditions of one policy.
func planConditions(conditions []ast.ConditionType) plan {
	plans := make([]plan, len(conditions))
	for i, condition := range conditions {
		plans[i] = planNode(condition.Body)
	}
	return sumPlans(0, plans...)
}

func measureLiteral(value types.Value) (byteCount int) {
	switch value := value.(type) {
	case types.String:
		return len(value)
	case types.EntityUID:
		return len(value.Type) + len(value.ID)
	}
	return 0 // the parser gives no set or record as a value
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
