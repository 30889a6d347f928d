package policy

import (
	"slices"
	"time"

	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	principalType types.EntityType = "Principal"
	roleType      types.EntityType = "Role"
	actionType    types.EntityType = "Action"
	resourceType  types.EntityType = "Resource"
	requestType   types.EntityType = "Request"

	actionSeparator   = '.'
	resourceSeparator = '/'

	// The council sets these attributes, and overrides registered ones.
	nameAttribute   = "name"
	pathAttribute   = "path"
	frozenAttribute = "frozen"

	timeAttribute           = "time"
	breakGlassAttribute     = "break_glass"
	resourceCountAttribute  = "resource_count"
	requesterAttribute      = "requester"
	approvedActionAttribute = "approved_action"
)

// currentUID is the entity that describes the request.
var currentUID = newUID(requestType, "current")

// The actions under which the policy decides redemptions and revocations.
const (
	ActionRedeem = "approval.redeem"
	ActionRevoke = "approval.revoke"

	// approvalGroup contains those and ActionReview.
	approvalGroup = "approval"
)

// Principal is a principal as policies see it. It must not change once used.
type Principal struct {
	Name       string
	Roles      []string
	Attributes certificate.Context
	// AtEachTime is nil unless the principal's roles differ between the candidates for the true time. It then has
	// the principal at each of the TimeCount candidates, and Roles only what they have in common.
	AtEachTime []*Principal

	attributes sharedAttributes
}

// HasRole reports whether p has role.
func (p *Principal) HasRole(role string) bool { return slices.Contains(p.Roles, role) }

// Resource is a registered resource. It must not change once used.
type Resource struct {
	Name       string
	Attributes certificate.Context

	attributes sharedAttributes
}

var unregisteredResource Resource

// Environment is the council state that policies can read.
type Environment interface {
	// FindResource returns the resource registered under exactly this name.
	FindResource(name string) (*Resource, bool)
	// IsFrozen reports whether the resource or an ancestor is frozen at the time now.
	IsFrozen(resource string, now certificate.Timestamp) bool
}

// Request is the input of an evaluation.
type Request struct {
	Principal        *Principal
	Action, Resource string
	Context          certificate.Context
	Time             certificate.Timestamp
	// TimeLag is how far Time may be behind the true time, and TimeLead how far ahead. A request
	// whose policies read the time is evaluated once more for each that is not 0.
	TimeLag, TimeLead time.Duration
	BreakGlass        bool
	// Delay is 0 unless the request asks for a later use window, whose start is then Time.
	Delay time.Duration
	// LaterPrincipal is nil unless Principal has other roles at the start of that window. The request is then evaluated for both.
	LaterPrincipal *Principal
	// Key describes the signature of Principal.
	Key SigningKey
	// FleetSize is the number of resources of a fleet request, or of the one
	// that is reviewed, redeemed or revoked. It is 0 for any other request.
	FleetSize int
	// Approved is the approved request, for ActionRedeem and ActionRevoke, or the pending one.
	Approved *certificate.Request
	// Requester is the principal of Approved. EvaluateReview needs it.
	Requester *Principal
	// Environment may be nil: then no resource is registered or frozen.
	Environment Environment
}

func (r *Request) isReview() bool { return r.Requester != nil && r.Action == ActionReview }

func (r *Request) countResources() int64 { return int64(max(1, r.FleetSize)) }

// findResource returns the nearest registration in the resource's lineage.
func (r *Request) findResource() *Resource {
	if r.Environment != nil {
		for name := range ResourceLineage(r.Resource) {
			if resource, ok := r.Environment.FindResource(name); ok {
				return resource
			}
		}
	}
	return &unregisteredResource
}

// entities builds a request's Cedar entities when a condition first reads them.
type entities struct {
	request Request
	usage
	hasResourceCount, inheritsBreakGlass, hasKeyAttributes bool
	principal, requester, resource, current                types.Entity
}

// Get implements types.EntityGetter.
func (e *entities) Get(uid types.EntityUID) (types.Entity, bool) {
	request := &e.request
	switch uid {
	case newUID(principalType, request.Principal.Name):
		if e.principal.UID.IsZero() {
			e.principal = e.buildPrincipal(uid, request.Principal)
		}
		return e.principal, true
	case newUID(resourceType, request.Resource):
		if e.resource.UID.IsZero() {
			e.resource = e.buildResource(uid)
		}
		return e.resource, true
	case newUID(actionType, request.Action):
		return types.Entity{UID: uid, Parents: listAncestors(uid, actionSeparator)}, true
	case currentUID:
		if e.current.UID.IsZero() {
			e.current = e.buildCurrent(uid)
		}
		return e.current, true
	}
	if request.Requester == nil || uid != newUID(principalType, request.Requester.Name) {
		return types.Entity{}, false
	}
	if e.requester.UID.IsZero() {
		e.requester = e.buildPrincipal(uid, request.Requester)
	}
	return e.requester, true
}

func (e *entities) buildPrincipal(uid types.EntityUID, principal *Principal) types.Entity {
	entity := types.Entity{UID: uid}
	if e.hierarchy {
		roles := make([]types.EntityUID, len(principal.Roles))
		for i, role := range principal.Roles {
			roles[i] = newUID(roleType, role)
		}
		entity.Parents = types.NewEntityUIDSet(roles...)
	}
	if !e.principalName {
		entity.Attributes = principal.getAttributes().record
		return entity
	}
	attributes := principal.getAttributes().copyFields()
	attributes[nameAttribute] = types.String(principal.Name)
	entity.Attributes = types.NewRecord(attributes)
	return entity
}

func (e *entities) buildResource(uid types.EntityUID) types.Entity {
	request, entity := &e.request, types.Entity{UID: uid}
	if e.hierarchy {
		entity.Parents = listAncestors(uid, resourceSeparator)
	}
	resource := request.findResource()
	isFrozen := e.isResourceFrozen()
	if !isFrozen && !e.resourcePath {
		entity.Attributes = resource.getAttributes().record
		return entity
	}
	attributes := resource.getAttributes().copyFields()
	attributes[frozenAttribute], attributes[pathAttribute] = types.Boolean(isFrozen), types.String(request.Resource)
	entity.Attributes = types.NewRecord(attributes)
	return entity
}

func (e *entities) isResourceFrozen() bool {
	request := &e.request
	return request.Environment != nil && request.Environment.IsFrozen(request.Resource, request.Time)
}

// isBreakGlass returns the request's break_glass attribute.
func (e *entities) isBreakGlass() bool {
	if approved := e.request.Approved; approved != nil && e.inheritsBreakGlass {
		return approved.BreakGlass
	}
	return e.request.BreakGlass
}

func (e *entities) buildCurrent(uid types.EntityUID) types.Entity {
	attributes := types.RecordMap{
		timeAttribute:       types.NewDatetime(e.request.Time.Time()),
		breakGlassAttribute: types.Boolean(e.isBreakGlass()),
	}
	if e.hasResourceCount {
		attributes[resourceCountAttribute] = types.Long(e.request.countResources())
	}
	if e.hasKeyAttributes && e.readsKey {
		e.request.Key.addAttributes(attributes)
	}
	if approved := e.request.Approved; approved != nil {
		attributes[approvedActionAttribute] = types.String(approved.Action)
		attributes[requesterAttribute] = newUID(principalType, approved.Principal)
	}
	if e.request.isReview() {
		attributes["justification"] = types.String(e.request.Approved.Justification)
	}
	return types.Entity{UID: uid, Attributes: types.NewRecord(attributes)}
}

func newUID(entityType types.EntityType, id string) types.EntityUID {
	return types.NewEntityUID(entityType, types.String(id))
}

func listAncestors(uid types.EntityUID, separator byte) types.EntityUIDSet {
	var lineage []types.EntityUID
	for name := range iterateLineage(string(uid.ID), separator) {
		lineage = append(lineage, newUID(uid.Type, name))
	}
	return types.NewEntityUIDSet(lineage[1:]...)
}

func convertContext(context certificate.Context) types.RecordMap {
	record := types.RecordMap{}
	for name, value := range context.All() {
		record[types.String(name)] = convertValue(value)
	}
	return record
}

func convertValue(value any) types.Value {
	switch value := value.(type) {
	case bool:
		return types.Boolean(value)
	case int64:
		return types.Long(value)
	case string:
		return types.String(value)
	case []any:
		items := make([]types.Value, len(value))
		for i, item := range value {
			items[i] = convertValue(item)
		}
		return types.NewSet(items...)
	case map[string]any:
		record := make(types.RecordMap, len(value))
		for name, field := range value {
			record[types.String(name)] = convertValue(field)
		}
		return types.NewRecord(record)
	}
	panic("policy: certificate.Context returned a value of an undocumented type")
}
