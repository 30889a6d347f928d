package console

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// startConsole returns the URL of a console, and a function that stops it.
func startConsole(t *testing.T, council *apitest.Council, principal string) (url string, stop func()) {
	t.Helper()
	console, err := Listen("127.0.0.1:0", council.Connect(client.Options{}), apitest.NewSigner(principal))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := console.Serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return console.URL(), stop
}

func fetchPage(t *testing.T, url string, modify func(*http.Request)) (status int, body []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(apitest.NewContext(t), http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	modify(request)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, body
}

func TestListenRefusesOtherThanLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "localhost:0", "127.0.0.1"} {
		if _, err := Listen(address, nil, nil); err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("%q: got %v, expected a refusal", address, err)
		}
	}
}

func TestOnlyThePrintedURLIsServed(t *testing.T) {
	url, _ := startConsole(t, apitest.Start(t, 4), "auditor-0")
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected int
	}{
		"printed URL":  {func(*http.Request) {}, http.StatusOK},
		"no secret":    {func(r *http.Request) { r.URL.Path = "/api/overview" }, http.StatusForbidden},
		"rebound name": {func(r *http.Request) { r.Host = "site.invalid:" + r.URL.Port() }, http.StatusForbidden},
		"other site":   {func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }, http.StatusForbidden},
		"other port":   {func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-site") }, http.StatusForbidden},
		"write":        {func(r *http.Request) { r.Method = http.MethodPost }, http.StatusMethodNotAllowed},
	} {
		if status, _ := fetchPage(t, url+"api/overview", test.modify); status != test.expected {
			t.Errorf("%s: got %d, expected %d", name, status, test.expected)
		}
	}
}

func TestEntryVerifiesAndNeedsAccess(t *testing.T) {
	council := apitest.Start(t, 4)
	approval := apitest.Submit(t, council.Connect(client.Options{}), "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	council.Members[0].SetFault(apitest.Fault{CorruptsResponses: true})
	path := "api/entries/" + strconv.FormatUint(approval.Certificate.Index, 10)

	url, _ := startConsole(t, council, "eng-0000")
	_, body := fetchPage(t, url+path, func(*http.Request) {})
	var view detailsView
	require.NoError(t, json.Unmarshal(body, &view))
	require.NoError(t, certificate.NewVerifier(council.Pinned).Verify(require.Value(certificate.ParseCertificate(view.Certificate.File))))
	url, _ = startConsole(t, council, "eng-0001")
	if status, body := fetchPage(t, url+path, func(*http.Request) {}); status == http.StatusOK || !strings.HasPrefix(string(body), "You may not read this") {
		t.Errorf("another engineer got %d %.80q", status, body)
	}
}

func TestOverviewShowsNoDeadLeader(t *testing.T) {
	council := apitest.Start(t, 4).Pinned
	var statuses []client.MemberStatus
	for _, member := range council.Membership().Members() {
		statuses = append(statuses, client.MemberStatus{Member: member, State: client.StateVoting})
	}
	statuses[0].State, statuses[0].Err = client.StateUnreachable, io.EOF
	// A leader that only the console cannot reach still proposes blocks.
	for header, expected := range map[*certificate.CertifiedHeader]bool{nil: false, {}: true} {
		if isLeader := newOverview(council, observation{statuses: statuses, header: header}).Sites[0].Members[0].IsLeader; isLeader != expected {
			t.Errorf("with the header %v, IsLeader is %v", header, isLeader)
		}
	}
}

func TestOverviewIgnoresOneByzantineMember(t *testing.T) {
	council := apitest.Start(t, 4).Pinned
	var statuses []client.MemberStatus
	for _, member := range council.Membership().Members() {
		statuses = append(statuses, client.MemberStatus{Member: member, State: client.StateVoting, Height: 50, LogSize: 100, BlockTime: certificate.Timestamp(0).Add(time.Hour)})
	}
	statuses[2].Height, statuses[2].LogSize, statuses[2].BlockTime = 10, 40, 0
	statuses[3].Height, statuses[3].LogSize, statuses[3].BlockTime, statuses[3].Leader = 1e9, 1e9, 1e18, 3
	view := newOverview(council, observation{statuses: statuses})
	if view.HealthyCount != 3 || view.FaultMargin != 0 {
		t.Errorf("got %d healthy members and a margin of %d, expected 3 and 0", view.HealthyCount, view.FaultMargin)
	}
	for _, site := range view.Sites {
		member := site.Members[0]
		if member.IsLeader != (member.ID == 0) || member.IsLagging != (member.ID == 2) || member.ID == 2 && member.LagEntries != 60 {
			t.Errorf("got %+v, expected member 0 to lead and member 2 to lag by 60", member)
		}
	}
}

func TestOneMemberCannotBlameTheReader(t *testing.T) {
	revoked := client.MemberStatus{Err: &client.RefusalError{Reason: bulwarkv1.Reason_REASON_REVOKED}}
	if explanation := findReaderError([]client.MemberStatus{revoked, {}, {}, {}}, 1); explanation != "" {
		t.Errorf("one refusal gave %q", explanation)
	}
}

func TestPartlyRedeemedFleetShowsItsExpiry(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, device := council.Connect(client.Options{}), apitest.NewSigner("device-0")
		request := certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2"}))}
		fleet := apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved)
		require.Value(c.RedeemResource(apitest.NewContext(t), device, fleet.Certificate, "pump/1", certificate.RequestID{}))
		for _, expected := range []string{"1 redeemed, 0 revoked, 1 unused", "1 redeemed, 0 revoked, 1 unused, expired"} {
			history := require.Value(c.GetHistory(apitest.NewContext(t), apitest.NewSigner("eng-0000"), fleet))
			if view := new(Console).newCurrentView(fleet, history); view.Use != client.UsePartlyRedeemed || view.FleetUse != expected {
				t.Errorf("the use is %s with %q, expected %s with %q", view.Use, view.FleetUse, client.UsePartlyRedeemed, expected)
			}
			time.Sleep(time.Until(fleet.Entry.ExpiresAt().Time()) + time.Second)
		}
	})
}

func TestSearchFindsAFleetByTheCountsInItsRow(t *testing.T) {
	council, names := apitest.Start(t, 4), []string(nil)
	for i := range 1501 {
		names = append(names, "pump/"+strings.Map(func(digit rune) rune { return digit - '0' + 'g' }, strconv.Itoa(i)))
	}
	c := council.Connect(client.Options{})
	// The request's ID and time could contain a count too, so the test searches for two.
	fleet := apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}, certificate.OutcomeApproved)
	url, _ := startConsole(t, council, "auditor-0")
	for i, query := range []string{"1500+unused", "1499+unused+2+redeemed"} {
		require.Value(c.RedeemResource(apitest.NewContext(t), apitest.NewSigner("device-0"), fleet.Certificate, names[i], certificate.RequestID{}))
		_, body := fetchPage(t, url+"api/search?query="+query, func(*http.Request) {})
		var found searchView
		require.NoError(t, json.Unmarshal(body, &found))
		if len(found.Entries) != 1 || found.Entries[0].ID != fleet.ID.String() {
			t.Errorf("the search for %q returns %d entries, expected only the fleet", query, len(found.Entries))
		}
	}
}
