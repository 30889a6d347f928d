package harness

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHandoverDuringShutdownIsNoViewChange(t *testing.T) {
	members := &Members{processes: localcouncil.New(localcouncil.Options{}), scratch: t.TempDir(), newViews: map[viewID]time.Time{}}
	members.states = map[certificate.MemberID]*memberState{1: {}}
	members.readReports(1, strings.NewReader(`{"NewViews": [{"Epoch": 1, "View": 1}]}`), new(report))
	require.NoError(t, members.Close())
	members.readReports(1, strings.NewReader(`{"NewViews": [{"Epoch": 1, "View": 2}]}`), new(report))
	require.Equal(t, "the count of view changes", len(members.newViews), 1)
}
