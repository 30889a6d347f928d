// Package policy evaluates Cedar policies for the council.
//
// It differs from plain Cedar in three ways. An evaluation error in any policy
// whose scope matches denies the request. A context value of an unexpected type
// is such an error. Annotations on the satisfied permits add obligations, such
// as reviewers and quotas. docs/policy.md is the guide.
//
// The package matches scopes itself, through an index by action, and runs
// Cedar only on the conditions of the policies that remain, unless their
// compiled predicates decide them all.
package policy

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cedar-policy/cedar-go"
	cedarast "github.com/cedar-policy/cedar-go/ast"
	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// EntityHelp describes how a request maps to Cedar entities.
const EntityHelp = `Policies see these entities:
  principal  Principal::"eng-0000", which is in Role::"engineer" for each of its roles
  action     Action::"floodgate.open", which is in Action::"floodgate"
  resource   Resource::"floodgate/north/0001", which is in Resource::"floodgate/north" and Resource::"floodgate"
  context    the request's parameters, such as context.percent
  Request::"current" has the attributes time, break_glass, resource_count, key_class, key_attested and user_verified`

var (
	syntaxErrorPattern = regexp.MustCompile(`^parser error: parse error at <input>:(\d+):(\d+) "(?:[^"\\]|\\.)*": (.*)$`)
	unexpectedToken    = regexp.MustCompile(`^exact got (.*) want (.*)$`)
)

// Set is a compiled policy text. It is immutable and safe for concurrent use.
type Set struct {
	text     string
	digest   certificate.Hash
	warnings []string
	// rulesVersion is the version under which the text was compiled.
	rulesVersion certificate.RulesVersion
	// installationErr is the result of CheckInstallable.
	installationErr error
	// hasResourceCount is true from Rules3, which gives the request that attribute.
	hasResourceCount bool
	// chargesLongNames is true from Rules3. See longNameByteWork.
	chargesLongNames bool
	// inheritsBreakGlass is true from Rules4, which gives a redemption or a revocation its approval's break_glass attribute.
	inheritsBreakGlass bool
	// hasRequesterInUse gives a redemption or a revocation the roles and attributes of its approval's
	// requester. It is true from Rules4 if a condition reads the requester, since they add to the cost.
	hasRequesterInUse bool

	rules     []*rule
	anyAction []*rule
	byAction  map[string][]*rule // action == Action::"name"
	byGroup   map[string][]*rule // action in Action::"name"
	// reviewForbids are the only rules that decide a review.
	reviewForbids []*rule
	// typeGuards holds, by the ID of a guard, the tests that it checks. See context_types.go.
	typeGuards [][]*contextEquality
}

// rule is one compiled policy.
type rule struct {
	id                  string
	number              int // the index in Set.rules
	isForbid            bool
	principal, resource scope
	actions             []string // the actions and groups in the scope, or nil for every action
	// hasExactAction means that the scope is `action == A`.
	hasExactAction bool
	obligations
	// isRestriction reports that a request can be worse off for satisfying the rule. See Set.markRestrictions.
	isRestriction bool

	// conditions is the policy as an unscoped permit, or nil if it has none.
	conditions *cedar.Policy
	// predicate is nil unless the conditions have only the expressions that predicate.go supports.
	predicate predicate
	bodies    []ast.ConditionType
	plan      plan
	plainWork time.Duration
	cedarID   cedar.PolicyID
	// contextEqualities are, from Rules5, the tests for equality that have a context value.
	contextEqualities []*contextEquality
	// keyReads are, from Rules5, the keys that the conditions may read from the context. See context_keys.go.
	keyReads          []keyRead
	readsUpperCaseKey bool
	usage
	resourceUsage resourceUsage
}

// usage lists the inputs that conditions read, so that no others are built.
type usage struct {
	contextFields  []string
	wholeContext   bool
	principalName  bool
	resourcePath   bool
	hierarchy      bool
	time           bool
	readsRequester bool
	readsKey       bool
}

// Compile parses and checks a new policy text under the latest rules version.
func Compile(text string) (*Set, error) {
	set, err := CompileUnder(certificate.LatestRules, text)
	if err != nil {
		return nil, err
	}
	if err := set.CheckInstallable(); err != nil {
		return nil, err
	}
	return set, nil
}

// CompileUnder is Compile for the given rules version, without Set.CheckInstallable.
func CompileUnder(rules certificate.RulesVersion, text string) (*Set, error) {
	if err := checkComplexity(text); err != nil {
		return nil, err
	}
	if rules >= certificate.Rules2 && EstimateCompileWork(text, maxStepWork) >= maxStepWork {
		return nil, fmt.Errorf("invalid policy: compiling it could take over %s; nest fewer has, decimal and datetime expressions, or shorten its lists", maxStepWork)
	}
	if err := checkLineEndings(text); err != nil {
		return nil, err
	}
	policies, err := cedar.NewPolicyListFromBytes("", []byte(text))
	if err != nil {
		return nil, explainSyntaxError(text, err)
	}
	set := &Set{text: text, digest: sha256.Sum256([]byte(text)), byAction: map[string][]*rule{}, byGroup: map[string][]*rule{}}
	set.rulesVersion = rules
	set.hasResourceCount = rules >= certificate.Rules3
	set.chargesLongNames = rules >= certificate.Rules3
	set.inheritsBreakGlass = rules >= certificate.Rules4
	lines := map[string]int{}
	for number, policy := range policies {
		id, line := getPolicyID(number, policy), policy.Position().Line
		if firstLine, ok := lines[id]; ok {
			return nil, fmt.Errorf("invalid policy on line %d: the ID %q is already used on line %d", line, id, firstLine)
		}
		lines[id] = line
		tree := (*ast.Policy)(policy.AST())
		if rules >= certificate.Rules2 {
			addGuards(tree)
		}
		if err := set.addRule(id, tree); err != nil {
			return nil, fmt.Errorf("invalid policy %.80q on line %d: %w", id, line, err)
		}
		if rules >= certificate.Rules5 {
			set.refuseInstallation(id, checkExtensionLiterals(tree))
		}
	}
	set.markRestrictions()
	for _, r := range set.rules {
		set.compileForCedar(r)
	}
	set.warnings = append(set.warnings, set.listFreezeWarnings()...)
	set.hasRequesterInUse = rules >= certificate.Rules4 && slices.ContainsFunc(set.rules, func(r *rule) bool { return r.readsRequester })
	return set, nil
}

// CheckInstallable returns an error for an annotation or a literal that the rules version of s refuses in a new
// policy. Such a text still compiles, so that one which is already in force cannot block a switch of the rules.
func (s *Set) CheckInstallable() error { return s.installationErr }

// refuseInstallation makes err, which may be nil, the result of CheckInstallable unless there is one.
func (s *Set) refuseInstallation(policyID string, err error) {
	if s.installationErr == nil && err != nil {
		s.installationErr = fmt.Errorf("invalid policy %q: %w", policyID, err)
	}
}

// explainSyntaxError rewords an error of Cedar's parser, and quotes the text
// before its position, which is often one token after the mistake.
func explainSyntaxError(text string, err error) error {
	match := syntaxErrorPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return fmt.Errorf("invalid policy: %w", err)
	}
	const excerptLength = 40
	lines := strings.Split(text, "\n")
	line, _ := strconv.Atoi(match[1]) // the pattern allows only digits
	column, _ := strconv.Atoi(match[2])
	line = min(max(line, 1), len(lines))
	lastLine := []rune(lines[line-1])
	lines[line-1] = string(lastLine[:min(max(column-1, 0), len(lastLine))])
	preceding := []rune(strings.Join(strings.Fields(strings.Join(lines[:line], " ")), " "))
	excerpt := string(preceding[max(len(preceding)-excerptLength, 0):])
	return fmt.Errorf("invalid policy on line %d, column %d, after `%s`: %s", line, column, excerpt, unexpectedToken.ReplaceAllString(match[3], "expected `$2`"))
}

// checkLineEndings refuses a carriage return inside a line. It ends a comment in
// Cedar and in editors but not in cedar-go, which would drop the policies after it.
func checkLineEndings(text string) error {
	number := 0
	for line := range strings.SplitSeq(text, "\n") {
		if number++; strings.Contains(strings.TrimRight(line, "\r"), "\r") {
			return fmt.Errorf("invalid policy on line %d: a carriage return has no line feed; save the file with LF or CRLF line endings", number)
		}
	}
	return nil
}

func (s *Set) addRule(id string, policy *ast.Policy) error {
	if id == "" || len(id) > certificate.MaxNameSize || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("@id must be 1 to %d bytes without control characters", certificate.MaxNameSize)
	}
	compiled := &rule{
		id: id, number: len(s.rules), isForbid: policy.Effect == ast.EffectForbid, cedarID: cedar.PolicyID(id),
		principal: newScope(policy.Principal), resource: newScope(policy.Resource),
	}
	if err := s.parseAnnotations(compiled, policy.Annotations); err != nil {
		return err
	}
	// A misspelt entity type disables a policy. For a forbid, that would approve too much.
	if problem := findUnknownEntityType(policy); problem != "" && compiled.isForbid {
		return fmt.Errorf("%s, so the forbid would never apply\n%s", problem, EntityHelp)
	} else if problem != "" {
		s.warnings = append(s.warnings, fmt.Sprintf("policy %q: %s", id, problem))
	}
	if len(policy.Conditions) > 0 {
		compiled.bodies = policy.Conditions
		compiled.plan = planConditions(policy.Conditions)
		compiled.predicate = compileConditions(policy.Conditions)
		inspectConditions(policy, compiled.recordUsage)
		inspectConditions(policy, compiled.resourceUsage.record)
		slices.Sort(compiled.contextFields)
		compiled.contextFields = slices.Compact(compiled.contextFields)
		compiled.plainWork = compiled.estimatePlainWork()
	}
	s.rules = append(s.rules, compiled)
	s.indexByAction(compiled, policy.Action)
	if compiled.mayForbidBreakGlassUse() {
		s.warnings = append(s.warnings, fmt.Sprintf("policy %q tests break_glass and the principal for every action, "+
			"so it also applies to the device that redeems a break-glass approval; name its actions", id))
	}
	if compiled.isForbid && limitsReviews(policy) {
		s.reviewForbids = append(s.reviewForbids, compiled)
	}
	return nil
}

// compileForCedar sets r.conditions. Their type guards depend on the other rules, so it follows markRestrictions.
func (s *Set) compileForCedar(r *rule) {
	if len(r.bodies) == 0 {
		return
	}
	unscoped := ast.Permit()
	unscoped.Conditions = r.bodies
	if s.rulesVersion >= certificate.Rules5 && (r.wholeContext || len(r.contextFields) > 0) {
		unscoped.Conditions = s.addTypeGuards(r)
		r.recordKeyReads()
	}
	r.conditions = cedar.NewPolicyFromAST((*cedarast.Policy)(unscoped))
}

// mayForbidBreakGlassUse reports whether r is a forbid that is probably written for the requesters of break-glass.
func (r *rule) mayForbidBreakGlassUse() bool {
	if !r.isForbid || r.actions != nil || !r.principal.entity.IsZero() {
		return false
	}
	var readsBreakGlass, readsPrincipal, readsAction bool
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		access, isRequestAccess := findRequestAccess(node)
		readsBreakGlass = readsBreakGlass || isRequestAccess && access.Value == breakGlassAttribute
		readsPrincipal, readsAction = readsPrincipal || isVariable(node, principalVariable), readsAction || isVariable(node, "action")
		return true
	})
	return readsBreakGlass && readsPrincipal && !readsAction
}

func (s *Set) indexByAction(compiled *rule, action ast.IsActionScopeNode) {
	add := func(index map[string][]*rule, entities ...types.EntityUID) {
		compiled.actions = []string{}
		for _, entity := range entities {
			if entity.Type == actionType {
				compiled.actions = append(compiled.actions, string(entity.ID))
				index[string(entity.ID)] = append(index[string(entity.ID)], compiled)
			}
		}
	}
	switch action := action.(type) {
	case ast.ScopeTypeEq:
		add(s.byAction, action.Entity)
		compiled.hasExactAction = true
	case ast.ScopeTypeIn:
		add(s.byGroup, action.Entity)
	case ast.ScopeTypeInSet:
		add(s.byGroup, action.Entities...)
	default:
		s.anyAction = append(s.anyAction, compiled)
	}
}

func inspectConditions(policy *ast.Policy, visit func(ast.IsNode) bool) {
	for _, condition := range policy.Conditions {
		ast.Inspect(ast.NewNode(condition.Body), visit)
	}
}

// recordUsage is a visitor for ast.Inspect.
func (u *usage) recordUsage(node ast.IsNode) (visitChildren bool) {
	access := findAttributeAccess(node)
	switch node.(type) {
	case ast.NodeTypeIn, ast.NodeTypeIsIn:
		u.hierarchy = true
	}
	u.wholeContext = u.wholeContext || isContext(node)
	if !isContext(access.Arg) {
		u.principalName = u.principalName || access.Value == nameAttribute
		u.resourcePath = u.resourcePath || access.Value == pathAttribute
		u.time, u.readsRequester = u.time || access.Value == timeAttribute, u.readsRequester || access.Value == requesterAttribute
		u.readsKey = u.readsKey || isKeyAttribute(access.Value)
		return true
	}
	u.contextFields = append(u.contextFields, string(access.Value))
	return false
}

// findAttributeAccess returns the operands of `a.b` or `a has b`, and otherwise the zero value.
func findAttributeAccess(node ast.IsNode) (access ast.StrOpNode) {
	switch node := node.(type) {
	case ast.NodeTypeAccess:
		return node.StrOpNode
	case ast.NodeTypeHas:
		return node.StrOpNode
	}
	return access
}

func isContext(node ast.IsNode) bool {
	return isVariable(node, "context")
}

// Text returns the policy text.
func (s *Set) Text() string { return s.text }

// Digest returns the SHA-256 hash of the policy text.
func (s *Set) Digest() certificate.Hash { return s.digest }

// Count returns the number of policies.
func (s *Set) Count() int { return len(s.rules) }

// Warnings describes likely mistakes that do not make the policy invalid.
func (s *Set) Warnings() []string { return s.warnings }
