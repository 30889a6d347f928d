package policy

import (
	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// missingAttributePrefix starts the error text of a guard.
const missingAttributePrefix = "record does not have the attribute `"

// extraSyntax lists, by extension function, the prefixes that cedar-go parses
// and Cedar rejects: a plus sign, and a year of nine digits with a sign.
var extraSyntax = map[types.Path]struct {
	prefixes []string
	message  types.String
}{
	"decimal":  {[]string{"+"}, "error parsing decimal value: it must not start with +"},
	"datetime": {[]string{"+", "-"}, "error parsing datetime value: the year must have four digits and no sign"},
}

// addGuards makes the conversions in policy fail for extraSyntax, unless the
// argument is a literal, which no requester chooses. It modifies policy.
func addGuards(policy *ast.Policy) {
	// The expansion of "a has b.c" visits one call several times.
	arguments := map[*ast.IsNode]types.Path{}
	inspectConditions(policy, func(node ast.IsNode) bool {
		if call, ok := node.(ast.NodeTypeExtensionCall); ok && len(call.Args) == 1 && len(extraSyntax[call.Name].prefixes) > 0 {
			if _, isLiteral := call.Args[0].(ast.NodeValue); !isLiteral {
				arguments[&call.Args[0]] = call.Name
			}
		}
		return true
	})
	for argument, function := range arguments {
		// Cedar has no expression that raises an error, so this reads an attribute that is missing.
		text, failure := ast.NewNode(*argument), ast.Record(nil).Access(extraSyntax[function].message)
		guarded := text
		for _, prefix := range extraSyntax[function].prefixes {
			guarded = ast.IfThenElse(text.Like(types.NewPattern(prefix, types.Wildcard{})), failure, guarded)
		}
		*argument = guarded.AsIsNode()
	}
}

// isGuardFailure reports whether node is the expression with which a guard of addGuards fails.
func isGuardFailure(node ast.IsNode) bool {
	access, _ := node.(ast.NodeTypeAccess)
	for _, syntax := range extraSyntax {
		if access.Value == syntax.message {
			return true
		}
	}
	return false
}

// explainGuardError returns the message of the guard that gave the error text, or else text.
func explainGuardError(text string) string {
	for _, syntax := range extraSyntax {
		if text == missingAttributePrefix+string(syntax.message)+"`" {
			return string(syntax.message)
		}
	}
	return text
}
