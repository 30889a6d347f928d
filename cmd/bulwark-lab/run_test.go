package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInputFilesMayHaveCRLFAndAByteOrderMark(t *testing.T) {
	profile, err := os.ReadFile("../../examples/national-wan.json")
	if err != nil {
		t.Fatal(err)
	}
	const policyText = "permit (principal, action, resource);"
	command := newRunCommand()
	for flag, text := range map[string]string{
		"wan":    string(profile),
		"faults": `[{"start_s": 1, "kind": "kill", "target": "leader"}]` + "\n",
		"trace":  `{"at_ms": 0, "principal": "eng-0000", "action": "a", "resource": "r"}` + "\n\n",
		"policy": policyText,
	} {
		path := filepath.Join(t.TempDir(), flag)
		if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := command.Flags().Set(flag, path); err != nil {
			t.Fatal(err)
		}
	}
	if err := command.PreRunE(command, nil); err != nil {
		t.Error(err)
	}
	if text, err := readPolicy(command.Flag("policy").Value.String()); err != nil || text != policyText {
		t.Errorf("readPolicy returned %q, %v, expected %q", text, err, policyText)
	}
}

// An error of PreRunE exits with exitUsage.
func TestRefusedPolicyIsAUsageError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "policy.cedar")
	if err := os.WriteFile(path, []byte(`forbid (principal == User::"ada", action, resource);`), 0o600); err != nil {
		t.Fatal(err)
	}
	command := newRunCommand()
	if err := command.Flags().Set("policy", path); err != nil {
		t.Fatal(err)
	}
	if err := command.PreRunE(command, nil); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("PreRunE returned %v, expected an error that names %s", err, path)
	}
}
