package policy

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const caseFileVersion = 1

// CaseFile holds example requests with their expected outcomes, and the
// principals and resources that they use.
type CaseFile struct {
	Version    int                            `json:"version"`
	Principals map[string]CasePrincipal       `json:"principals"`
	Resources  map[string]certificate.Context `json:"resources"`
	Cases      []Case                         `json:"cases"`
}

// CasePrincipal describes a principal of a case file.
type CasePrincipal struct {
	Roles      []string            `json:"roles"`
	Attributes certificate.Context `json:"attributes"`
}

// Case is one example request. It is evaluated with no quota used and no lease held.
type Case struct {
	Name       string              `json:"name"`
	Principal  string              `json:"principal"`
	Action     string              `json:"action"`
	Resource   string              `json:"resource"`
	Context    certificate.Context `json:"context"`
	BreakGlass bool                `json:"break_glass"`
	Frozen     bool                `json:"frozen"`
	SigningKey
	// ResourceCount makes Resource one of a fleet of that size.
	ResourceCount int `json:"resource_count"`
	// Time defaults to the current time.
	Time time.Time `json:"time"`
	// ApprovedAction and Requester describe the approval, for ActionRedeem and ActionRevoke.
	// For ActionReview, they and Justification describe the pending request.
	ApprovedAction string `json:"approved_action"`
	Requester      string `json:"requester"`
	Justification  string `json:"justification"`

	// Outcome is "approved", "denied" or "pending". Reason is checked if it is set.
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`
}

// CaseResult is the actual outcome of a Case.
type CaseResult struct {
	Name      string              `json:"name"`
	Outcome   certificate.Outcome `json:"outcome"`
	Reason    certificate.Reason  `json:"reason"`
	PolicyIDs []string            `json:"policy_ids,omitempty"`
	Errors    []string            `json:"errors,omitempty"`
	// Failure says how the result differs from the expected one, or is empty.
	Failure string `json:"failure,omitempty"`
}

// ParseCases parses and validates a JSON case file.
func ParseCases(data []byte) (*CaseFile, error) {
	var file CaseFile
	if err := codec.ParseVersionedJSON(data, caseFileVersion, &file); err != nil {
		return nil, err
	}
	if len(file.Cases) == 0 {
		return nil, errors.New(`"cases" is empty`)
	}
	for i, example := range file.Cases {
		if err := file.validateCase(&example); err != nil {
			return nil, fmt.Errorf("case %d (%q): %w", i+1, example.Name, err)
		}
	}
	return &file, nil
}

func (f *CaseFile) validateCase(example *Case) error {
	if _, ok := f.Principals[example.Principal]; !ok {
		return fmt.Errorf(`principal %q is not in "principals"`, example.Principal)
	}
	if _, ok := f.Principals[example.Requester]; !ok && example.Action == ActionReview {
		return fmt.Errorf(`requester %q is not in "principals"`, example.Requester)
	}
	if example.BreakGlass && example.Action == ActionReview {
		return errors.New(`"break_glass" is true, but a break-glass request is never reviewed`)
	}
	if example.Action == "" || example.Resource == "" {
		return errors.New(`"action" and "resource" are required`)
	}
	if example.ResourceCount < 0 || example.ResourceCount > certificate.MaxFleetSize {
		return fmt.Errorf(`"resource_count" is %d, expected 1 to %d`, example.ResourceCount, certificate.MaxFleetSize)
	}
	if outcomes := []string{"approved", "denied", "pending"}; !slices.Contains(outcomes, example.Outcome) {
		return fmt.Errorf("outcome %q is not one of %q", example.Outcome, outcomes)
	}
	return nil
}

// RunCases evaluates every case of file.
func (s *Set) RunCases(file *CaseFile) []CaseResult {
	results := make([]CaseResult, len(file.Cases))
	for i := range file.Cases {
		results[i] = s.runCase(file, &file.Cases[i])
	}
	return results
}

func (s *Set) runCase(file *CaseFile, example *Case) CaseResult {
	principal := file.Principals[example.Principal]
	request := Request{
		Principal: &Principal{Name: example.Principal, Roles: principal.Roles, Attributes: principal.Attributes},
		Action:    example.Action, Resource: example.Resource, Context: example.Context, BreakGlass: example.BreakGlass, FleetSize: example.ResourceCount,
		Time: certificate.TimestampOf(example.Time), Environment: caseEnvironment{file.Resources, example.Frozen}, Key: example.SigningKey,
	}
	if example.Time.IsZero() {
		request.Time = certificate.TimestampOf(time.Now())
	}
	if example.Action == ActionRedeem || example.Action == ActionRevoke || example.Action == ActionReview {
		request.Approved = &certificate.Request{Action: example.ApprovedAction, Principal: example.Requester, Justification: example.Justification, BreakGlass: example.BreakGlass}
		request.BreakGlass = false // the use of an approval needs no @break_glass permit
		requester := file.Principals[example.Requester]
		request.Requester = &Principal{Name: example.Requester, Roles: requester.Roles, Attributes: requester.Attributes}
	}
	evaluated := s.evaluateCase(request)
	result := CaseResult{Name: example.Name, Outcome: certificate.OutcomeDenied, Reason: evaluated.Reason, PolicyIDs: evaluated.PolicyIDs, Errors: evaluated.Errors}
	if len(evaluated.Requirements) > 0 {
		result.Outcome, result.Reason = certificate.OutcomePending, certificate.ReasonReviewRequired
	} else if evaluated.IsAllowed {
		result.Outcome = certificate.OutcomeApproved
	}
	if result.Outcome.String() != example.Outcome {
		result.Failure = fmt.Sprintf("%s (%s), expected %s", result.Outcome, result.Reason, example.Outcome)
	} else if example.Reason != "" && result.Reason.String() != example.Reason {
		result.Failure = fmt.Sprintf("%s with the reason %s, expected %s", result.Outcome, result.Reason, example.Reason)
	}
	return result
}

// evaluateCase adds to the policy's result those rules of the council that depend on no state.
func (s *Set) evaluateCase(request Request) Result {
	isRequester := request.Approved != nil && request.Approved.Principal == request.Principal.Name
	switch {
	case isRequester && request.Action == ActionRevoke:
		return Result{IsAllowed: true, Reason: certificate.ReasonPermitted}
	case isRequester && request.Action == ActionReview:
		return Result{Reason: certificate.ReasonSelfReview}
	case request.Action == ActionReview:
		return s.EvaluateReview(request)
	}
	result := s.Evaluate(request)
	for _, quota := range result.Quotas {
		// The other suffixes depend on the names of the fleet's other resources.
		countsWholeFleet := quota.GroupBy == "" || quota.GroupBy == "principal"
		if countsWholeFleet && request.FleetSize > quota.Limit && len(result.Requirements) == 0 {
			return Result{Reason: certificate.ReasonQuotaExhausted, PolicyIDs: []string{quota.PolicyID}}
		}
	}
	return result
}

type caseEnvironment struct {
	resources map[string]certificate.Context
	isFrozen  bool
}

func (e caseEnvironment) FindResource(name string) (*Resource, bool) {
	attributes, ok := e.resources[name]
	return &Resource{Name: name, Attributes: attributes}, ok
}

func (e caseEnvironment) IsFrozen(string, certificate.Timestamp) bool { return e.isFrozen }
