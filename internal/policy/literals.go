package policy

import (
	"fmt"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"
)

// literalExamples holds a valid argument of each function that writes a literal of an extension type.
var literalExamples = map[types.Path]string{
	"datetime": `"2027-01-03", "2027-01-03T08:00:00Z" or "2027-01-03T08:00:00+0100"`,
	"duration": `"90m", "1d12h" or "-1h"`,
	"decimal":  `"5.0" or "0.0025"`,
	"ip":       `"10.0.0.1" or "10.0.0.0/8"`,
}

// checkExtensionLiterals returns an error for the first call in policy, such as `datetime("tomorrow")`, whose
// literal cannot be parsed. Cedar reports one only when a request reaches it, which may be months later.
func checkExtensionLiterals(policy *ast.Policy) (err error) {
	inspectConditions(policy, func(node ast.IsNode) bool {
		if err == nil {
			err = checkExtensionLiteral(node)
		}
		return err == nil
	})
	return err
}

func checkExtensionLiteral(node ast.IsNode) error {
	call, isCall := node.(ast.NodeTypeExtensionCall)
	if !isCall || len(call.Args) != 1 || literalExamples[call.Name] == "" {
		return nil
	}
	literal, isLiteral := call.Args[0].(ast.NodeValue)
	if !isLiteral {
		return nil
	}
	if _, err := eval.Eval(node, eval.Env{}); err != nil {
		return fmt.Errorf("%s(%.80s) is invalid, and would deny every request that reaches it; expected a string such as %s",
			call.Name, literal.Value.MarshalCedar(), literalExamples[call.Name])
	}
	return nil
}
