package enforce_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func TestSlowCouncilGetsFewerQueriesAndAFastOneNoDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var approvals []*certificate.Certificate
		for range 81 {
			approvals = append(approvals, f.approve())
		}
		var queryCount atomic.Int64
		f.guard = f.newGuard(client.Options{OnCall: func(string) { queryCount.Add(1) }})
		setForwardInterval := func(interval time.Duration) {
			for _, member := range f.Members {
				member.SetFault(apitest.Fault{ForwardInterval: interval})
			}
		}
		redeemAll := func(approvals []*certificate.Certificate) {
			var group sync.WaitGroup
			for _, approval := range approvals {
				group.Go(func() { require.NoError(t, f.redeem(approval)) })
				time.Sleep(150 * time.Millisecond)
			}
			group.Wait()
		}
		setForwardInterval(1500 * time.Millisecond)
		redeemAll(approvals[:40])
		queryCount.Store(0)
		redeemAll(approvals[40:80])
		if count := queryCount.Load(); count > 2*20 {
			t.Errorf("40 slow redemptions made %d queries, expected at most half of the 80 that they need alone", count)
		}

		setForwardInterval(0)
		require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		startedAt := time.Now()
		require.NoError(t, f.redeem(approvals[80]))
		if duration := time.Since(startedAt); duration > 100*time.Millisecond {
			t.Errorf("the first fast redemption took %s, expected at most 100 ms", duration)
		}
	})
}
