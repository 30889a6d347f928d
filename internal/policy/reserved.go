package policy

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// CheckAttributeName refuses an attribute of a ChangePutPrincipal or a
// ChangePutResource that no policy could read, because the council overrides it.
func CheckAttributeName(kind certificate.ChangeKind, name string) error {
	switch isResource := kind == certificate.ChangePutResource; {
	case isResource && name == frozenAttribute:
		return fmt.Errorf("the council sets the attribute %s itself, so a registered value has no effect; freeze a resource with a request, or rename the attribute", name)
	case isResource && name == pathAttribute, !isResource && name == nameAttribute:
		return fmt.Errorf("the council sets the attribute %s itself, so a registered value has no effect; rename it, for example to full_%[1]s", name)
	}
	return nil
}
