// Package doctor diagnoses a council's placement and health, and one member's machine.
package doctor

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Level says how urgent a finding is.
type Level string

// The levels.
const (
	LevelOK      Level = "ok"
	LevelWarning Level = "warning"
	LevelFailure Level = "failure"
)

// Finding is one result of one check.
type Finding struct {
	Check   string `json:"check"`
	Level   Level  `json:"level"`
	Message string `json:"message"`
}

// check collects the findings of one check.
type check struct {
	name     string
	findings []Finding
}

func (c *check) add(level Level, format string, arguments ...any) {
	c.findings = append(c.findings, Finding{c.name, level, fmt.Sprintf(format, arguments...)})
}

// finish returns the findings or, if there are none, one that says what is in order.
func (c *check) finish(format string, arguments ...any) []Finding {
	if len(c.findings) == 0 {
		c.add(LevelOK, format, arguments...)
	}
	return c.findings
}

// CheckPlacement reports each site or host whose loss would halt the council.
func CheckPlacement(membership *certificate.Membership) []Finding {
	siteSizes, hostSizes := map[string]int{}, map[string]int{}
	for _, member := range membership.Members() {
		host, _, _ := net.SplitHostPort(member.PeerAddress) // a membership's addresses are valid
		siteSizes[member.Site]++
		hostSizes[host]++
	}
	placement := check{name: "placement"}
	spareCount := len(membership.Members()) - membership.QuorumSize()
	const message = "%s %s has %d members, but the council halts if more than %d stop"
	for _, site := range slices.Sorted(maps.Keys(siteSizes)) {
		if siteSizes[site] > spareCount {
			placement.add(LevelFailure, message, "site", site, siteSizes[site], spareCount)
		}
	}
	// This is only a warning because a test council has one host.
	for _, host := range slices.Sorted(maps.Keys(hostSizes)) {
		if hostSizes[host] > spareCount {
			placement.add(LevelWarning, message, "host", host, hostSizes[host], spareCount)
		}
	}
	return placement.finish("a quorum remains after the loss of any one of the %d sites", len(siteSizes))
}
