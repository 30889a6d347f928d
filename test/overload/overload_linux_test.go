package overload_test

import (
	"flag"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The members share memberCPUCount CPUs on any machine, so that a large one needs no
// larger load. The floods are a multiple of the capacity that the lab measures there.
const (
	memberCount    = 10
	memberCPUCount = 2
	honestRate     = 50
	honestTimeout  = 20 * time.Second
)

// Other processes on the members' CPUs make the leader slow, which is a valid cause of a handover.
var isOverloadRun = flag.Bool("overload", false, "run the test, which needs two idle CPUs for 30 s")

func TestMain(m *testing.M) { labtest.Main(m) }

// listMemberCPUs returns the last memberCPUCount CPUs that this process may use.
func listMemberCPUs(t *testing.T) string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return strings.Join(cpus[max(len(cpus)-memberCPUCount, 0):], ",")
}

func TestLoadReplacesNoLeaderAndFailsNoHonestRequest(t *testing.T) {
	if !*isOverloadRun {
		t.Skip("needs -overload")
	}
	const overload, flood = `{"kind": "request_flood", "start_s": 1, "end_s": 5, "capacity_factor": 4}`,
		`{"kind": "request_flood", "start_s": 8, "end_s": 14, "capacity_factor": 4, "principals": 10, "copies": 3}`
	schedule, err := faults.Parse([]byte("[" + overload + "," + flood + "]"))
	require.NoError(t, err)
	summary := labtest.RunWithoutViolation(t, lab.Options{
		Load: lab.Load{
			Phases: []workload.Phase{{Rate: honestRate, Duration: time.Hour}}, Duration: 17 * time.Second, Timeout: honestTimeout, Faults: schedule,
		},
		MemberCount: memberCount, MemberCPUs: listMemberCPUs(t), Directory: filepath.Join(t.TempDir(), "council"), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, summary.WriteText(t.Output()))
	if summary.ViewChangeCount != 0 {
		t.Errorf("%s view changes, expected none", summary.ViewChangeCount)
	}
	if summary.OfferedCount == 0 || summary.FailedCount > 0 {
		t.Errorf("%d of %d honest requests got no certificate within %s, expected none", summary.FailedCount, summary.OfferedCount, honestTimeout)
	}
}
