//go:build unix

package approvals

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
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
	"github.com/bulwark-council/bulwark/keys"
)

var (
	deviceCount    = flag.Int("devices", 60, "number of devices in the fleet")
	backgroundRate = flag.Int("rate", 100, "other requests a second while the fleet is approved and redeemed")
	countsViews    = flag.Bool("count-views", false, "require exactly one view change, which holds only on a machine with spare cores")
)

const (
	loadEngineerCount = 200
	fleetClientCount  = 8
	// rolloutDuration is the time over which the devices redeem. The leader is killed in its middle.
	rolloutDuration = 2 * time.Second
)

func makeDeviceResource(i int) string { return fmt.Sprintf("rtu/north/%04d", i) }

// addPrincipals returns the signers of count new principals.
func addPrincipals(changes *certificate.ChangeSet, role string, count int, getAttributes func(i int) map[string]any) (signers []client.Signer) {
	for i := range count {
		name := fmt.Sprintf("fleet-%s-%04d", role, i)
		seed := sha256.Sum256([]byte(name))
		key := require.Value(keys.NewSigner(ed25519.NewKeyFromSeed(seed[:])))
		*changes = append(*changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{role}, Attributes: require.Value(certificate.NewContext(getAttributes(i))),
			Keys: []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(key.Public()))},
		})
		signers = append(signers, client.NewSigner(name, key))
	}
	return signers
}

// offerLoad sends approved requests at backgroundRate, open loop, until stop is called.
func (c *council) offerLoad(clients []*client.Client, engineers []client.Signer) (stop func()) {
	ctx := counciltest.NewContext(c.t)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	var requestCount int
	start := time.Now()
	group.Go(func() {
		for ; !isStopped.Load(); requestCount++ {
			time.Sleep(time.Until(start.Add(time.Duration(requestCount) * time.Second / time.Duration(*backgroundRate))))
			sender, engineer := clients[requestCount%len(clients)], engineers[requestCount%len(engineers)]
			group.Go(func() {
				if result, err := sender.Submit(ctx, engineer, newAction("pump.start", "pump/north/0001")); err != nil || !result.Entry.IsApproval() {
					c.t.Errorf("a background request got %v, %v", result, err)
				}
			})
		}
	})
	return sync.OnceFunc(func() {
		isStopped.Store(true)
		elapsed := time.Since(start)
		group.Wait()
		c.t.Logf("%d background requests in %v", requestCount, elapsed.Round(time.Millisecond))
	})
}

// approveFleet has a request for every device reviewed twice.
func (c *council) approveFleet(ctx context.Context, sender *client.Client, engineers []client.Signer) *certificate.Request {
	names := make([]string, *deviceCount)
	for i := range names {
		names[i] = makeDeviceResource(i)
	}
	pending, err := sender.Submit(ctx, engineers[0], certificate.Request{Action: "firmware.push", Resources: require.Value(certificate.NewResourceSet(names))})
	require.NoError(c.t, err)
	for _, reviewer := range engineers[1:3] {
		review, err := sender.Review(ctx, reviewer, pending.Entry.Request, true, "")
		if err != nil || review.Entry.Decision.Outcome != certificate.OutcomeAccepted {
			c.t.Fatalf("the review of %s got %v, %v", reviewer.Principal(), review, err)
		}
	}
	return pending.Entry.Request
}

// redeemTwice redeems through two clients at once, and requires exactly one success.
func (c *council) redeemTwice(ctx context.Context, clients []*client.Client, device client.Signer, approval *certificate.Certificate, resource string) {
	var reasons [2]certificate.Reason
	var group sync.WaitGroup
	for i := range reasons {
		group.Go(func() {
			result, err := clients[i].RedeemResource(ctx, device, approval, resource, certificate.RequestID{})
			if err != nil {
				c.t.Errorf("redeem for %s: %v", resource, err)
				return
			}
			reasons[i] = result.Entry.Decision.Reason
		})
	}
	group.Wait()
	if slices.Sort(reasons[:]); reasons != [2]certificate.Reason{certificate.ReasonPermitted, certificate.ReasonAlreadyRedeemed} {
		c.t.Errorf("the redemptions for %s got %v, expected one acceptance and one denial", resource, reasons)
	}
}

func findHighestViewChangeCount(statuses []client.MemberStatus) (count uint64) {
	for _, status := range statuses {
		count = max(count, status.ViewChangeCount)
	}
	return count
}

// TestFleetIsRedeemedOnceByEachDevice has its full size with
// -members 31 -devices 2000 -rate 2000 -count-views.
func TestFleetIsRedeemedOnceByEachDevice(t *testing.T) {
	var changes certificate.ChangeSet
	engineers := addPrincipals(&changes, "engineer", loadEngineerCount, func(int) map[string]any { return nil })
	devices := addPrincipals(&changes, "device", *deviceCount, func(i int) map[string]any { return map[string]any{"resource_names": []any{makeDeviceResource(i)}} })
	c := &council{counciltest.Start(t, provision.Options{MemberCount: *memberCount, Changes: changes}), t}
	ctx, clients := counciltest.NewContext(t), make([]*client.Client, fleetClientCount)
	var auditor client.Signer
	for i := range clients {
		clients[i], auditor = c.Connect("auditor-0")
	}
	viewChangeCount := findHighestViewChangeCount(clients[0].Status(ctx, auditor))
	stopLoad := c.offerLoad(clients, engineers[3:])
	defer stopLoad()
	fleet := c.approveFleet(ctx, clients[0], engineers)

	// A device may read only the decision, so it waits until a member has that.
	approval, err := clients[0].Wait(ctx, engineers[0], fleet.Principal, fleet.ID)
	require.NoError(c.t, err)
	fetched := make([]*client.Result, len(devices))
	var group sync.WaitGroup
	for worker := range fleetClientCount {
		group.Go(func() {
			for i := worker; i < len(devices) && !t.Failed(); i += fleetClientCount {
				var err error
				fetched[i], err = clients[worker].Get(ctx, devices[i], fleet.Principal, fleet.ID)
				if err != nil || !fetched[i].Entry.IsApproval() {
					t.Errorf("device %d fetched %v, %v", i, fetched[i], err)
				}
			}
		})
	}
	if group.Wait(); t.Failed() {
		return
	}

	leader, start := c.FindLeader(), time.Now()
	for i, device := range devices {
		time.Sleep(time.Until(start.Add(rolloutDuration * time.Duration(i) / time.Duration(len(devices)))))
		group.Go(func() {
			c.redeemTwice(ctx, clients[i%(len(clients)-1):], device, fetched[i].Certificate, makeDeviceResource(i))
		})
		if i == len(devices)/2 {
			group.Go(func() { c.Kill(leader) })
		}
	}
	group.Wait()
	t.Logf("%d devices redeemed in %v", len(devices), time.Since(start).Round(time.Millisecond))
	stopLoad()

	viewChangeCount = findHighestViewChangeCount(clients[0].Status(ctx, auditor)) - viewChangeCount
	if t.Logf("%d view changes", viewChangeCount); viewChangeCount == 0 || *countsViews && viewChangeCount != 1 {
		t.Errorf("the council changed its view %d times, expected once", viewChangeCount)
	}
	c.WaitUntil("the history has every use", func() bool {
		history, err := clients[0].GetHistory(ctx, auditor, approval)
		require.NoError(c.t, err)
		return history.Use == client.UseRedeemed && history.UsedResourceCount == len(devices)
	})
	t.Logf("%s", counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, "audit", "replay", "--full", "--json",
		"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0")))
}
