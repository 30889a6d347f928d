package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

// There are more names than slots, so some share one.
func TestLookupsFollowTheRegistry(t *testing.T) {
	d := &Directory{registry: newRegistry(certificate.LatestRules)}
	for _, kind := range []certificate.ChangeKind{certificate.ChangePutResource, certificate.ChangeDeleteResource} {
		for i := range 2 * nameCacheSize * nameSetSize {
			name := fmt.Sprint("gate/", i)
			d.FindResource(name)
			if err := d.registry.applyChange(&certificate.Change{Kind: kind, Name: name}); err != nil {
				t.Fatal(err)
			}
			if resource, found := d.FindResource(name); found != (kind == certificate.ChangePutResource) || found && resource.Name != name {
				t.Fatalf("after the change %s of %s, the lookup gives %v", kind, name, resource)
			}
		}
	}
}
