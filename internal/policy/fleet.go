package policy

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/bulwark-council/bulwark/certificate"
)

// Upper bounds of the work for one resource of a fleet, under the conditions of shape.go.
const (
	resourceWork = 400 * time.Nanosecond // decoding its name, or finding or visiting its group
	segmentWork  = 500 * time.Nanosecond // one search of the registry or of the freezes
)

// resourceUsage lists all by which the conditions of a rule can tell two resources apart.
type resourceUsage struct {
	attributes []string
	// nameTests are the expressions `resource in X`, `resource == X` and `resource.path like P`.
	nameTests []nameTest
	// readsName covers every other use of the resource, or of a resource literal.
	readsName bool
}

// nameTest is a Boolean expression that depends only on the name of the resource.
type nameTest struct {
	isTrueFor func(resource string) bool
	// patternSize is 0 unless it matches a pattern.
	patternSize int64
}

// findNameTest recognizes the most common tests, so that they do not give each resource its own group.
func findNameTest(node ast.IsNode) (test nameTest, ok bool) {
	compare := func(operands ast.BinaryNode, isExact bool) (nameTest, bool) {
		entity, ok := findResourceLiteral(operands.Right)
		return nameTest{isTrueFor: (&scope{entity: entity, isExact: isExact}).matchesResource}, ok && isVariable(operands.Left, "resource")
	}
	switch node := node.(type) {
	case ast.NodeTypeIn:
		return compare(node.BinaryNode, false)
	case ast.NodeTypeEquals:
		return compare(node.BinaryNode, true)
	case ast.NodeTypeLike:
		if access, _ := node.Arg.(ast.NodeTypeAccess); access.Value == pathAttribute && isVariable(access.Arg, "resource") {
			return nameTest{func(resource string) bool { return node.Value.Match(types.String(resource)) }, int64(len(node.Value.MarshalCedar()))}, true
		}
	}
	return test, false
}

// record is a visitor for ast.Inspect.
func (u *resourceUsage) record(node ast.IsNode) (visitChildren bool) {
	if test, ok := findNameTest(node); ok {
		u.nameTests = append(u.nameTests, test)
		return false
	}
	if access := findAttributeAccess(node); isVariable(access.Arg, "resource") && access.Value != pathAttribute {
		u.attributes = append(u.attributes, string(access.Value))
		return false
	}
	_, isLiteral := findResourceLiteral(node)
	u.readsName = u.readsName || isLiteral || isVariable(node, "resource")
	return true
}

func findResourceLiteral(node ast.IsNode) (entity types.EntityUID, ok bool) {
	literal, _ := node.(ast.NodeValue)
	entity, ok = literal.Value.(types.EntityUID)
	return entity, ok && entity.Type == resourceType
}

// Fleet holds the resources of a request in groups that the policy cannot tell
// apart but by freezes, so that one evaluation serves a whole group. It is valid
// for one policy, action and set of registrations, and for reviews of that action.
type Fleet struct {
	set *Set
	// Resources is sorted. It is incomplete if Work is above the limit of NewFleet.
	Resources []string
	// Work bounds NewFleet, and finding the quota keys of each resource again.
	// Its RowCount bounds the quota, lease and freeze rows of an approval.
	Work Work
	// MaxRequirements combines the @reviewers of every policy that has a resource in its scope.
	MaxRequirements []certificate.Requirement

	isComplete   bool
	groupIndexes []uint16 // by index in Resources
	groups       []resourceGroup
	// isMerged is true, by rule number, if MaxRequirements includes the rule's requirements.
	isMerged []bool
}

type resourceGroup struct {
	first       string
	size        int
	readsFreeze bool
	// segmentCount is the sum over the resources.
	segmentCount int
}

// NewFleet groups resources for request, whose Resource it ignores. It stops once its work exceeds limit.
func (s *Set) NewFleet(request Request, resources certificate.ResourceSet, limit time.Duration) *Fleet {
	rules := slices.Clone(s.reviewForbids)
	scopeCount := s.visitActionRules(request.Action, func(found []*rule) int {
		rules = append(rules, found...)
		return len(found)
	})
	return s.groupByRules(request, rules, scopeCount, resources, limit)
}

// NewReviewerFleet is NewFleet for the review request alone. The forbids that cannot apply to its principal make no groups.
func (s *Set) NewReviewerFleet(request Request, resources certificate.ResourceSet, limit time.Duration) *Fleet {
	rules := slices.DeleteFunc(slices.Clone(s.reviewForbids), func(r *rule) bool {
		return !slices.ContainsFunc(splitByTime(request), func(next Request) bool { return r.mayApplyTo(next.Principal) })
	})
	return s.groupByRules(request, rules, TimeCount*len(s.reviewForbids), resources, limit)
}

// mayApplyTo is false if the scope of r excludes principal, or if its conditions start with `principal has` an attribute that principal lacks.
func (r *rule) mayApplyTo(principal *Principal) bool {
	if !r.principal.matchesPrincipal(principal) {
		return false
	}
	if len(r.bodies) == 0 || r.bodies[0].Condition != ast.ConditionWhen {
		return true
	}
	first := r.bodies[0].Body
	for conjunction, isConjunction := first.(ast.NodeTypeAnd); isConjunction; conjunction, isConjunction = first.(ast.NodeTypeAnd) {
		first = conjunction.Left
	}
	test, isTest := first.(ast.NodeTypeHas)
	if !isTest || !isVariable(test.Arg, principalVariable) || slices.Contains(builtInAttributes[principalVariable], test.Value) {
		return true
	}
	_, hasAttribute := principal.Attributes.Get(string(test.Value))
	return hasAttribute
}

func (s *Set) groupByRules(request Request, rules []*rule, scopeCount int, resources certificate.ResourceSet, limit time.Duration) *Fleet {
	fleet := &Fleet{set: s, Resources: make([]string, 0, resources.Len()), Work: Work{Duration: time.Duration(scopeCount) * scopeWork}}
	fleet.isMerged = make([]bool, len(s.rules))
	indexes, quotaKeys := map[string]uint16{}, map[string]bool{}
	var key []byte
	for request.Resource = range resources.All() {
		if fleet.Work.Duration > limit {
			return fleet
		}
		var readsFreeze bool
		key, readsFreeze = fleet.appendGroupKey(key[:0], rules, &request, quotaKeys)
		index, exists := indexes[string(key)]
		if !exists {
			index = uint16(len(fleet.groups))
			indexes[string(key)], fleet.groups = index, append(fleet.groups, resourceGroup{first: request.Resource, readsFreeze: readsFreeze})
		}
		fleet.groups[index].size++
		fleet.groups[index].segmentCount += countSegments(request.Resource)
		fleet.Resources, fleet.groupIndexes = append(fleet.Resources, request.Resource), append(fleet.groupIndexes, index)
		fleet.Work.Duration += resourceWork + time.Duration(len(rules))*scopeWork + time.Duration(len(key)+len(request.Resource))*byteWork
	}
	fleet.isComplete = true
	return fleet
}

func countSegments(resource string) int {
	return 1 + strings.Count(resource, string(resourceSeparator))
}

// appendGroupKey appends all that rules can learn about request.Resource, and adds to f.Work.
func (f *Fleet) appendGroupKey(key []byte, rules []*rule, request *Request, quotaKeys map[string]bool) (_ []byte, readsFreeze bool) {
	var registration *Resource
	registrationWork := time.Duration(countSegments(request.Resource)) * segmentWork
	appendAttribute := func(name string) {
		if registration == nil {
			registration, f.Work.Duration = request.findResource(), f.Work.Duration+registrationWork
		}
		key, f.Work.Duration = registration.Attributes.AppendField(key, name), f.Work.Duration+scopeWork+estimateScan(registration.Attributes)
	}
	hasOperation := false
	for _, r := range rules {
		if !r.resource.matchesResource(request.Resource) {
			continue
		}
		// A rule's number determines the layout of what follows it, so a key is unambiguous.
		if key = binary.BigEndian.AppendUint32(key, uint32(r.number)); r.resourceUsage.readsName {
			key, readsFreeze = append(append(key, byte(len(request.Resource))), request.Resource...), true
		}
		for _, test := range r.resourceUsage.nameTests {
			f.Work.Duration += nodeWork + estimateLike(int64(len(request.Resource)), test.patternSize)
			if key = append(key, 0); test.isTrueFor(request.Resource) {
				key[len(key)-1] = 1
			}
		}
		for _, name := range r.resourceUsage.attributes {
			if readsFreeze = readsFreeze || name == frozenAttribute; name != frozenAttribute {
				appendAttribute(name)
			}
		}
		f.addRequirements(r)
		if hasOperation = hasOperation || r.operation != 0; r.quota.limit == 0 {
			continue
		}
		f.Work.Duration += 2 * resourceWork
		if name, ok := strings.CutPrefix(r.quota.groupBy, "resource."); ok {
			appendAttribute(name)
			f.Work.Duration += 2 * (registrationWork + estimateScan(registration.Attributes))
		}
		if quotaKey, _ := r.quota.findKey(r.id, request); !quotaKeys[quotaKey] { // Evaluate reports an error
			quotaKeys[quotaKey] = true
			f.Work.Duration, f.Work.RowCount = f.Work.Duration+time.Duration(r.quota.limit)*quotaUseWork, f.Work.RowCount+1
		}
	}
	if hasOperation {
		f.Work.RowCount++
	}
	return key, readsFreeze
}

func (f *Fleet) addRequirements(r *rule) {
	if f.isMerged[r.number] {
		return
	}
	f.isMerged[r.number] = true
	f.MaxRequirements = mergeRequirements(f.MaxRequirements, r.requirements)
}

// EstimateWork bounds EvaluateEach(request). It returns early once the result exceeds limit.
func (f *Fleet) EstimateWork(request Request, limit time.Duration) (work time.Duration) {
	for _, group := range f.groups {
		if work > limit {
			break
		}
		request.Resource = group.first
		evaluation := ruleWork + time.Duration(2*countSegments(group.first))*segmentWork + f.set.EstimateWork(request, limit).Duration
		if work += time.Duration(group.size)*scopeWork + evaluation; group.readsFreeze {
			work += time.Duration(group.segmentCount)*segmentWork + time.Duration(min(1, group.size-1))*evaluation
		}
	}
	return work
}

// fixedFreeze lets the first resource of a group stand for one that differs in being frozen.
type fixedFreeze struct {
	Environment
	isFrozen bool
}

func (e fixedFreeze) IsFrozen(string, certificate.Timestamp) bool { return e.isFrozen }

// EvaluateEach yields each resource with the result of Evaluate for it, or of
// EvaluateReview if request is a review. Resources share results, whose
// quota keys hold for only one of them: see Quota.FindKey.
func (f *Fleet) EvaluateEach(request Request) iter.Seq2[string, *Result] {
	return func(yield func(string, *Result) bool) {
		results := make([]struct{ unfrozen, frozen *Result }, len(f.groups))
		for i, resource := range f.Resources {
			index := f.groupIndexes[i]
			result, isFrozen := &results[index].unfrozen, f.groups[index].readsFreeze && request.Environment.IsFrozen(resource, request.Time)
			if isFrozen {
				result = &results[index].frozen
			}
			if *result == nil {
				single := request
				single.Resource, single.Environment = f.groups[index].first, fixedFreeze{request.Environment, isFrozen}
				*result = new(f.set.Evaluate(single))
				if request.isReview() {
					**result = permitUnlessForbidden(**result)
				}
			}
			if !yield(resource, *result) {
				return
			}
		}
	}
}

// FindKey returns the key under which q counts request, whose resource has the result that holds q.
func (q *Quota) FindKey(request *Request) string {
	key, _ := (&quotaRule{groupBy: q.GroupBy}).findKey(q.PolicyID, request) // an error would be in that result
	return key
}

// Evaluate allows request if it is allowed for every resource, with the strictest
// periods and reviewers of any. A denial is that of the first denied resource,
// which Errors names. visit, if not nil, gets each resource until then.
func (f *Fleet) Evaluate(request Request, visit func(resource string, result *Result)) Result {
	if !f.isComplete {
		return Result{Reason: certificate.ReasonPolicyError, Errors: []string{"the resources cost too much to evaluate"}}
	}
	combined, merged := Result{IsAllowed: true, Attempts: certificate.MaxAttempts}, map[*Result]bool{}
	var requirements []certificate.Requirement
	passkeyLimit := math.MaxInt
	for resource, result := range f.EvaluateEach(request) {
		isNew := !merged[result]
		if isNew {
			merged[result] = true
			requirements = mergeRequirements(requirements, result.GetPermitRequirements())
			passkeyLimit = min(passkeyLimit, result.PasskeyLimit)
		}
		if isNew && combined.IsAllowed {
			if result.IsAllowed {
				combined.merge(result)
			} else {
				combined = *result
			}
			if !combined.IsAllowed {
				combined.Errors = append(combined.Errors, fmt.Sprintf("resource %q is denied: %s", resource, combined.Reason.Description()))
			}
		}
		if !combined.IsAllowed && (request.Approved != nil || len(f.MaxRequirements) == 0) {
			break // the other resources add no reviewers
		}
		if visit != nil && combined.IsAllowed {
			visit(resource, result)
		}
	}
	if !combined.IsAllowed {
		combined.deniedRequirements = requirements
	}
	combined.PasskeyLimit = passkeyLimit
	return combined
}

// merge adds an allowed result, without its quotas and operation.
func (r *Result) merge(other *Result) {
	r.Reason, r.Attempts = other.Reason, min(r.Attempts, other.Attempts)
	r.ValiditySeconds, r.ReviewSeconds = MinSeconds(r.ValiditySeconds, other.ValiditySeconds), MinSeconds(r.ReviewSeconds, other.ReviewSeconds)
	for _, id := range other.PolicyIDs {
		if i, exists := slices.BinarySearch(r.PolicyIDs, id); !exists {
			r.PolicyIDs = slices.Insert(r.PolicyIDs, i, id)[:min(len(r.PolicyIDs)+1, certificate.MaxPolicyIDCount)]
		}
	}
	r.Requirements = mergeRequirements(r.Requirements, other.Requirements)
	r.WaivedRequirements = mergeRequirements(r.WaivedRequirements, other.WaivedRequirements)
	if err := checkReviewerCount(r.Requirements); err != nil {
		*r = Result{Reason: certificate.ReasonPolicyError, PolicyIDs: r.PolicyIDs, Errors: []string{err.Error()}}
	}
}
