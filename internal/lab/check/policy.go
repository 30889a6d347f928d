package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cedar-policy/cedar-go"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// Oracle decides requests with plain Cedar over the genesis state: all policies,
// no index. It does not model quotas, leases, freezes, governance or the
// types of context values. Where the policy has such a rule,
// it accepts each outcome that the rule could give.
type Oracle struct {
	policies            *cedar.PolicySet
	canFreeze, canLease bool
	principals          map[string]certificate.Change
	resources           map[string]certificate.Context
}

// NewOracle returns the oracle for the council with these genesis entries and, for a successor, inheritedParts.
func NewOracle(genesisEntries [][]byte, inheritedParts ...[]byte) (*Oracle, error) {
	changes, err := listGenesisChanges(genesisEntries, inheritedParts)
	if err != nil {
		return nil, err
	}
	oracle := &Oracle{policies: cedar.NewPolicySet(), principals: map[string]certificate.Change{}, resources: map[string]certificate.Context{}}
	for _, change := range changes {
		switch change.Kind {
		case certificate.ChangePutPrincipal:
			oracle.principals[change.Name] = change
		case certificate.ChangePutResource:
			oracle.resources[change.Name] = change.Attributes
		case certificate.ChangeSetPolicy:
			if err := oracle.setPolicy(change.Policy); err != nil {
				return nil, err
			}
		}
	}
	return oracle, nil
}

// HasPrincipal reports whether the genesis registers the named principal.
func (o *Oracle) HasPrincipal(name string) bool { return o.principals[name].Name == name }

func (o *Oracle) setPolicy(text string) error {
	list, err := cedar.NewPolicyListFromBytes("genesis", []byte(text))
	if err != nil {
		return err
	}
	o.policies = cedar.NewPolicySet()
	for number, policy := range list {
		annotations := policy.Annotations()
		id, hasID := annotations["id"]
		if !hasID {
			id = cedar.String(fmt.Sprintf("policy%d", number))
		}
		// The lab never asks for break-glass.
		if _, isBreakGlass := annotations["break_glass"]; !isBreakGlass {
			o.policies.Add(cedar.PolicyID(id), policy)
		}
		o.canFreeze = o.canFreeze || annotations["freeze"] != ""
		o.canLease = o.canLease || annotations["lease"] != ""
	}
	return nil
}

// CheckOutcomes compares the certified outcome of every action, with its policy IDs, to the oracle's.
func (o *Oracle) CheckOutcomes(records []*record.Record, report *Report) {
	var group sync.WaitGroup
	for chunk := range slices.Chunk(records, 1+len(records)/runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for _, current := range chunk {
				if !current.IsCertified() || current.Class == record.Review {
					continue
				}
				if err := o.checkOutcome(current, false); err != nil && (!o.canFreeze || o.checkOutcome(current, true) != nil) {
					report.Addf(Policy, "%s at index %d: %v", current.Key(), current.Index, err)
				}
			}
		})
	}
	group.Wait()
}

// decideAction returns the outcome before any review, and the policies that determine it.
// The first denied resource of a fleet decides for all.
func (o *Oracle) decideAction(actual *record.Record, isFrozen bool) (outcome record.Outcome, ids []string, annotations cedar.Annotations) {
	annotations = cedar.Annotations{}
	for resource := range (&certificate.Request{Resource: actual.Resource, Resources: actual.Resources}).AllResources() {
		request, entities := o.buildRequest(actual, resource, isFrozen)
		decision, diagnostic := cedar.Authorize(o.policies, entities, request)
		var errorIDs, reasonIDs []string
		for _, failure := range diagnostic.Errors {
			errorIDs = append(errorIDs, string(failure.PolicyID))
		}
		for _, reason := range diagnostic.Reasons {
			reasonIDs = append(reasonIDs, string(reason.PolicyID))
			maps.Copy(annotations, o.policies.Get(reason.PolicyID).Annotations())
		}
		switch {
		case len(errorIDs) > 0: // any error denies
			return record.Denied, errorIDs, nil
		case decision != cedar.Allow:
			return record.Denied, reasonIDs, nil
		}
		ids = append(ids, reasonIDs...)
	}
	if annotations["reviewers"] != "" {
		return record.Pending, ids, annotations
	}
	return record.Approved, ids, annotations
}

func (o *Oracle) checkOutcome(actual *record.Record, isFrozen bool) error {
	if o.canTypeErrorDeny(actual, isFrozen) {
		return nil
	}
	outcome, ids, annotations := o.decideAction(actual, isFrozen)
	if outcome != record.Denied && actual.Outcome == record.Denied && o.canStateDeny(actual, annotations) {
		return nil
	}
	// The lab's reviewers only approve.
	if outcome == record.Pending && actual.Class.IsFollowUp() && actual.Reason == certificate.ReasonReviewed.String() {
		outcome = record.Approved
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	ids = ids[:min(len(ids), certificate.MaxPolicyIDCount)]
	if actual.Outcome != outcome || !slices.Equal(actual.Policies, ids) {
		return fmt.Errorf("the council says %s by %q, but Cedar says %s by %q", actual.Outcome, actual.Policies, outcome, ids)
	}
	return nil
}

// canTypeErrorDeny reports whether actual is a policy error and, for one of its resources, each policy
// that it names fails in Cedar, compares a context value with another type or reads a key in another case. Not all fail in Cedar alone.
func (o *Oracle) canTypeErrorDeny(actual *record.Record, isFrozen bool) bool {
	if actual.Outcome != record.Denied || actual.Reason != certificate.ReasonPolicyError.String() {
		return false
	}
	for resource := range (&certificate.Request{Resource: actual.Resource, Resources: actual.Resources}).AllResources() {
		request, entities := o.buildRequest(actual, resource, isFrozen)
		otherIDs := slices.DeleteFunc(slices.Clone(actual.Policies), func(id string) bool {
			policy := o.policies.Get(cedar.PolicyID(id))
			return policy != nil && (hasTypeMismatch(policy, request, entities) || hasKeyInOtherCase(policy, request.Context))
		})
		hasMismatch := len(otherIDs) < len(actual.Policies)
		_, diagnostic := cedar.Authorize(o.policies, entities, request)
		for _, failure := range diagnostic.Errors {
			otherIDs = slices.DeleteFunc(otherIDs, func(id string) bool { return id == string(failure.PolicyID) })
		}
		if hasMismatch && len(otherIDs) == 0 {
			return true
		}
	}
	return false
}

// canStateDeny reports whether the council's state can deny, for the reason of actual, a
// request that permits with these annotations allow.
func (o *Oracle) canStateDeny(actual *record.Record, annotations cedar.Annotations) bool {
	switch actual.Reason {
	case certificate.ReasonQuotaExhausted.String():
		return annotations["quota"] != ""
	case certificate.ReasonCapacityExceeded.String():
		return annotations["reviewers"] != "" || !actual.Resources.IsZero()
	}
	// A lease also blocks requests whose own permits do not mention it.
	return o.canLease && actual.Reason == certificate.ReasonLeaseHeld.String()
}

func (o *Oracle) buildRequest(actual *record.Record, resource string, isFrozen bool) (cedar.Request, cedar.EntityMap) {
	principal, resourceAttributes := o.principals[actual.Principal], certificate.Context{}
	for _, name := range slices.Backward(listLineage(resource, "/")) {
		if attributes, isRegistered := o.resources[name]; isRegistered {
			resourceAttributes = attributes
		}
	}
	entities := cedar.EntityMap{}
	addEntity := func(entityType cedar.EntityType, name string, parents []cedar.EntityUID, registered certificate.Context, builtIn cedar.RecordMap) cedar.EntityUID {
		attributes := convertRecord(registered.Map())
		maps.Copy(attributes, builtIn)
		uid := cedar.NewEntityUID(entityType, cedar.String(name))
		entities[uid] = cedar.Entity{UID: uid, Parents: cedar.NewEntityUIDSet(parents...), Attributes: cedar.NewRecord(attributes)}
		return uid
	}
	addEntity("Request", "current", nil, certificate.Context{}, cedar.RecordMap{
		"time": cedar.NewDatetime(actual.Time.Time()), "break_glass": cedar.False, "resource_count": cedar.Long(max(1, actual.Resources.Len())),
		"key_class": cedar.String("file"), "key_attested": cedar.False, "user_verified": cedar.False, // as all of the lab's keys are
	})
	return cedar.Request{
		Principal: addEntity("Principal", actual.Principal, listUIDs("Role", principal.Roles), principal.Attributes,
			cedar.RecordMap{"name": cedar.String(actual.Principal)}),
		Action: addEntity("Action", actual.Action, listUIDs("Action", listLineage(actual.Action, ".")[1:]), certificate.Context{}, nil),
		Resource: addEntity("Resource", resource, listUIDs("Resource", listLineage(resource, "/")[1:]), resourceAttributes,
			cedar.RecordMap{"path": cedar.String(resource), "frozen": cedar.Boolean(isFrozen)}),
		Context: cedar.NewRecord(convertRecord(actual.Context.Map())),
	}, entities
}

// listLineage returns name and then its ancestors: "a/b/c", "a/b", "a".
func listLineage(name, separator string) []string {
	lineage := []string{name}
	for end := strings.LastIndex(name, separator); end > 0; end = strings.LastIndex(name[:end], separator) {
		lineage = append(lineage, name[:end])
	}
	return lineage
}

func listUIDs(entityType cedar.EntityType, names []string) []cedar.EntityUID {
	uids := make([]cedar.EntityUID, len(names))
	for i, name := range names {
		uids[i] = cedar.NewEntityUID(entityType, cedar.String(name))
	}
	return uids
}

func convertRecord(fields map[string]any) cedar.RecordMap {
	converted := make(cedar.RecordMap, len(fields))
	for name, value := range fields {
		converted[cedar.String(name)] = convertValue(value)
	}
	return converted
}

func convertValue(value any) cedar.Value {
	switch value := value.(type) {
	case bool:
		return cedar.Boolean(value)
	case int64:
		return cedar.Long(value)
	case map[string]any:
		return cedar.NewRecord(convertRecord(value))
	case []any:
		var items []cedar.Value
		for _, item := range value {
			items = append(items, convertValue(item))
		}
		return cedar.NewSet(items...)
	}
	return cedar.String(fmt.Sprint(value))
}
