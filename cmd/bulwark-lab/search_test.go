package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func runSearchCommand(t *testing.T, arguments ...string) error {
	t.Helper()
	command := newSearchCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(arguments)
	return command.ExecuteContext(t.Context())
}

func TestReplayFailsOnlyOverABound(t *testing.T) {
	for megabits, isErrorExpected := range map[int]bool{1000: false, 1: true} {
		path := filepath.Join(t.TempDir(), "strategy.json")
		text := fmt.Sprintf("\ufeff{\"version\": 1, \"member_count\": 4,\r\n\"request_rate\": 2000, \"duration_ms\": 1500, \"link_megabits\": %d}\r\n", megabits)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := runSearchCommand(t, "--replay", path); (err != nil) != isErrorExpected || err != nil && !strings.Contains(err.Error(), "the bound") {
			t.Errorf("links of %d Mbit/s gave the error %v", megabits, err)
		}
	}
}

func TestSearchRefusesBadFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--duration 0s": "--duration is 0s", "--workers 0": "--workers is 0", "--members 3": "--members is 3",
		"--trace": "--trace needs --replay", "--replay missing.json": "missing.json", "--replay search.go": "strategy search.go",
	} {
		if err := runSearchCommand(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gave the error %v, expected one with %q", arguments, err, expected)
		}
	}
}
