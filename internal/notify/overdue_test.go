package notify

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const acknowledgmentTime = time.Minute

// installBreakGlassPolicy lets anyone break glass, which an on-call reviewer must acknowledge within acknowledgmentTime.
func installBreakGlassPolicy(council *apitest.Council, changes ...certificate.Change) {
	const policy = `@break_glass("true") @reviewers("1 on-call") @review_period("1m") permit (principal, action, resource);`
	council.Govern(append(changes,
		certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: policy},
		certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eng-0002", Roles: []string{"on-call"}})...)
}

func useBreakGlass(t *testing.T, c *client.Client) *client.Result {
	return apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "firmware.push", Resource: "rtu/1", BreakGlass: true, Justification: "outage"}, certificate.OutcomeApproved)
}

func acknowledgeUse(t *testing.T, c *client.Client, use *client.Result) {
	logged := require.Value(c.Acknowledge(apitest.NewContext(t), apitest.NewSigner("eng-0002"), use.Entry.Request, ""))
	require.Equal(t, "the outcome of the acknowledgment", logged.Entry.Decision.Outcome, certificate.OutcomeAccepted)
}

func TestLateAcknowledgmentDuringAnOutageIsPostedAsOverdue(t *testing.T) {
	for _, stopsNotifier := range []bool{false, true} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			installBreakGlassPolicy(council)
			var isReceiverDown atomic.Bool
			c, transport := council.Connect(client.Options{}), &receiver{checkBody: func([]byte) int {
				if isReceiverDown.Load() {
					return http.StatusServiceUnavailable
				}
				return 0
			}}
			notifier := newNotifier(t, council, "auditor-0", transport)
			stop := startNotifier(t, notifier)
			postedBefore := useBreakGlass(t, c)
			time.Sleep(time.Second)
			isReceiverDown.Store(true)
			if stopsNotifier {
				stop()
			}
			postedAfter := useBreakGlass(t, c)
			acknowledgeUse(t, c, useBreakGlass(t, c))
			time.Sleep(acknowledgmentTime + 10*time.Second)
			acknowledgeUse(t, c, postedBefore)
			acknowledgeUse(t, c, postedAfter)
			isReceiverDown.Store(false)
			if stopsNotifier {
				startNotifier(t, notifier)
			}
			time.Sleep(30 * time.Second)
			transport.checkEvents(t, append(slices.Repeat([]certificate.Event{certificate.EventBreakGlassUsed}, 3), eventBreakGlassOverdue, eventBreakGlassOverdue)...)
			for i, use := range []*client.Result{postedBefore, postedAfter} {
				if text := transport.messages[3+i].Text; !strings.Contains(text, use.ID.String()) {
					t.Errorf("got the message %q, expected one about %s", text, use.ID)
				}
			}
		})
	}
}

func TestFastClockPostsNoTimelyAcknowledgmentAsOverdue(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		installBreakGlassPolicy(council)
		c, transport := council.Connect(client.Options{}), new(receiver)
		notifier := newNotifier(t, council, "auditor-0", transport)
		notifier.Client = council.Connect(client.Options{Clock: func() time.Time { return time.Now().Add(50 * time.Second) }})
		startNotifier(t, notifier)
		use := useBreakGlass(t, c)
		time.Sleep(acknowledgmentTime / 2)
		acknowledgeUse(t, c, use)
		time.Sleep(acknowledgmentTime)
		transport.checkEvents(t, certificate.EventBreakGlassUsed)
	})
}

func TestOpenUseOfBreakGlassIsPostedAtTheStartOfAShift(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const shiftStart = 40 * time.Second
		installBreakGlassPolicy(council, newGrantChange("eng-0001", "on-call", newPeriod(shiftStart, time.Hour)))
		transport := new(receiver)
		startNotifier(t, newNotifier(t, council, "eng-0001", transport))
		time.Sleep(shiftStart - 5*time.Second)
		useBreakGlass(t, council.Connect(client.Options{}))
		time.Sleep(3 * listingInterval)
		transport.checkEvents(t, certificate.EventBreakGlassUsed, eventBreakGlassOverdue)
	})
}

func TestLegalHoldIsNotPostedAsASuspension(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := new(receiver)
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangePlaceHold, LegalHold: "case-17"}}, ""))
		apitest.Submit(t, council.Connect(client.Options{}), "admin-0", *requests[0], certificate.OutcomeAccepted)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, "hold.placed")
		if text := transport.messages[0].Text; !strings.Contains(text, "case-17") || strings.Contains(text, "Suspension") {
			t.Errorf("got the text %q, expected one about the hold case-17", text)
		}
	})
}

func TestBurstOfOverdueUsesIsPostedWithinSeconds(t *testing.T) {
	const useCount = 60
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		installBreakGlassPolicy(council)
		c, transport := council.Connect(client.Options{}), &receiver{}
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		for range useCount {
			useBreakGlass(t, c)
		}
		time.Sleep(acknowledgmentTime + 5*time.Second)
		transport.checkEvents(t, slices.Concat(slices.Repeat([]certificate.Event{certificate.EventBreakGlassUsed}, useCount),
			slices.Repeat([]certificate.Event{eventBreakGlassOverdue}, useCount))...)
	})
}

func TestOverdueUseIsPostedSoonAfterAFailedListing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		installBreakGlassPolicy(council)
		transport := &receiver{}
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)
		useBreakGlass(t, council.Connect(client.Options{}))
		time.Sleep(acknowledgmentTime - time.Second)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Handler: http.NotFoundHandler(), HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
		}
		time.Sleep(notifier.Timeout + 3*time.Second)
		transport.checkEvents(t, certificate.EventBreakGlassUsed)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{})
		}
		time.Sleep(10 * time.Second)
		transport.checkEvents(t, certificate.EventBreakGlassUsed, eventBreakGlassOverdue)
	})
}

func TestOverdueUseIsNotPostedAgainInTheNextShift(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		now := certificate.TimestampOf(time.Now())
		installBreakGlassPolicy(council, certificate.Change{Kind: certificate.ChangeSetGrants, Name: "eng-0001", Grants: []certificate.RoleGrant{
			{Role: "on-call", Period: certificate.Period{StartsAt: now, ExpiresAt: now.Add(2 * time.Minute)}},
			{Role: "on-call", Period: certificate.Period{StartsAt: now.Add(4 * time.Minute), ExpiresAt: now.Add(time.Hour)}},
		}})
		transport := &receiver{}
		startNotifier(t, newNotifier(t, council, "eng-0001", transport))
		useBreakGlass(t, council.Connect(client.Options{}))
		time.Sleep(6 * time.Minute)
		transport.checkEvents(t, certificate.EventBreakGlassUsed, eventBreakGlassOverdue)
	})
}
