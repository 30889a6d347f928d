package notify

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

type receivedMessage struct {
	Type certificate.Event
	Text string
	Data struct {
		Principal   string
		Resources   []string
		Suspensions []suspension
		Summary     bool
	}
}

// receiver is an in-memory transport, so that it runs under the simulated clock.
type receiver struct {
	mutex  sync.Mutex
	events []certificate.Event
	// messages are the bodies of events.
	messages []receivedMessage
	// checkBody, unless nil, returns the status with which to refuse a body, or 0.
	checkBody func(body []byte) int
	// answers are used first, in order.
	answers []http.HandlerFunc
}

func (r *receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	response := httptest.NewRecorder()
	if len(r.answers) > 0 {
		r.answers[0](response, request)
		r.answers = r.answers[1:]
		return response.Result(), nil
	}
	var event receivedMessage
	body := require.Value(io.ReadAll(request.Body))
	if r.checkBody != nil && r.checkBody(body) != 0 {
		response.WriteHeader(r.checkBody(body))
	} else if json.Unmarshal(body, &event) == nil {
		r.events, r.messages = append(r.events, event.Type), append(r.messages, event)
	}
	return response.Result(), nil
}

func (r *receiver) checkEvents(t *testing.T, expected ...certificate.Event) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.events, expected) {
		t.Errorf("got %d events %q, expected %d events %q", len(r.events), r.events, len(expected), expected)
	}
}

func newNotifier(t *testing.T, council *apitest.Council, principal string, transport *receiver) *Notifier {
	webhook := require.Value(NewWebhook("https://chat.example/hook", "whsec_"+strings.Repeat("c2VjcmV0", 4)))
	webhook.httpClient.Transport = transport
	return &Notifier{
		Client: council.Connect(client.Options{}), Signer: apitest.NewSigner(principal), Webhook: webhook,
		CursorPath: filepath.Join(t.TempDir(), "cursor"), Timeout: 10 * time.Second, Logger: slog.New(slog.DiscardHandler),
	}
}

func startNotifier(t *testing.T, notifier *Notifier) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	started, stopped := make(chan struct{}), make(chan error, 1)
	go func() { stopped <- notifier.Run(ctx, func(uint64) error { close(started); return nil }) }()
	select {
	case <-started:
	case err := <-stopped:
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; !errors.Is(err, context.Canceled) {
			t.Errorf("the notifier stopped with %v, expected a cancellation", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// createReview logs a pending request and its cancellation.
func createReview(t *testing.T, councilClient *client.Client) {
	pending := apitest.Submit(t, councilClient, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	require.Value(councilClient.Cancel(apitest.NewContext(t), apitest.NewSigner("eng-0000"), pending.Entry.Request, ""))
}

var reviewEvents = []certificate.Event{certificate.EventReviewWaiting, certificate.EventReviewDecided}

func TestKeyGetsOnlyTheEventsThatItMayRead(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		receivers, councilClient := map[string]*receiver{"auditor-0": {}, "eng-0001": {}, "device-0": {}}, council.Connect(client.Options{})
		for principal, transport := range receivers {
			startNotifier(t, newNotifier(t, council, principal, transport))
		}
		createReview(t, councilClient)
		apitest.Submit(t, councilClient, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		council.RotateKeys()
		require.Value(councilClient.SubmitEvidence(apitest.NewContext(t), apitest.NewSigner("auditor-0"), council.Equivocate(2)))
		time.Sleep(5 * time.Second)
		conviction := []certificate.Event{certificate.EventMemberConvicted}
		receivers["auditor-0"].checkEvents(t, slices.Concat(reviewEvents, reviewEvents, conviction)...)
		receivers["eng-0001"].checkEvents(t, slices.Concat(reviewEvents, conviction)...)
		receivers["device-0"].checkEvents(t, conviction...)
	})
}

func TestNoMemberHidesAnEvent(t *testing.T) {
	for name, getNextIndex := range map[string]func(*bulwarkv1.ListEventsRequest) uint64{
		"omits events":   func(request *bulwarkv1.ListEventsRequest) uint64 { return request.GetEndIndex() },
		"skips ahead":    func(request *bulwarkv1.ListEventsRequest) uint64 { return request.GetEndIndex() + 1000 },
		"never advances": func(request *bulwarkv1.ListEventsRequest) uint64 { return request.GetStartIndex() },
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				transport, councilClient := &receiver{}, council.Connect(client.Options{})
				notifier := newNotifier(t, council, "auditor-0", transport)
				startNotifier(t, notifier)()
				const reviewCount = 40 // more than a page of events
				for range reviewCount {
					createReview(t, councilClient)
				}
				// The nearest member lies about events alone, so the client has no reason to avoid it.
				var once sync.Once
				byzantine := connect.NewUnaryHandlerSimple(bulwarkv1connect.CouncilServiceListEventsProcedure,
					func(_ context.Context, request *bulwarkv1.ListEventsRequest) (*bulwarkv1.ListEventsResponse, error) {
						once.Do(func() {})
						return &bulwarkv1.ListEventsResponse{NextIndex: getNextIndex(request)}, nil
					})
				council.Members[0].SetFault(apitest.Fault{Handler: byzantine, HandlerPath: bulwarkv1connect.CouncilServiceListEventsProcedure})
				startNotifier(t, notifier)
				time.Sleep(10 * time.Second)
				transport.checkEvents(t, slices.Repeat(reviewEvents, reviewCount)...)
				once.Do(func() { t.Error("the lying member was not asked") })
			})
		})
	}
}

func TestOnlySuccessAdvancesTheCursor(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{answers: []http.HandlerFunc{
			http.RedirectHandler("/login", http.StatusFound).ServeHTTP, http.NotFound,
			func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Retry-After", "60")
				writer.WriteHeader(http.StatusTooManyRequests)
			},
		}}
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(50 * time.Second)
		transport.checkEvents(t)
		time.Sleep(20 * time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}

func TestUnusableCursorOrKeyIsAnError(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		onStart := func(uint64) error { return io.EOF }
		for text, expected := range map[string]string{
			"":               "invalid JSON",
			`{"version": 2}`: "unsupported version",
			`{"version": 1, "council_id": "` + council.Pinned.ID().String() + `"}`: "no valid next_index",
			string(require.Value(os.ReadFile("testdata/cursor-v1.json"))):          "is for the council 0100",
		} {
			notifier := newNotifier(t, council, "auditor-0", &receiver{})
			require.NoError(t, os.WriteFile(notifier.CursorPath, []byte(text), 0o600))
			if err := notifier.Run(t.Context(), onStart); !strings.Contains(err.Error(), expected) {
				t.Errorf("cursor %q: got %v, expected %q", text, err, expected)
			}
		}
		if err := newNotifier(t, council, "stranger", &receiver{}).Run(t.Context(), onStart); !errors.Is(err, client.ErrRefused) {
			t.Errorf("got %v, expected a refusal of the key", err)
		}
	})
}

func TestFormatsMatchFixtures(t *testing.T) {
	councilID, request := certificate.Hash{1}, apitest.NewFirmwarePush()
	require.NoError(t, request.ID.UnmarshalText([]byte("01a2b3c4-d5e6-7000-8000-000000000001")))
	request.Kind, request.Principal, request.Justification = certificate.RequestAction, "ada@north", "Fixes <!channel> `x`\n@here"
	request.Context = require.Value(certificate.ParseContextJSON([]byte(`{"version": 2}`)))
	entry := &certificate.Entry{Kind: certificate.EntryRequest, Time: 1_798_761_600_000_000, Request: &request, Decision: certificate.Decision{
		Outcome: certificate.OutcomePending, Reason: certificate.ReasonReviewRequired, ValiditySeconds: 3600, Requirements: []certificate.Requirement{{Role: "engineer", Count: 2}},
	}}
	event := &client.Result{Entry: entry, Certificate: &certificate.Certificate{Index: 7, Entry: entry.Encode()}}
	require.MatchFixture(t, "testdata/message-v1.json", codec.EncodeJSON(newMessage(councilID, event)))
	require.MatchFixture(t, "testdata/cursor-v1.json", codec.EncodeJSON(cursor{Version: cursorVersion, CouncilID: councilID, NextIndex: 7}))
}

func TestUserTextStaysText(t *testing.T) {
	for text, expected := range map[string]string{
		"<!channel> <https://a|b> &lt;": `\x3c!channel\x3e \x3chttps://a|b\x3e \x26lt;`,
		"` [a](b) *c* `":                `\x60 [a](b) *c* \x60`,
		"@here,@all ada@north":          `\x40here,\x40all ada@north`,
		"a\nReview approved\u202e":      `a\nReview approved\u202e`,
		`a\`:                            `a\ `,
		strings.Repeat("é", 301):        strings.Repeat("é", 300) + "... (truncated)",
	} {
		if actual := quoteText(text); actual != "`"+expected+"`" {
			t.Errorf("quoteText(%q) is %s, expected `%s`", text, actual, expected)
		}
	}
}
