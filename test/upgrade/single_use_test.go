//go:build unix

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const singleUsePolicy = `@validity("1h") permit (principal, action, resource);
forbid (principal, action == Action::"forbidden", resource);
`

type newUseFunc func(certificate.RequestKind, *certificate.Certificate, string) (*certificate.Request, error)

var useForms = []newUseFunc{certificate.NewCitingUseRequest, certificate.NewUseRequest}

// approvalSet has one certificate in each state.
type approvalSet struct{ unused, redeemed, revoked, expired, denied *certificate.Certificate }

// useProbe presents approvals to each member, as a citation and as a certificate.
type useProbe struct {
	t                 *testing.T
	council           *counciltest.Council
	client            *client.Client
	requester, device client.Signer
}

func newUseProbe(t *testing.T, council *counciltest.Council) *useProbe {
	p := &useProbe{t: t, council: council}
	_, p.device = council.Connect("device-0")
	p.client, p.requester = council.Connect("eng-0000")
	return p
}

func (p *useProbe) requestAction(action string, validitySeconds uint32) *certificate.Certificate {
	request := certificate.Request{Action: action, Resource: firstUnit, ValiditySeconds: validitySeconds}
	return require.Value(p.client.Submit(counciltest.NewContext(p.t), p.requester, request)).Certificate
}

func (p *useProbe) writeSet() approvalSet {
	ctx := counciltest.NewContext(p.t)
	set := approvalSet{p.requestAction("open", 0), p.requestAction("open", 0), p.requestAction("open", 0), p.requestAction("open", 1), p.requestAction("forbidden", 0)}
	require.Equal(p.t, "the redemption", require.Value(p.client.Redeem(ctx, p.device, set.redeemed, certificate.RequestID{})).Entry.Decision.Outcome, certificate.OutcomeAccepted)
	require.Equal(p.t, "the revocation", require.Value(p.client.Revoke(ctx, p.requester, set.revoked, "")).Entry.Decision.Outcome, certificate.OutcomeAccepted)
	return set
}

// presentEverywhere redeems approval in each form at each member, all at once, and counts the results by their reasons.
func (p *useProbe) presentEverywhere(approval *certificate.Certificate) map[string]int {
	var mutex sync.Mutex
	var group sync.WaitGroup
	counts, confirmation := map[string]int{}, p.client.GetConfirmation()
	for id := range certificate.MemberID(memberCount) {
		single := client.New(p.client.Council(), client.Options{Members: []certificate.MemberID{id}, Confirmation: confirmation})
		defer single.Close()
		for _, newUse := range useForms {
			group.Go(func() {
				result, err := single.Submit(counciltest.NewContext(p.t), p.device, *require.Value(newUse(certificate.RequestRedeem, approval, "")))
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case err == nil && result.Entry.Decision.Outcome == certificate.OutcomeAccepted:
					counts["accepted"]++
				case err == nil:
					counts[result.Entry.Decision.Reason.String()]++
				case errors.Is(err, client.ErrRefused):
					counts["refused"]++
				default:
					counts[err.Error()]++
				}
			})
		}
	}
	group.Wait()
	return counts
}

func (p *useProbe) checkResults(description string, approval *certificate.Certificate, acceptedCount int, otherResult string) {
	p.t.Helper()
	counts := p.presentEverywhere(approval)
	if otherCount := memberCount*len(useForms) - acceptedCount; counts["accepted"] != acceptedCount || counts[otherResult] != otherCount {
		p.t.Errorf("%s: got %v, expected %d accepted and %d %s", description, counts, acceptedCount, otherCount, otherResult)
	}
}

// alterEntry returns genuine with another entry.
func alterEntry(genuine *certificate.Certificate, alter func(*certificate.Entry)) *certificate.Certificate {
	forged, entry := *genuine, require.Value(certificate.ParseEntry(genuine.Entry))
	alter(entry)
	forged.Entry = entry.Encode()
	return &forged
}

// checkSet uses set.unused up.
func (p *useProbe) checkSet(event string, set approvalSet) {
	p.t.Helper()
	expiry := require.Value(certificate.ParseEntry(set.expired.Entry)).ExpiresAt()
	waitUntil(p.t, "the approval has expired", func() bool {
		return require.Value(p.client.GetLatestHeader(counciltest.NewContext(p.t))).Header.Time > expiry
	})
	moved := *set.unused
	moved.Index = set.redeemed.Index
	for name, forged := range map[string]*certificate.Certificate{
		"another index":     &moved,
		"a longer validity": alterEntry(set.expired, func(entry *certificate.Entry) { entry.Decision.ValiditySeconds = 3600 }),
		"another resource":  alterEntry(set.unused, func(entry *certificate.Entry) { entry.Request.Resource = secondUnit }),
		"another ID":        alterEntry(set.redeemed, func(entry *certificate.Entry) { entry.Request.ID[15]++ }),
		"a denial": alterEntry(set.denied, func(entry *certificate.Entry) {
			entry.Decision = certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, ValiditySeconds: uint32(time.Hour.Seconds())}
		}),
	} {
		p.checkResults(event+", a forgery with "+name, forged, 0, "refused")
	}
	p.checkResults(event+", a redeemed approval", set.redeemed, 0, "already_redeemed")
	p.checkResults(event+", a revoked approval", set.revoked, 0, "approval_revoked")
	p.checkResults(event+", an expired approval", set.expired, 0, "approval_expired")
	p.checkResults(event+", an unused approval", set.unused, 1, "already_redeemed")
}

func TestApprovalIsUsedOnceInEitherFormAcrossAnUpgradeARotationAndALostDisk(t *testing.T) {
	t.Parallel()
	directory, policyPath := filepath.Join(t.TempDir(), "council"), filepath.Join(t.TempDir(), "policy.cedar")
	released, current := commandLine{t, buildRelease(t, 4), directory}, commandLine{t, counciltest.BuildBinary(t), directory}
	require.NoError(t, os.WriteFile(policyPath, []byte(singleUsePolicy), 0o600))
	basePort := strconv.Itoa(require.Value(provision.FindFreeBasePort(memberCount)))
	released.runOffline(exitSuccess, "init", "--dir", directory, "--members", strconv.Itoa(memberCount), "--base-port", basePort, "--policy", policyPath)
	outgoing := counciltest.Open(t, directory, released.executable)
	released.approveGovernance(released.proposeChange("set-snapshot-period", "200ms"), exitSuccess)
	p := newUseProbe(t, outgoing)
	releasedSets := []approvalSet{p.writeSet(), p.writeSet(), p.writeSet()}
	outgoing.Close()

	council := counciltest.Open(t, directory, current.executable)
	waitUntilSwitched(current)
	p = newUseProbe(t, council)
	for i, event := range []struct {
		name string
		run  func()
	}{
		{"after the upgrade", func() {}},
		{"after a rotation", func() {
			memberDirectory := provision.GetMemberPath(directory, 1)
			counciltest.RunCommand(t, current.executable, exitSuccess, "member", "rotate", "--dir", memberDirectory)
			current.approveGovernance(current.proposeChange("put-members", filepath.Join(memberDirectory, provision.DescriptorFile)), exitSuccess)
		}},
		{"after a lost disk and a restart of all", func() {
			council.Kill(2)
			require.NoError(t, os.RemoveAll(filepath.Join(provision.GetMemberPath(directory, 2), "data")))
			council.Restart(2)
			council.Stop(0, 1, 2, 3)
			council.Restart(0, 1, 2, 3)
		}},
	} {
		set := p.writeSet()
		event.run()
		council.WaitUntilReady()
		require.Value(p.client.UpdateCouncil(counciltest.NewContext(t)))
		p.checkSet(event.name+", from this release", set)
		p.checkSet(event.name+", from the fourth release", releasedSets[i])
		require.NoError(t, os.WriteFile(released.getPath("used.cert"), set.unused.Encode(), 0o600))
		released.requireReason(released.runAs("device-0", exitDenied, "redeem", released.getPath("used.cert")), certificate.ReasonAlreadyRedeemed)
	}
	checkFullReplay(current)
}
