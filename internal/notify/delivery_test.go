package notify

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func suspendPrincipal(t *testing.T, council *apitest.Council, name string, keys ...certificate.PrincipalKey) {
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: name, Keys: keys}}, ""))
	apitest.Submit(t, council.Connect(client.Options{}), "admin-0", *requests[0], certificate.OutcomeAccepted)
}

func runNotifier(t *testing.T, notifier *Notifier) error {
	return notifier.Run(apitest.NewContext(t), func(uint64) error { return nil })
}

func TestEverySuspensionIsAnEvent(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, key := &receiver{}, require.Value(certificate.NewPrincipalKey(apitest.NewSigner("eng-0001").Public()))
		stop := startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		suspendPrincipal(t, council, "eng-0000")
		suspendPrincipal(t, council, "eng-0001", key)
		council.Govern(certificate.Change{Kind: certificate.ChangeSuspend, Name: "eng-0002"}, certificate.Change{Kind: certificate.ChangePutResource, Name: "pump/1"})
		time.Sleep(5 * time.Second)
		stop()
		transport.checkEvents(t, slices.Concat(slices.Repeat([]certificate.Event{certificate.EventPrincipalSuspended}, 2), reviewEvents)...)
		for i, expected := range []string{"eng-0000", "eng-0001 (keys " + key.Fingerprint() + ")", "eng-0002", "eng-0002"} {
			if message := transport.messages[i]; formatSuspensions(message.Data.Suspensions) != expected || !strings.Contains(message.Text, "Suspends: `"+expected) {
				t.Errorf("got the message %+v, expected a suspension of %s", message, expected)
			}
		}
	})
}

// A notifier of the second release takes an event that it does not know for a member's lie.
func TestSuspensionsAreListedOnlyOnRequest(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		suspendPrincipal(t, council, "eng-0000")
		httpClient, url, err := council.Connect(client.Options{}).HTTPClient(apitest.NewSigner("auditor-0"), 0)
		require.NoError(t, err)
		service := bulwarkv1connect.NewCouncilServiceClient(httpClient, url)
		for includesSuspensions, expected := range map[bool]int{false: 0, true: 1} {
			response := require.Value(service.ListEvents(t.Context(), &bulwarkv1.ListEventsRequest{EndIndex: council.LogSize(), IncludesSuspensions: includesSuspensions}))
			if count := len(response.GetCertificates()); count != expected {
				t.Errorf("with includes_suspensions %t: got %d events, expected %d", includesSuspensions, count, expected)
			}
		}
	})
}

func TestNotifierPostsTheLossOfItsKey(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{answers: []http.HandlerFunc{http.NotFound}}
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)()
		suspendPrincipal(t, council, "auditor-0")
		if err := runNotifier(t, notifier); !errors.Is(err, client.ErrRefused) {
			t.Errorf("got %v, expected a refusal of the key", err)
		}
		transport.checkEvents(t, eventNotifierStopped)

		council.Govern(certificate.Change{Kind: certificate.ChangeResume, Name: "auditor-0"})
		startNotifier(t, notifier)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, slices.Concat([]certificate.Event{eventNotifierStopped, certificate.EventPrincipalSuspended}, reviewEvents)...)
	})
}

func TestRefusedContentBlocksNoLaterEvent(t *testing.T) {
	refuseIf := func(status int, isRefused func(body []byte) bool) func([]byte) int {
		return func(body []byte) int {
			if isRefused(body) {
				return status
			}
			return 0
		}
	}
	isLarge := func(body []byte) bool { return len(body) > 4<<10 }
	for name, checkBody := range map[string]func([]byte) int{
		"no limit":           nil,
		"413":                refuseIf(http.StatusRequestEntityTooLarge, isLarge),
		"500 for large body": refuseIf(http.StatusInternalServerError, isLarge),
		"content filter":     refuseIf(http.StatusForbidden, func(body []byte) bool { return bytes.Contains(body, []byte("DROP TABLE")) }),
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				transport, councilClient := &receiver{checkBody: checkBody}, council.Connect(client.Options{})
				stop := startNotifier(t, newNotifier(t, council, "auditor-0", transport))
				var names []string
				for i := range certificate.MaxFleetSize {
					names = append(names, fmt.Sprintf("rtu/north/pumping-station/%04d", i))
				}
				fleet := certificate.Request{Action: "firmware.push", Resources: require.Value(certificate.NewResourceSet(names)), Justification: "DROP TABLE"}
				pending := apitest.Submit(t, councilClient, "eng-0000", fleet, certificate.OutcomePending)
				createReview(t, councilClient)
				time.Sleep(5 * time.Second)
				stop()
				transport.checkEvents(t, slices.Concat([]certificate.Event{certificate.EventReviewWaiting}, reviewEvents)...)
				first, isSummary := transport.messages[0], checkBody != nil
				if first.Data.Summary != isSummary || slices.Equal(first.Data.Resources, names) == isSummary || !strings.Contains(first.Text, pending.ID.String()) {
					t.Errorf("got the text %q, %d resources and summary %t; expected summary %t", first.Text, len(first.Data.Resources), first.Data.Summary, isSummary)
				}
				if transport.messages[1].Data.Summary {
					t.Error("the next event is a summary too")
				}
			})
		})
	}
}

func TestCursorOfSecondReleaseIsUsedUnlessBeyondTheLog(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{}
		notifier := newNotifier(t, council, "auditor-0", transport)
		writeCursor := func(nextIndex uint64) {
			text := strings.NewReplacer(certificate.Hash{1}.String(), council.Pinned.ID().String(), `"next_index": 7`, fmt.Sprintf(`"next_index": %d`, nextIndex)).
				Replace(string(require.Value(os.ReadFile("testdata/cursor-v1.json"))))
			require.NoError(t, os.WriteFile(notifier.CursorPath, []byte(text), 0o600))
		}
		writeCursor(council.LogSize() + 1)
		if err := runNotifier(t, notifier); err == nil || !strings.Contains(err.Error(), "beyond the log") {
			t.Errorf("got %v, expected an error for the cursor", err)
		}
		writeCursor(council.LogSize())
		startNotifier(t, notifier)
		if err := runNotifier(t, notifier); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("got %v, expected a refusal of the second notifier", err)
		}
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(time.Second)
		transport.checkEvents(t, slices.Concat([]certificate.Event{eventNotifierStopped}, reviewEvents)...)
	})
}

func TestSecretFileHoldsOneSecretOfValidSize(t *testing.T) {
	encode := func(size int) string { return base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{7}, size)) }
	for text, size := range map[string]int{"whsec_" + encode(24): 24, " " + encode(32) + " \r\n\r\n": 32, "whsec_" + encode(64)[:64] + "\r\n" + encode(64)[64:]: 64} {
		if secret, err := parseSecret(text); err != nil || !bytes.Equal(secret, bytes.Repeat([]byte{7}, size)) {
			t.Errorf("%q: got %x and %v, expected %d bytes", text, secret, err, size)
		}
	}
	for text, expected := range map[string]string{
		"\n": "has 0 bytes", encode(3): "has 3 bytes", encode(23): "has 23 bytes", encode(65): "has 65 bytes",
		encode(24) + "\n" + encode(24): "several lines", `"` + encode(24) + `"`: "base64",
	} {
		if _, err := parseSecret(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected %q", text, err, expected)
		}
	}
}
