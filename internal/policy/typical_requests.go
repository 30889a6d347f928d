package policy

import "cmp"

// typicalName has the length of an ordinary name, on which an estimate depends.
const typicalName = "example/0001"

// ListTypicalRequests returns a request without context or attributes for each distinct scope of the permits.
func (s *Set) ListTypicalRequests() (requests []Request) {
	type scopeKey struct {
		principal, resource scope
		action              string
	}
	isListed := map[scopeKey]bool{}
	for _, r := range s.rules {
		actions := r.actions
		if actions == nil {
			actions = []string{"any.action"}
		}
		for _, action := range actions {
			if key := (scopeKey{r.principal, r.resource, action}); !r.isForbid && !isListed[key] {
				isListed[key] = true
				requests = append(requests, Request{
					Principal: r.principal.newTypicalPrincipal(), Action: action, Resource: cmp.Or(string(r.resource.entity.ID), typicalName), BreakGlass: r.isBreakGlass,
				})
			}
		}
	}
	return requests
}

func (s *scope) newTypicalPrincipal() *Principal {
	if s.entity.Type == principalType {
		return &Principal{Name: string(s.entity.ID)}
	}
	return &Principal{Name: typicalName, Roles: []string{string(s.entity.ID)}}
}
