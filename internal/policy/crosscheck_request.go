package policy

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/eval"
	"golang.org/x/text/unicode/norm"

	"github.com/bulwark-council/bulwark/certificate"
)

// FindRequestProblems returns the problems that make a policy fail or never match whatever the registry holds.
// They are a constant that fails or has the wrong type, a comparison of a built-in attribute with another type and, for Request::"current", an attribute
// that the policy's actions lack and another name of the entity. A forbid must also name nothing that no request can have, and a string must be in NFC.
func (s *Set) FindRequestProblems() (problems []Problem) {
	for _, r := range s.rules {
		for _, text := range append(s.listRequestProblems(r), r.listNameProblems()...) {
			if problem := (Problem{Text: fmt.Sprintf("policy %q %s", r.id, text), BlocksChange: true}); !slices.Contains(problems, problem) {
				problems = append(problems, problem)
			}
		}
	}
	return append(problems, s.findNormalizationProblems()...)
}

// tokenPattern matches a comment, an annotation or, as its only group, any other string literal.
var tokenPattern = regexp.MustCompile(`//.*|(?s:/\*.*?\*/)|@\s*\w+\s*\(\s*"(?:[^"\\]|\\.)*"|("(?:[^"\\]|\\.)*")`)

// findNormalizationProblems describes the string literals that are not in NFC, as after an editor has saved the
// text in NFD. They look like the composed names in requests, and never equal them. An escape shows that the bytes are meant.
func (s *Set) findNormalizationProblems() (problems []Problem) {
	if norm.NFC.IsNormalString(s.text) {
		return nil
	}
	line, lineOffset := 1, 0
	for _, match := range tokenPattern.FindAllStringSubmatchIndex(s.text, -1) {
		if start, end := match[2], match[3]; start >= 0 && !norm.NFC.IsNormalString(s.text[start:end]) {
			line, lineOffset = line+strings.Count(s.text[lineOffset:start], "\n"), start
			problems = append(problems, Problem{BlocksChange: true, Text: fmt.Sprintf("the string %+.80q on line %d is not in Unicode NFC, and strings compare byte for byte; "+
				`save the file in NFC, or write the characters as escapes such as \u{301}`, s.text[start+1:end-1], line)})
		}
	}
	return problems
}

// listNameProblems describes the actions and resources in a forbid whose names the council refuses in a request.
func (r *rule) listNameProblems() (texts []string) {
	if !r.isForbid {
		return nil
	}
	checkNames := func(entityType types.EntityType, validate func(string) error) {
		for _, name := range r.listTestedNames(entityType) {
			if err := validate(name); err != nil {
				texts = append(texts, fmt.Sprintf("names %s::%q, which matches no request: %v", entityType, name, err))
			}
		}
	}
	checkNames(actionType, certificate.ValidateCanonicalAction)
	checkNames(resourceType, certificate.ValidateCanonicalResource)
	return texts
}

func (s *Set) listRequestProblems(r *rule) (texts []string) {
	for _, name := range r.listLiteralNames(requestType) {
		if name != string(currentUID.ID) {
			texts = append(texts, fmt.Sprintf("names Request::%q, but the only request is %s", name, currentUID))
		}
	}
	// A test of the action or of an attribute's presence may restrict a read to the actions that have it.
	var accesses []ast.StrOpNode
	isGuarded := false
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		access, isAccess := findRequestAccess(node)
		if _, isTest := node.(ast.NodeTypeHas); isAccess && isTest || isVariable(node, "action") {
			isGuarded = true
		}
		if isAccess {
			accesses = append(accesses, access)
		}
		if text := s.findComparisonProblem(node); text != "" {
			texts = append(texts, text)
		}
		return true
	})
	for _, access := range accesses {
		if text := s.findAccessProblem(r, access.Value, isGuarded); text != "" {
			texts = append(texts, text)
		}
	}
	if len(texts) > 0 { // a wrong comparison may also be the failure below
		return texts
	}
	for _, err := range r.listFailures(noVariable, Request{Principal: &Principal{}}, nil) {
		texts = append(texts, fmt.Sprintf("has an expression that always fails (%v)", err))
	}
	return texts
}

// findRequestAccess recognizes `Request::"current".name` and `Request::"current" has name`.
func findRequestAccess(node ast.IsNode) (access ast.StrOpNode, ok bool) {
	access = findAttributeAccess(node)
	literal, _ := access.Arg.(ast.NodeValue)
	return access, currentUID.Equal(literal.Value)
}

// buildExampleAttributes returns the attributes of Request::"current" for action.
func (s *Set) buildExampleAttributes(action string) types.Record {
	example := entities{hasResourceCount: s.hasResourceCount, hasKeyAttributes: s.rulesVersion >= certificate.Rules5, usage: usage{readsKey: true}}
	switch action {
	case ActionReview:
		example.request = Request{Action: action, Approved: &certificate.Request{}, Requester: &Principal{}}
	case ActionRedeem, ActionRevoke:
		example.request = Request{Approved: &certificate.Request{}}
	}
	return example.buildCurrent(currentUID).Attributes
}

// listActionKinds returns those of the approval actions that r applies to, and "" if it applies to any other.
func (s *Set) listActionKinds(r *rule) (kinds []string) {
	approvalActions := []string{ActionRedeem, ActionRevoke, ActionReview}
	for _, action := range approvalActions {
		isInScope := r.actions == nil || slices.ContainsFunc(r.actions, func(group string) bool { return strings.HasPrefix(action+".", group+".") })
		if isInScope && (action != ActionReview || slices.Contains(s.reviewForbids, r)) {
			kinds = append(kinds, action)
		}
	}
	if r.actions == nil || slices.ContainsFunc(r.actions, func(name string) bool { return name != approvalGroup && !slices.Contains(approvalActions, name) }) {
		kinds = append(kinds, "")
	}
	return kinds
}

func (s *Set) findAccessProblem(r *rule, name types.String, isGuarded bool) string {
	hasAttribute := func(action string) bool {
		_, ok := s.buildExampleAttributes(action).Get(name)
		return ok
	}
	// A review has every attribute.
	if !hasAttribute(ActionReview) {
		if name == resourceCountAttribute {
			return fmt.Sprintf("reads %s.%s, which needs rules version %d", currentUID, string(name), certificate.Rules3)
		}
		if isKeyAttribute(name) {
			return fmt.Sprintf("reads %s.%s, which needs rules version %d", currentUID, string(name), certificate.Rules5)
		}
		return fmt.Sprintf("reads the attribute %s, but %s has only %s", name.MarshalCedar(), currentUID, slices.Sorted(s.buildExampleAttributes(ActionReview).Keys()))
	}
	kinds := s.listActionKinds(r)
	isOnlyForApprovals := len(kinds) > 0 && !slices.Contains(kinds, "")
	if name == breakGlassAttribute && isOnlyForApprovals && !s.inheritsBreakGlass {
		return fmt.Sprintf("reads %s.%s of an approval, which needs rules version %d", currentUID, string(name), certificate.Rules4)
	}
	lackingKinds := slices.DeleteFunc(slices.Clone(kinds), hasAttribute)
	if len(lackingKinds) == 0 || isGuarded && len(lackingKinds) < len(kinds) {
		return ""
	}
	owners := slices.DeleteFunc([]string{ActionRedeem, ActionRevoke, ActionReview}, func(action string) bool { return !hasAttribute(action) })
	return fmt.Sprintf("reads %s.%s for actions that lack it; only %s have it", currentUID, string(name), owners)
}

// findBuiltInAttributes returns the name of the entity that read accesses, and a value of each of its attributes that have a fixed type.
func (s *Set) findBuiltInAttributes(read ast.NodeTypeAccess) (entityName string, examples types.Record) {
	switch _, isRequestRead := findRequestAccess(read); {
	case isRequestRead:
		return currentUID.String(), s.buildExampleAttributes(ActionReview)
	case isVariable(read.Arg, principalVariable):
		return string(principalVariable), types.NewRecord(types.RecordMap{nameAttribute: types.String("")})
	case isVariable(read.Arg, resourceVariable):
		return string(resourceVariable), types.NewRecord(types.RecordMap{pathAttribute: types.String(""), frozenAttribute: types.False})
	}
	return "", types.Record{}
}

// findComparisonProblem describes a comparison that needs a variable, a built-in attribute,
// the result of a method or a context value to have a type which it never has.
func (s *Set) findComparisonProblem(node ast.IsNode) string {
	comparison, isComparison := findComparison(node)
	if !isComparison {
		return ""
	}
	conflict := (&typeMatcher{resolve: s.resolveFixedType}).findConflict(comparison)
	if conflict == nil {
		return ""
	}
	subject, otherType := conflict.subject, getTypeName(conflict.other.value)
	if subject.isContext {
		return fmt.Sprintf("compares %s with a value of type %s, which no context holds; pass a string, and convert it or compare it with a name", subject.name, otherType)
	}
	return fmt.Sprintf("compares %s, of type %s, with a value of type %s", subject.name, getTypeName(subject.value), otherType)
}

// resolveFixedType implements typeMatcher.resolve for the expressions whose type depends on no registry.
func (s *Set) resolveFixedType(t *term) {
	switch node := t.expression.(type) {
	case ast.NodeTypeVariable:
		entityType := map[types.String]types.EntityType{principalVariable: principalType, resourceVariable: resourceType, "action": actionType}[node.Name]
		if entityType != "" {
			t.value, t.name = newUID(entityType, ""), string(node.Name)
		}
	case ast.NodeTypeExtensionCall:
		if literalExamples[node.Name] == "" {
			t.name = "the result of " + string(node.Name)
		}
	case ast.NodeTypeAccess:
		entityName, examples := s.findBuiltInAttributes(node)
		if example, ok := examples.Get(node.Value); ok {
			t.value, t.name = example, entityName+"."+string(node.Value)
		}
	}
}

// getTypeName is eval.TypeName, which lacks durations.
func getTypeName(value types.Value) string {
	if _, isDuration := value.(types.Duration); isDuration {
		return "duration"
	}
	return eval.TypeName(value)
}
