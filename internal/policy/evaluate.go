package policy

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

// Quota limits the approvals counted under Key to Limit in any period of Seconds.
type Quota struct {
	PolicyID, Key string
	Limit         int
	Seconds       uint32
	// GroupBy is the text after "by" in the annotation, or "".
	GroupBy string
}

// Result is the outcome of an evaluation. Where several permits are satisfied,
// it holds the strictest combination of their obligations.
type Result struct {
	IsAllowed bool
	Reason    certificate.Reason
	// PolicyIDs are sorted: the policies that failed, or else the satisfied
	// forbids, or else the satisfied permits.
	PolicyIDs []string
	// Errors explain ReasonPolicyError. The text is not deterministic.
	Errors []string

	ValiditySeconds, ReviewSeconds uint32
	Requirements                   []certificate.Requirement
	Quotas                         []Quota
	Operation                      Operation
	// PasskeyLimit is the number of signatures, of the request and its approvals, that one portal
	// may supply. It is 0 unless every satisfied permit has @passkeys. A forbid does not change it.
	PasskeyLimit int
	// Attempts is the number of redemptions of each resource, or 0 for one.
	Attempts uint8
	// WaivedRequirements are the Requirements that break-glass has removed.
	WaivedRequirements []certificate.Requirement

	// deniedRequirements combines the reviewers of the satisfied permits, unless IsAllowed.
	deniedRequirements []certificate.Requirement
}

// GetPermitRequirements returns the reviewers that the satisfied permits ask for, also if a forbid or an error denies the request.
func (r *Result) GetPermitRequirements() []certificate.Requirement {
	if r.IsAllowed {
		return r.Requirements
	}
	return r.deniedRequirements
}

func mergeRequirements(merged, added []certificate.Requirement) []certificate.Requirement {
	for _, requirement := range added {
		merged = mergeRequirement(merged, requirement)
	}
	return merged
}

// evaluation is the reusable working memory of one call to Evaluate.
type evaluation struct {
	entities
	typeChecks
	scalarInputs
	candidates []*rule // the rules whose scope matches
	// trueConditions is for decideByPredicates.
	trueConditions []cedar.DiagnosticReason
	context        types.RecordMap
	// contextShapes is for EstimateWork.
	contextShapes map[types.String]shape
	// allConditions is bound once, because a method value allocates.
	allConditions iter.Seq2[cedar.PolicyID, *cedar.Policy]
}

var evaluationPool = sync.Pool{New: func() any {
	e := &evaluation{context: types.RecordMap{}, contextShapes: map[types.String]shape{}}
	e.allConditions = e.yieldConditions
	return e
}}

func startEvaluation(request Request) *evaluation {
	e, _ := evaluationPool.Get().(*evaluation)
	e.request = request
	return e
}

func (e *evaluation) release() {
	e.scalarInputs.reset()
	clear(e.context)
	clear(e.contextShapes)
	e.entities, e.typeChecks, e.candidates = entities{}, typeChecks{}, e.candidates[:0]
	evaluationPool.Put(e)
}

// Evaluate decides request.
func (s *Set) Evaluate(request Request) Result {
	if request.LaterPrincipal != nil {
		return s.evaluateForBothPrincipals(request)
	}
	if request.hasUncertainRoles() {
		return s.evaluateForRolesAtEachTime(request)
	}
	e := startEvaluation(request)
	defer e.release()
	s.findCandidates(e)
	return s.evaluateCandidates(e)
}

// EvaluateForAnyTime is Evaluate, unless a policy whose scope matches request may read the
// request's time. Apart from freezes, the result then holds for every request.Time.
func (s *Set) EvaluateForAnyTime(request Request) (result Result, ok bool) {
	if request.LaterPrincipal != nil || request.hasUncertainRoles() {
		return result, false
	}
	e := startEvaluation(request)
	defer e.release()
	s.findCandidates(e)
	if e.readsTime() {
		return result, false
	}
	return s.evaluateCandidates(e), true
}

func (s *Set) evaluateCandidates(e *evaluation) (result Result) {
	if (e.request.TimeLag != 0 || e.request.TimeLead != 0) && e.readsTime() {
		result = s.computeResultAtAllTimes(e)
	} else {
		result = s.computeResult(e)
	}
	slices.Sort(result.PolicyIDs)
	result.PolicyIDs = result.PolicyIDs[:min(len(result.PolicyIDs), certificate.MaxPolicyIDCount)]
	return result
}

// MayRequire reports whether a policy whose scope matches request has a
// requirement that satisfies isMatch. It evaluates no condition.
func (s *Set) MayRequire(request Request, isMatch func(certificate.Requirement) bool) bool {
	e := startEvaluation(request)
	defer e.release()
	s.findCandidates(e)
	return slices.ContainsFunc(e.candidates, func(r *rule) bool { return slices.ContainsFunc(r.requirements, isMatch) })
}

// MayRequireForAction is MayRequire for any principal and resource.
func (s *Set) MayRequireForAction(action string, isMatch func(certificate.Requirement) bool) (isPossible bool) {
	s.visitActionRules(action, func(rules []*rule) int {
		isPossible = isPossible || slices.ContainsFunc(rules, func(r *rule) bool { return slices.ContainsFunc(r.requirements, isMatch) })
		return 0
	})
	return isPossible
}

// MayMeetRequirements reports whether request could be allowed with only requirements that satisfy isMet: those of
// every permit without conditions, and of at least one permit. It evaluates no condition, and work excludes isMet.
func (s *Set) MayMeetRequirements(request Request, isMet func(certificate.Requirement) bool) (isPossible bool, work time.Duration) {
	e := startEvaluation(request)
	defer e.release()
	scopeCount := s.findCandidates(e)
	work = time.Duration(scopeCount)*scopeWork + time.Duration(len(e.candidates))*ruleWork
	for _, r := range e.candidates {
		switch {
		case r.isForbid:
		case request.BreakGlass || !slices.ContainsFunc(r.requirements, func(requirement certificate.Requirement) bool { return !isMet(requirement) }):
			isPossible = true
		case r.conditions == nil:
			return false, work
		}
	}
	return isPossible, work
}

// FindPossibleObligations combines the reviewers of the policies
// whose scope matches request. It evaluates no condition.
func (s *Set) FindPossibleObligations(request Request) (requirements []certificate.Requirement) {
	e := startEvaluation(request)
	defer e.release()
	s.findCandidates(e)
	for _, r := range e.candidates {
		requirements = mergeRequirements(requirements, r.requirements)
	}
	return requirements
}

// findCandidates sets e.candidates, hides a requester whom no policy may read, and returns the number of scopes that it has examined.
func (s *Set) findCandidates(e *evaluation) (scopeCount int) {
	if e.request.isReview() {
		return e.addCandidates(s.reviewForbids)
	}
	if !s.hasRequesterInUse {
		e.request.Requester = nil
	}
	scopeCount = s.visitActionRules(e.request.Action, e.addCandidates)
	slices.SortFunc(e.candidates, func(a, b *rule) int { return a.number - b.number })
	e.candidates = slices.Compact(e.candidates)
	return scopeCount
}

// visitActionRules passes the lists of the rules for action, and returns the sum of the results and of its groups.
func (s *Set) visitActionRules(action string, visit func([]*rule) int) (scopeCount int) {
	scopeCount = visit(s.anyAction) + visit(s.byAction[action])
	for group := range iterateLineage(action, actionSeparator) {
		scopeCount += 1 + visit(s.byGroup[group])
	}
	return scopeCount
}

func (e *evaluation) addCandidates(rules []*rule) (scopeCount int) {
	for _, r := range rules {
		if r.resource.matchesResource(e.request.Resource) && r.principal.matchesPrincipal(e.request.Principal) &&
			(!r.isBreakGlass || e.request.BreakGlass) {
			e.candidates = append(e.candidates, r)
		}
	}
	return len(rules)
}

// All implements cedar.PolicyIterator.
func (e *evaluation) All() iter.Seq2[cedar.PolicyID, *cedar.Policy] { return e.allConditions }

func (e *evaluation) yieldConditions(yield func(cedar.PolicyID, *cedar.Policy) bool) {
	for _, r := range e.candidates {
		if r.conditions != nil && !yield(r.cedarID, r.conditions) {
			return
		}
	}
}

// evaluateConditions returns the true conditions as Reasons, in the order of e.candidates.
func (e *evaluation) evaluateConditions() cedar.Diagnostic {
	hasConditions := false
	for _, r := range e.candidates {
		hasConditions = hasConditions || r.conditions != nil
		e.wholeContext, e.hierarchy = e.wholeContext || r.wholeContext, e.hierarchy || r.hierarchy
		e.principalName, e.resourcePath = e.principalName || r.principalName, e.resourcePath || r.resourcePath
		e.readsKey = e.readsKey || r.readsKey
		for _, name := range r.contextFields {
			if _, ok := e.context[types.String(name)]; ok {
				continue
			}
			if value, ok := e.request.Context.Get(name); ok {
				e.context[types.String(name)] = convertValue(value)
			}
		}
	}
	if !hasConditions {
		return cedar.Diagnostic{}
	}
	request := cedar.Request{
		Principal: newUID(principalType, e.request.Principal.Name),
		Action:    newUID(actionType, e.request.Action),
		Resource:  newUID(resourceType, e.request.Resource),
	}
	if e.wholeContext {
		request.Context = types.NewRecord(convertContext(e.request.Context))
	} else if len(e.context) > 0 {
		request.Context = types.NewRecord(e.context)
	}
	e.contextRecord = request.Context
	_, diagnostic := cedar.Authorize(e, e, request)
	return diagnostic
}

func (s *Set) computeResult(e *evaluation) (result Result) {
	e.hasResourceCount, e.inheritsBreakGlass = s.hasResourceCount, s.inheritsBreakGlass
	e.guards, e.hasKeyAttributes = s.typeGuards, s.rulesVersion >= certificate.Rules5
	e.checksStringCase = s.rulesVersion >= certificate.Rules6
	diagnostic, isDecided := e.decideByPredicates()
	if !isDecided {
		diagnostic = e.evaluateConditions()
	}
	for _, failure := range diagnostic.Errors {
		result.addError(string(failure.PolicyID), e.explainError(failure.Message))
	}
	e.checkKeyCase(&result)
	permits, trueConditions, hasBreakGlass := e.candidates[:0], diagnostic.Reasons, false
	for _, r := range e.candidates {
		if r.conditions != nil {
			if len(trueConditions) == 0 || trueConditions[0].PolicyID != r.cedarID {
				continue
			}
			trueConditions = trueConditions[1:]
		}
		if !r.isForbid {
			permits, hasBreakGlass = append(permits, r), hasBreakGlass || r.isBreakGlass
		} else if len(result.Errors) == 0 {
			result.PolicyIDs = append(result.PolicyIDs, r.id)
		}
	}
	switch {
	case len(result.Errors) > 0:
	case len(result.PolicyIDs) > 0:
		result.Reason = certificate.ReasonForbidden
	case e.request.BreakGlass && !hasBreakGlass:
		result.Reason = certificate.ReasonBreakGlassNotGranted
	case len(permits) == 0:
		result.Reason = certificate.ReasonNoPermit
	default:
		if result = combinePermits(permits, &e.request); result.IsAllowed {
			return result
		}
	}
	for _, permit := range permits {
		result.deniedRequirements = mergeRequirements(result.deniedRequirements, permit.requirements)
	}
	result.PasskeyLimit = findPasskeyLimit(permits)
	return result
}

func (r *Result) addError(policyID, message string) {
	r.Reason = certificate.ReasonPolicyError
	r.PolicyIDs = append(r.PolicyIDs, policyID)
	r.Errors = append(r.Errors, fmt.Sprintf("policy %q: %s", policyID, message))
}

func combinePermits(permits []*rule, request *Request) Result {
	result := Result{IsAllowed: true, Reason: certificate.ReasonPermitted, PolicyIDs: make([]string, 0, len(permits)), PasskeyLimit: findPasskeyLimit(permits)}
	if request.Key.Class == certificate.KeyClassPasskey && result.PasskeyLimit == 0 {
		return denyPasskey(permits)
	}
	if request.Delay != 0 {
		if denial, isDenied := checkDelay(permits, request.Delay); isDenied {
			return denial
		}
	}
	for _, permit := range permits {
		if err := result.addPermit(permit, request); err != nil {
			var failure Result
			failure.addError(permit.id, err.Error())
			return failure
		}
	}
	result.Attempts = findAttempts(permits)
	result.ValiditySeconds = cmp.Or(result.ValiditySeconds, uint32(DefaultValidity/time.Second))
	result.ReviewSeconds = cmp.Or(result.ReviewSeconds, uint32(DefaultReviewPeriod/time.Second))
	if request.BreakGlass {
		result.Reason, result.WaivedRequirements, result.Requirements = certificate.ReasonBreakGlass, result.Requirements, nil
	}
	return result
}

func (r *Result) addPermit(permit *rule, request *Request) error {
	// An approval has one effect for each quota, and one for a lease or a freeze.
	const maxQuotaCount = certificate.MaxEffectCount - 1
	r.PolicyIDs = append(r.PolicyIDs, permit.id)
	if request.Approved != nil {
		return nil // obligations apply to approvals, not to their use
	}
	r.ValiditySeconds = MinSeconds(r.ValiditySeconds, permit.validitySeconds)
	r.ReviewSeconds = MinSeconds(r.ReviewSeconds, permit.reviewSeconds)
	r.Operation |= permit.operation
	r.Requirements = mergeRequirements(r.Requirements, permit.requirements)
	if quota := &permit.quota; quota.limit > 0 {
		key, err := quota.findKey(permit.id, request)
		if err != nil {
			return err
		}
		r.Quotas = append(r.Quotas, Quota{PolicyID: permit.id, Key: key, Limit: quota.limit, Seconds: quota.seconds, GroupBy: quota.groupBy})
	}
	if len(r.Quotas) > maxQuotaCount {
		return fmt.Errorf("%d quotas apply to one request, the limit is %d", len(r.Quotas), maxQuotaCount)
	}
	if r.Operation&(r.Operation-1) != 0 {
		return fmt.Errorf("the satisfied permits %v ask for more than one lease or freeze operation", r.PolicyIDs)
	}
	return checkReviewerCount(r.Requirements)
}

// MinSeconds returns the shorter of two periods, of which 0 means not set.
func MinSeconds(a, b uint32) uint32 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
