package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Each of the two memberships takes less than councilUpdateTimeout, and both together take more.
func TestAuditConfirmsRotatedMembershipOverSlowLinks(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.RotateKeys()
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{ResponseDelay: 500 * time.Millisecond})
		}
		var warnings strings.Builder
		command := new(cobra.Command)
		command.SetContext(t.Context())
		command.SetErr(&warnings)
		councilClient := council.Connect(client.Options{})
		new(councilFlags).newAuditReader(command, councilClient, nil, audit.Config{})
		require.Equal(t, "warnings", warnings.String(), "")
		require.Equal(t, "confirmed membership", councilClient.GetConfirmation().MembershipHash, council.Latest().Membership().Hash())
	})
}
