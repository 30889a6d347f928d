package faults_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

func resolveFault(text string) ([]certificate.MemberID, error) {
	schedule, err := faults.Parse([]byte("[{" + text + "}]"))
	if err != nil {
		return nil, err
	}
	return schedule[0].Resolve([]certificate.Member{{ID: 2, Site: "north"}, {ID: 0, Site: "east"}, {ID: 3, Site: "north"}, {ID: 1, Site: "east"}})
}

func TestResolveTargets(t *testing.T) {
	for target, expected := range map[string][]certificate.MemberID{
		`"leader"`:                  {2},
		`"leader", "count": 3`:      {0, 2, 3},
		`"leader_site", "count": 1`: {2, 3},
		`"all"`:                     {0, 1, 2, 3},
		`"site:east"`:               {0, 1},
		`[3, 1, 3]`:                 {1, 3},
	} {
		if ids, err := resolveFault(`"kind": "kill", "target": ` + target); err != nil || !slices.Equal(ids, expected) {
			t.Errorf("target %s resolved to %v, %v; expected %v", target, ids, err, expected)
		}
	}
}

func TestBadFaultsNameTheError(t *testing.T) {
	for text, expected := range map[string]string{
		`"kind": "invalid", "target": "all"`:                        `kind "invalid"`,
		`"kind": "kill"`:                                            "needs a target",
		`"kind": "kill", "target": "boss"`:                          `target "boss"`,
		`"kind": "kill", "target": [256]`:                           "no member 256",
		`"kind": "kill", "target": "site:unknown"`:                  "site:unknown",
		`"kind": "kill", "target": "leader", "count": 5`:            "count is 5",
		`"kind": "kill", "target": "all", "start_s": 5, "end_s": 4`: "end_s is 4",
		`"kind": "kill", "target": "all", "begin_s": 5`:             "begin_s",
		`"kind": "censorship", "target": "all", "site": "unknown"`:  `site "unknown"`,
		`"kind": "kill", "target": "all", "copies": 3`:              "belong to request_flood",
		`"kind": "request_flood", "rate": 5, "capacity_factor": 5`:  "exclude each other",
		`"kind": "broken_links", "target": [0]`:                     "needs peers",
		`"kind": "broken_links", "target": [0], "peers": [99]`:      "no member 99",
		`"kind": "io_error", "target": [0], "probability": 2`:       "probability is 2",
		`"kind": "request_flood", "principals": 4001`:               "principals is 4001",
		`"kind": "request_flood", "request_bytes": 40000`:           "request_bytes is 40000",
		`"kind": "request_flood", "target": "all"`:                  "takes no target",
	} {
		if _, err := resolveFault(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("fault {%s} gave %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestExampleSchedulesParse(t *testing.T) {
	paths, err := filepath.Glob("../../../examples/faults/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d examples: %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := faults.Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseRefusesASecondSchedule(t *testing.T) {
	const schedule = `[{"start_s": 1, "kind": "kill", "target": "leader"}]`
	if parsed, err := faults.Parse([]byte(schedule + "\n" + schedule)); err == nil {
		t.Errorf("Parse returned %v, expected an error for the second list", parsed)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`[{"start_s": 5, "end_s": 15, "kind": "pause", "target": "leader", "count": 1}, {"kind": "flood", "target": [1, 2]}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		schedule, err := faults.Parse(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(schedule)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := faults.Parse(encoded); err != nil {
			t.Fatalf("%s does not parse again: %v", encoded, err)
		}
	})
}
