//go:build unix

package approvals

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	redemptionCount = 100
	pumpAction      = "pump.start"
	pumpResource    = "pump/north/0001"
)

// TestOneRedemptionSucceedsAcrossALeaderChange varies the time of the fault, so
// that the first redemption is queued, proposed or committed when the leader fails.
func TestOneRedemptionSucceedsAcrossALeaderChange(t *testing.T) {
	c := startCouncil(t)
	councilClient, engineer := c.Connect("eng-0000")
	_, device := c.Connect("device-0")
	clients := c.connectToEachMember()
	for range *faultRoundCount {
		for _, delay := range []time.Duration{0, 3 * time.Millisecond, 20 * time.Millisecond} {
			for _, leaderFault := range []fault{killLeader, pauseLeader} {
				ctx := counciltest.NewContext(t)
				approval, err := councilClient.Submit(ctx, engineer, newAction(pumpAction, pumpResource))
				require.NoError(c.t, err)
				accepted := c.redeemDuringFault(clients, device, approval, leaderFault, delay)
				for _, memberClient := range clients {
					retry, err := memberClient.Redeem(ctx, device, approval.Certificate, accepted.ID)
					if require.NoError(c.t, err); retry.Certificate.Index != accepted.Certificate.Index || !bytes.Equal(retry.Certificate.Entry, accepted.Certificate.Entry) {
						t.Errorf("a retry at member %d got entry %d, expected entry %d", retry.Member, retry.Certificate.Index, accepted.Certificate.Index)
					}
				}
				if runCount := c.execConcurrently(approval.Certificate, accepted.Certificate); runCount != 0 {
					t.Errorf("replaying the approval and its redemption ran the command %d times", runCount)
				}
			}
		}
	}
	unused, err := councilClient.Submit(counciltest.NewContext(t), engineer, newAction(pumpAction, pumpResource))
	require.NoError(c.t, err)
	if runCount := c.execConcurrently(slices.Repeat([]*certificate.Certificate{unused.Certificate}, 8)...); runCount != 1 {
		t.Errorf("8 concurrent exec commands with an unused approval ran the command %d times, expected 1", runCount)
	}
}

// redeemDuringFault spreads the redemptions over all members, and returns the accepted one.
func (c *council) redeemDuringFault(clients []*client.Client, device client.Signer, approval *client.Result, leaderFault fault, delay time.Duration) *client.Result {
	ctx, leader := counciltest.NewContext(c.t), c.FindLeader()
	results, errs := make([]*client.Result, redemptionCount), make([]error, redemptionCount)
	var redemptions sync.WaitGroup
	var otherCount atomic.Int64 // of unanswered redemptions at members other than the leader
	isInjected := make(chan struct{})
	for i := range redemptionCount {
		member := i % len(clients)
		isOther := member != int(leader)
		if isOther {
			otherCount.Add(1)
		}
		redemptions.Go(func() {
			if i >= redemptionCount*3/4 {
				<-isInjected // so that some redemptions always need the next leader
			}
			results[i], errs[i] = clients[member].Redeem(ctx, device, approval.Certificate, certificate.RequestID{})
			if isOther {
				otherCount.Add(-1)
			}
		})
	}
	time.Sleep(delay)
	repair := leaderFault.inject(c, leader)
	close(isInjected)
	c.WaitUntil("the next leader decides the redemptions", func() bool { return otherCount.Load() == 0 })
	repair()
	redemptions.Wait()
	require.NoError(c.t, errors.Join(errs...))

	slices.SortFunc(results, func(a, b *client.Result) int { return int(a.Certificate.Index) - int(b.Certificate.Index) })
	accepted := results[0]
	if decision := accepted.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		c.t.Fatalf("%s after %s: the first redemption is %s with the reason %s", leaderFault.name, delay, decision.Outcome, decision.Reason)
	}
	for _, result := range results[1:] {
		if decision := result.Entry.Decision; decision.Reason != certificate.ReasonAlreadyRedeemed || decision.RelatedIndex != accepted.Certificate.Index {
			c.t.Fatalf("%s after %s: entry %d has the decision %+v, expected a denial that cites entry %d", leaderFault.name, delay, result.Certificate.Index, decision, accepted.Certificate.Index)
		}
	}
	return accepted
}

// execConcurrently runs `bulwark exec` with each certificate, and returns how often its command ran.
func (c *council) execConcurrently(certificates ...*certificate.Certificate) (runCount int) {
	directory, binary := c.t.TempDir(), counciltest.BuildBinary(c.t)
	var commands sync.WaitGroup
	outputs := make([][]byte, len(certificates))
	for i, proof := range certificates {
		path := filepath.Join(directory, fmt.Sprintf("%d.cert", i))
		require.NoError(c.t, os.WriteFile(path, proof.Encode(), 0o600))
		commands.Go(func() {
			// A refusal exits non-zero; the output shows whether the command ran.
			outputs[i], _ = exec.Command(binary, "exec", "--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "device-0"),
				"--timeout", counciltest.Timeout.String(), "--action", pumpAction, "--resource", pumpResource, path, "--", "echo", "command ran").Output()
		})
	}
	commands.Wait()
	return bytes.Count(bytes.Join(outputs, nil), []byte("command ran"))
}
