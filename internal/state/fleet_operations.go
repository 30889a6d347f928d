package state

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// ListUnoperatedResources returns those of resources on which the approval of the fleet request in this state has no lease or freeze operation.
func (d *Directory) ListUnoperatedResources(request *certificate.Request, resources []string) ([]string, error) {
	input, err := NewRequestInput(request.Encode())
	if err != nil {
		return nil, err
	}
	requester, isRegistered := d.FindPrincipal(request.Principal)
	if !isRegistered {
		return nil, fmt.Errorf("principal %q is not registered", request.Principal)
	}
	operations := d.evaluateFleet(requester, input).fleet.listOperations(0)
	return slices.DeleteFunc(slices.Clone(resources), func(resource string) bool {
		return slices.ContainsFunc(operations, func(operation certificate.Effect) bool { return operation.Key == resource })
	}), nil
}
