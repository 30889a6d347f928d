package cli

import (
	"strings"
	"testing"
)

func TestStatusSeparatesTheNotesOfAMember(t *testing.T) {
	const reason = "no quorum: 2 members are reachable, and 3 are needed"
	for expected, member := range map[string]memberReport{
		"leader":                       {IsLeader: true},
		reason:                         {Reason: reason},
		"leader; " + reason:            {IsLeader: true, Reason: reason},
		"CONVICTED; leader; " + reason: {IsConvicted: true, IsLeader: true, Reason: reason},
	} {
		var output strings.Builder
		(&statusReport{Members: []memberReport{member}}).print(&output)
		if !strings.Contains(output.String(), "  "+expected+"\n") {
			t.Errorf("status printed %q, expected the note %q", &output, expected)
		}
	}
}
