package cli_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func fetchMetrics(t *testing.T, address string) string {
	t.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

// An alert on a metric that was renamed is valid for promtool, and never fires.
func TestAlertRulesUseExportedMetrics(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	runBulwark(t, council, "responder-0", 0, "request", "--action", "firmware.push", "--resource", "rtu/north/0001", "--break-glass", "--reason", "flood")
	runBulwark(t, council, "eng-0000", 1, "request", "--as", "nobody", "--action", "pump.start", "--resource", "pump/east/0001")
	var metrics string
	require.WaitUntil(t, counciltest.Timeout, "every member has counted the break-glass approval", func() bool {
		metrics = ""
		for _, id := range council.ListRunning() {
			config, err := memberdir.LoadConfig(provision.GetMemberPath(council.Directory, id))
			require.NoError(t, err)
			metrics += fetchMetrics(t, config.MetricsListen)
		}
		return strings.Count(metrics, "\nbulwark_break_glass_total 1\n") == len(council.ListRunning())
	})

	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`bulwark_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("no member exports the metric %s", name)
		}
	}
}

func TestMetricsCountWaitingReviews(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	config := require.Value(memberdir.LoadConfig(provision.GetMemberPath(council.Directory, 0)))
	waitForMetrics := func(pattern string) {
		require.WaitUntil(t, counciltest.Timeout, "the metrics match "+pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(fetchMetrics(t, config.MetricsListen))
		})
	}
	id := certificate.NewRequestID(time.Now()).String()
	runBulwark(t, council, "eng-0000", 5, "request", "--action", "firmware.push", "--resource", "rtu/north/0001", "--id", id)
	waitForMetrics(`(?s)\nbulwark_oldest_pending_age_seconds [1-9][0-9.]*\n.*\nbulwark_pending_requests 1\n`)
	runBulwark(t, council, "eng-0000", 0, "cancel", "--id", id)
	waitForMetrics(`(?s)\nbulwark_oldest_pending_age_seconds 0\n.*\nbulwark_pending_requests 0\n`)
}
