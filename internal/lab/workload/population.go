// Package workload generates the lab's principals, resources, policy and
// requests, or reads requests from a trace.
package workload

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	fastsign "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// PrincipalCount is the number of engineers, eng-0000 to eng-3999.
	PrincipalCount = 4000
	// DeviceCount is the number of devices, device-0000 to device-0499.
	DeviceCount = 500
	// resourcesPerOperation is the number of registered resources that each operation acts on.
	resourcesPerOperation = 500
	// Every responderInterval-th engineer may mark requests urgent.
	responderInterval = 20
)

var regions = []string{"central", "north", "east", "south", "west"}

// Principal is an engineer or a device. It implements certificate.RequestSigner. Its key
// is derived from its name, so that every load machine has it: such a council
// protects nothing.
type Principal struct {
	Name       string
	Roles      []string
	Attributes certificate.Context
	key        ed25519.PrivateKey
	discipline int
}

// Principal returns the name.
func (p *Principal) Principal() string { return p.Name }

// PrivateKey returns the signing key.
func (p *Principal) PrivateKey() ed25519.PrivateKey { return p.key }

// Public returns the ed25519.PublicKey.
func (p *Principal) Public() crypto.PublicKey { return p.key.Public() }

// Sign signs message.
func (p *Principal) Sign(message []byte) ([64]byte, error) {
	return [64]byte(fastsign.Sign(fastsign.PrivateKey(p.key), message)), nil
}

// Resource is a registered resource.
type Resource struct {
	Name       string
	Attributes certificate.Context
}

// Population is the fixed set of principals and resources. It is immutable.
type Population struct {
	// Principals are the engineers.
	Principals []*Principal
	Devices    []*Principal
	// Resources holds resourcesPerOperation resources for each operation in turn.
	Resources []Resource
	byName    map[string]*Principal
}

// GetPopulation returns the population, which is the same in every run.
var GetPopulation = sync.OnceValue(func() *Population {
	population := &Population{byName: make(map[string]*Principal, PrincipalCount)}
	for i := range PrincipalCount {
		principal := newPrincipal(i)
		population.Principals = append(population.Principals, principal)
		population.byName[principal.Name] = principal
	}
	for i := range DeviceCount {
		name := fmt.Sprintf("device-%04d", i)
		population.Devices = append(population.Devices, &Principal{Name: name, Roles: []string{"device"}, key: deriveKey(name)})
	}
	for _, operation := range operations {
		for i := range resourcesPerOperation {
			region := regions[i%len(regions)]
			population.Resources = append(population.Resources, Resource{
				Name:       fmt.Sprintf("%s/%s/%04d", operation.resourceKind, region, 1+i/len(regions)),
				Attributes: buildContext(map[string]any{"class": operation.resourceKind, "region": region, "criticality": 1 + i%3}),
			})
		}
	}
	return population
})

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("bulwark-lab test key of " + name))
	return ed25519.PrivateKey(fastsign.NewKeyFromSeed(seed[:]))
}

func newPrincipal(index int) *Principal {
	name := fmt.Sprintf("eng-%04d", index)
	principal := &Principal{
		Name:       name,
		Attributes: buildContext(map[string]any{"region": regions[index%len(regions)], "clearance": 3 + index%3}),
		key:        deriveKey(name),
		discipline: index % len(disciplines),
	}
	principal.Roles = []string{"engineer", disciplines[principal.discipline]}
	if index%7 == 6 {
		principal.Roles = append(principal.Roles, "supervisor")
	}
	if index%responderInterval == responderInterval/2 {
		principal.Roles = append(principal.Roles, certificate.RoleResponder)
	}
	return principal
}

// FindPrincipal returns the named principal.
func (p *Population) FindPrincipal(name string) (*Principal, error) {
	principal := p.byName[name]
	if principal == nil {
		return nil, fmt.Errorf("principal %q is not one of eng-0000 to eng-%04d", name, PrincipalCount-1)
	}
	return principal, nil
}

// ListChanges returns the changes that register the engineers, devices and resources.
func (p *Population) ListChanges() (certificate.ChangeSet, error) {
	changes := make(certificate.ChangeSet, 0, len(p.Principals)+len(p.Devices)+len(p.Resources))
	for _, principal := range slices.Concat(p.Principals, p.Devices) {
		key, err := certificate.NewPrincipalKey(principal.Public())
		if err != nil {
			return nil, fmt.Errorf("key of %s: %w", principal.Name, err)
		}
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: principal.Name,
			Roles: principal.Roles, Attributes: principal.Attributes, Keys: []certificate.PrincipalKey{key},
		})
	}
	for _, resource := range p.Resources {
		changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: resource.Name, Attributes: resource.Attributes})
	}
	return changes, nil
}

// buildContext encodes values that this package chose, so an error is a bug.
func buildContext(values map[string]any) certificate.Context {
	context, err := certificate.NewContext(values)
	if err != nil {
		panic(err)
	}
	return context
}
