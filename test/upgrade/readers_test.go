//go:build unix

package upgrade

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The resources of the break-glass uses before and after the stored cursor of notify.
const deliveredResource, undeliveredResource = "rtu/west/0001", "rtu/west/0002"

func (c commandLine) useBreakGlass(resource string) report {
	c.t.Helper()
	return c.runAs("responder-0", exitSuccess, "request", "--action", "firmware.push", "--resource", resource, "--break-glass", "--reason", "flood")
}

// updateReaders creates or resumes a mirror, and each audit command that keeps a cursor.
func updateReaders(c commandLine) (mirroredCount uint64) {
	c.t.Helper()
	mirroredCount = c.runAs("auditor-0", exitSuccess, "audit", "mirror", "--out", c.getPath("mirror")).EntryCount
	for _, arguments := range [][]string{
		{"export", "--format", "jsonl", "--out", c.getPath("export.jsonl")},
		{"export", "--format", "csv", "--out", c.getPath("export.csv")},
		{"export", "--format", "parquet", "--out", c.getPath("parquet")},
		{"replay", "--cursor", c.getPath("replay.cursor")},
		{"monitor", "--state", c.getPath("monitor.json")},
	} {
		counciltest.RunCommand(c.t, c.executable, exitSuccess, c.addSessionFlags("auditor-0", append([]string{"audit"}, arguments...)...)...)
	}
	return mirroredCount
}

// runNotifier runs notify until its cursor is past the break-glass use on lastResource.
// It returns the resources of the uses that it posted.
func runNotifier(c commandLine, lastResource string) (resources []string) {
	c.t.Helper()
	var mutex sync.Mutex
	var lastIndex uint64
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct {
			Type string
			Data struct {
				Index    uint64
				Resource string
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if json.NewDecoder(request.Body).Decode(&message) == nil && message.Type == "break_glass.used" {
			resources, lastIndex = append(resources, message.Data.Resource), message.Data.Index
		}
	}))
	defer receiver.Close()
	cursorPath := c.getPath("notify.cursor")
	command := exec.CommandContext(c.t.Context(), c.executable, c.addSessionFlags("auditor-0", "notify", "--webhook", receiver.URL, "--cursor", cursorPath)...)
	command.Stderr = c.t.Output()
	require.NoError(c.t, command.Start())
	defer func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() }()
	waitUntil(c.t, "the notifier's cursor is past "+lastResource, func() bool {
		var cursor struct {
			NextIndex uint64 `json:"next_index"`
		}
		data, _ := os.ReadFile(cursorPath)
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Contains(resources, lastResource) && json.Unmarshal(data, &cursor) == nil && cursor.NextIndex > lastIndex
	})
	return resources
}

func writeStoredReaders(released commandLine) {
	released.useBreakGlass(deliveredResource)
	runNotifier(released, deliveredResource)
	updateReaders(released)
	released.useBreakGlass(undeliveredResource)
}

// checkStoredReaders requires that what writeStoredReaders left opens, and resumes without a gap or a repeat.
func checkStoredReaders(current commandLine) {
	t := current.t
	replayMirror := func() uint64 {
		return current.runOffline(exitSuccess, "audit", "replay", "--full", "--source", current.getPath("mirror"), "--council", provision.GetCouncilPath(current.directory)).EntryCount
	}
	storedCount := replayMirror()
	if mirroredCount := updateReaders(current); storedCount == 0 || mirroredCount <= storedCount || replayMirror() != mirroredCount {
		t.Errorf("the mirror went from %d to %d entries, expected it to grow and a full replay to cover all", storedCount, mirroredCount)
	}

	var jsonIndexes, csvIndexes []uint64
	fleetResources, rowResources := map[uint64][]string{}, map[uint64][]string{}
	for line := range bytes.Lines(require.Value(os.ReadFile(current.getPath("export.jsonl")))) {
		var entry struct {
			Index            uint64
			Request, Subject struct{ Resources []string }
		}
		require.NoError(t, json.Unmarshal(line, &entry))
		jsonIndexes = append(jsonIndexes, entry.Index)
		fleetResources[entry.Index] = slices.Concat(entry.Request.Resources, entry.Subject.Resources)
	}
	rows := require.Value(csv.NewReader(bytes.NewReader(require.Value(os.ReadFile(current.getPath("export.csv"))))).ReadAll())
	indexColumn := slices.Index(rows[0], "index")
	getResource := func(row []string) string {
		return row[slices.Index(rows[0], "resource")] + row[slices.Index(rows[0], "target_resource")]
	}
	for i, row := range rows[1:] {
		// From the third release, a fleet or its citation has one row for each resource, in their order.
		index := require.Value(strconv.ParseUint(row[indexColumn], 10, 64))
		rowResources[index] = append(rowResources[index], getResource(row))
		if row[indexColumn] != rows[i][indexColumn] {
			csvIndexes = append(csvIndexes, index)
		}
	}
	for index, resources := range rowResources {
		// The JSON export runs first, and only members' entries can follow it.
		if len(resources) > 1 && !slices.Equal(resources, fleetResources[index]) {
			t.Errorf("the CSV rows of index %d have the resources %q, expected %q", index, resources, fleetResources[index])
		}
	}
	for format, indexes := range map[string][]uint64{"jsonl": jsonIndexes, "csv": csvIndexes} {
		if !slices.IsSorted(indexes) || len(slices.Compact(slices.Clone(indexes))) != len(indexes) || slices.Max(indexes)+1 != uint64(len(indexes)) || slices.Max(indexes) < storedCount {
			t.Errorf("the %s export has the indexes %v, expected each from 0 to at least %d once", format, indexes, storedCount)
		}
	}

	if resources := runNotifier(current, undeliveredResource); !slices.Equal(resources, []string{undeliveredResource}) {
		t.Errorf("the notifier posted the break-glass uses %q, expected only the one after its stored cursor", resources)
	}
}
