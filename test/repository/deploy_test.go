package repository

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUnitWaitsForSynchronizedClock(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the unit is for Linux")
	}
	unit := require.Value(os.ReadFile(filepath.Join(rootDirectory, "deploy/bulwark-member@.service")))
	// The "-" lets the member start after the timeout.
	match := regexp.MustCompile(`(?m)^ExecStartPre=-(/usr/bin/timeout \d+ .*)$`).FindSubmatch(unit)
	if match == nil {
		t.Fatal("the unit has no ExecStartPre with a timeout")
	}
	// The mock reports a synchronized clock from its second call on.
	const mock = "#!/bin/sh\necho >>calls\n[ $(wc -l <calls) -ge 2 ] && echo NTPSynchronized=yes || echo NTPSynchronized=no\n"
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "timedatectl"), []byte(mock), 0o700))
	command := exec.CommandContext(t.Context(), "sh", "-c", string(match[1]))
	command.Dir, command.Env = directory, []string{"PATH=" + directory + ":" + os.Getenv("PATH")}
	require.NoError(t, command.Run())
	if callCount := len(require.Value(os.ReadFile(filepath.Join(directory, "calls")))); callCount != 2 {
		t.Errorf("the unit called timedatectl %d times, expected 2", callCount)
	}
}

// Without an error number, systemd kills a process that makes a filtered call, such as a credential_process of the archive.
func TestUnitFailsAFilteredSystemCall(t *testing.T) {
	unit := require.Value(os.ReadFile(filepath.Join(rootDirectory, "deploy/bulwark-member@.service")))
	if !regexp.MustCompile(`(?m)^SystemCallErrorNumber=EPERM$`).Match(unit) {
		t.Error("the unit lacks SystemCallErrorNumber=EPERM")
	}
}

// A browser refuses the members' self-signed certificates, and members send no CORS header.
func TestManualDoesNotAdvertiseGRPCWeb(t *testing.T) {
	for _, path := range append(require.Value(filepath.Glob(rootDirectory+"/docs/*.md")), rootDirectory+"/README.md") {
		if regexp.MustCompile(`(?i)grpc-web`).Match(require.Value(os.ReadFile(path))) {
			t.Errorf("%s mentions gRPC-Web", path)
		}
	}
}
