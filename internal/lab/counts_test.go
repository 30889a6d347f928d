package lab_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRunningCouncilReportsViewChangesAndConvictions(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 8, "kind": "equivocation", "target": "leader"}`)
	_, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4})
	require.NoError(t, err)
	machine := lab.Machine{Directory: options.Directory, Logger: options.Logger}
	ctx, stopMembers := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() {
		_, err := machine.RunMembers(ctx, options.Faults, 1)
		stopped <- err
	}()
	defer func() {
		stopMembers()
		require.NoError(t, <-stopped)
	}()
	options.Duration = 12 * time.Second
	summary, err := machine.OfferLoad(t.Context(), options.Load)
	require.NoError(t, err)
	if summary.ViewChangeCount < 1 || summary.EvidenceCount != 1 {
		t.Errorf("view changes %s and convictions %s, expected at least 1 and 1", summary.ViewChangeCount, summary.EvidenceCount)
	}
	encoded, err := json.Marshal(summary)
	require.NoError(t, err)
	if text := string(encoded); !strings.Contains(text, `"inter_site_bytes":null`) || strings.Contains(text, "member_cpu_seconds") {
		t.Errorf("the summary has figures that were not measured: %s", text)
	}
}

func TestLightAndColdClients(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 1, "kind": "withhold_requests", "target": [1]}`)
	options.ClientCount, options.ColdRate = 40, 10
	summary := runWithoutViolation(t, options)
	requireAllCertified(t, summary)
	if summary.Cold.OfferedCount == 0 || summary.Cold.FailedCount > 0 || len(summary.Sites) != 4 {
		t.Errorf("cold clients have %+v at %d sites, expected only certificates, at 4", summary.Cold, len(summary.Sites))
	}
}
