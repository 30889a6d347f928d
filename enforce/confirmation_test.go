package enforce_test

import (
	"context"
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDeviceThatCannotConfirmItsPinLeavesApprovalUnused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deviceClient := client.New(f.Pinned, client.Options{Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			if member.ID != 0 {
				return nil, net.ErrClosed
			}
			return f.Dial(ctx, member)
		}})
		t.Cleanup(deviceClient.Close)
		approval, guard := f.approve(), enforce.New(deviceClient, apitest.NewSigner("device-0"), f.pinPath)
		if _, err := guard.Redeem(apitest.NewContext(t), approval.Encode(), apitest.OpenAction, apitest.GateResource); err == nil {
			t.Error("a device that reaches one member redeemed an approval")
		}
		require.NoError(t, f.redeem(approval))
	})
}
