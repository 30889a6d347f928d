// Package examplepolicy embeds the example policy for a water and power
// operator, which `bulwark init` installs by default.
package examplepolicy

import (
	_ "embed" // for Text
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Text is the Cedar text of the policy.
//
//go:embed utility.cedar
var Text string

// The roles that the policy names, besides certificate.RoleResponder.
const (
	RoleEngineer = "engineer"
	RoleManager  = "manager"
	RoleDevice   = "device"
)

// GetTestAttributes returns the attributes of a test council's principal with
// roles: its device may redeem an approval of any resource.
func GetTestAttributes(roles []string) (attributes certificate.Context) {
	if slices.Contains(roles, RoleDevice) {
		attributes, _ = certificate.NewContext(map[string]any{"all_resources": true}) // the value is valid
	}
	return attributes
}
