package api_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func listInactiveKeyLines(member *apitest.Member) []string {
	return slices.DeleteFunc(member.ListLogLines(), func(line string) bool { return !strings.Contains(line, "attempt with an inactive key") })
}

func newPeriodFromNow(lifetime time.Duration) certificate.Period {
	return certificate.Period{ExpiresAt: certificate.TimestampOf(time.Now().Add(lifetime))}
}

func TestMemberLogsReadsWithAnExpiredKeyOnceAMinute(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "eng-0000", Period: newPeriodFromNow(0)})
		councilClient := council.Connect(client.Options{})
		for range 5 {
			if _, err := councilClient.GetIdentity(apitest.NewContext(t), apitest.NewSigner("eng-0000")); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "expired") {
				t.Fatalf("GetIdentity returned %v, expected a refusal that names the expiry", err)
			}
		}
		lines := listInactiveKeyLines(council.Members[0])
		if len(lines) != 1 || !strings.Contains(lines[0], `"principal":"eng-0000"`) || !strings.Contains(lines[0], `"status":"expired","address":"pipe","attempt":"read"`) {
			t.Errorf("member 0 logged %q, expected one line with the principal, the status and the address", lines)
		}
	})
}

// The block time stops in a halted council, whose log stays readable.
func TestExpiryEndsReadsWhileTheCouncilIsHalted(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const lifetime = 3 * time.Second
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "auditor-0", Period: newPeriodFromNow(lifetime)})
		council.IsHalted.Store(true)
		council.Members[0].Server.Handle("/log", council.Members[0].Server.Queries.RequireAuditor(http.NotFoundHandler()))
		httpClient, baseURL, err := council.Connect(client.Options{}).HTTPClient(apitest.NewSigner("auditor-0"), 0)
		require.NoError(t, err)
		readBody := func() string {
			response, err := httpClient.Get(baseURL + "/log")
			require.NoError(t, err)
			defer response.Body.Close()
			return string(require.Value(io.ReadAll(response.Body)))
		}
		require.Equal(t, "body before the expiry", readBody(), "404 page not found\n")
		time.Sleep(lifetime)
		// The refusal is not final, since the member cannot know whether a block has extended the period.
		if body, lines := readBody(), listInactiveKeyLines(council.Members[0]); !strings.Contains(body, "REASON_NOT_READY") || len(lines) != 1 {
			t.Errorf("the body is %q and the log has %q, expected a refusal and one line", body, lines)
		}
	})
}

func TestMemberLogsOnlyAuthenticRequestsOfAnInactiveKey(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "eng-0001"},
			certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "eng-0000", Period: newPeriodFromNow(0)})
		councilClient := council.Connect(client.Options{})
		listLines := func() (lines []string) {
			for _, member := range council.Members {
				lines = append(lines, listInactiveKeyLines(member)...)
			}
			return lines
		}
		forged := require.Value(councilClient.Sign(apitest.NewSigner("eng-0001"), apitest.NewOpening(20)))
		forged.Signature[0]++
		if _, err := councilClient.SubmitSigned(apitest.NewContext(t), forged); !errors.Is(err, client.ErrRefused) || len(listLines()) > 0 {
			t.Fatalf("a forged request gave %v and the lines %q, expected a refusal and no line", err, listLines())
		}
		if _, err := councilClient.Submit(apitest.NewContext(t), apitest.NewSigner("eng-0001"), apitest.NewOpening(20)); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("the request of a revoked principal gave %v, expected a refusal", err)
		}
		// An extension could make a refused request valid, so the council logs a denial.
		apitest.Submit(t, councilClient, "eng-0000", apitest.NewOpening(20), certificate.OutcomeDenied)
		for principal, status := range map[string]string{"eng-0000": "expired", "eng-0001": "revoked"} {
			if !slices.ContainsFunc(listLines(), func(line string) bool {
				return strings.Contains(line, principal) && strings.Contains(line, `"status":"`+status+`","address":"pipe","attempt":"action"`)
			}) {
				t.Errorf("the members logged %q, expected a line for %s with the status %s", listLines(), principal, status)
			}
		}
	})
}
