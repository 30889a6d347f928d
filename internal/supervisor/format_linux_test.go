package supervisor

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestForeignFormatIsRefusedOnlyWithoutHandler(t *testing.T) {
	path, foreignExecutable := filepath.Join(t.TempDir(), "command"), require.Value(os.ReadFile("/bin/sh"))
	copy(foreignExecutable[18:], "\xfe\xfe") // e_machine
	for _, contents := range []string{"\x1f\x8b\x08\x00", "\xcf\xfa\xed\xfe\x0c\x00", string(foreignExecutable)} {
		for _, match := range []handlerMatch{handlerAbsent, handlerUnknown, handlerFound} {
			require.Equal(t, "is refused", checkFormat(strings.NewReader(contents), []byte(contents), match, 0) != nil, match == handlerAbsent)
		}
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o700))
		if findFormatHandler(path, []byte(contents)) == handlerAbsent && checkExecutable(path, 0) == nil {
			t.Errorf("checkExecutable accepted %.20q", contents)
		}
	}
}

func TestSearchHandlers(t *testing.T) {
	procfs := fstest.MapFS{"filesystems": {Data: []byte("nodev\tproc\n")}, "1/mounts": {}}
	checkMatch := func(name, path, header string, expected handlerMatch) {
		t.Helper()
		require.Equal(t, name, searchHandlers(procfs, path, []byte(header)), expected)
	}
	checkMatch("kernel without binfmt_misc", "a", "", handlerAbsent)
	procfs["filesystems"].Data = []byte("nodev\tbinfmt_misc\n")
	checkMatch("container", "a", "", handlerUnknown)
	procfs["self/ns/pid"] = &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(initialPIDNamespace)}
	checkMatch("host without a mount", "a", "", handlerAbsent)
	procfs["1/mounts"].Data = []byte("binfmt_misc /proc/sys/fs/binfmt_misc binfmt_misc rw 0 0\n")
	checkMatch("chroot", "a", "", handlerUnknown)
	for name, description := range map[string]string{
		"status": "enabled\n", "jar": "enabled\nextension .jar\n", "exe": "disabled\nextension .exe\n",
		"emulator": "enabled\ninterpreter /bin/emulator\nflags: F\noffset 1\nmagic 414200\nmask fffeff\n",
	} {
		procfs[handlerDirectory+"/"+name] = &fstest.MapFile{Data: []byte(description)}
	}
	checkMatch("extension", "a.jar", "", handlerFound)
	checkMatch("disabled handler", "a.exe", "", handlerAbsent)
	checkMatch("masked magic", "a", "-AC", handlerFound)
	checkMatch("other magic", "a", "-AD", handlerAbsent)
}

func TestBinaryNeedsItsSegmentsButNoSectionHeaders(t *testing.T) {
	contents := string(require.Value(os.ReadFile("/bin/sh")))
	for size, isRefused := range map[int]bool{len(contents) - 1: false, len(contents) / 8: true, 100: true, 20: true, 4: true} {
		err := checkFormat(strings.NewReader(contents[:size]), []byte(contents[:min(size, executableHeaderSize)]), handlerAbsent, 0)
		if (err != nil) != isRefused {
			t.Errorf("checkFormat returned %v for %d of %d bytes", err, size, len(contents))
		}
	}
}

func TestCommandOfEnvIsAcceptedWithoutPath(t *testing.T) {
	t.Setenv("PATH", "")
	require.NoError(t, os.Unsetenv("PATH"))
	require.NoError(t, checkInterpreter("/usr/bin/env sh", 0))
	if checkInterpreter("/usr/bin/env /missing/sh", 0) == nil {
		t.Error("checkInterpreter accepted a missing absolute path")
	}
}

func TestMissingCommandOfEnvIsRefusedWithoutPath(t *testing.T) {
	t.Setenv("PATH", "")
	require.NoError(t, os.Unsetenv("PATH"))
	if err := checkInterpreter("/usr/bin/env missing-interpreter", 0); err == nil || !strings.Contains(err.Error(), "PATH is unset") {
		t.Errorf("checkInterpreter returned %v, expected an error that names PATH", err)
	}
}

func TestEnvSearchesTheWorkingDirectoryWithAnEmptyPath(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("PATH", "")
	require.NoError(t, os.WriteFile("interpreter", []byte("#!/bin/sh\n"), 0o700))
	require.NoError(t, checkInterpreter("/usr/bin/env interpreter", 0))
	if checkInterpreter("/usr/bin/env missing-interpreter", 0) == nil {
		t.Error("checkInterpreter accepted a missing command")
	}
}
