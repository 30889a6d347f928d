package repository

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const (
	modulePath    = "github.com/bulwark-council/bulwark/"
	rootDirectory = "../.."
)

// listImports returns the Imports (direct) or the Deps (transitive) of the
// package in directory. Packages of this module lack the modulePath prefix.
func listImports(t *testing.T, operatingSystem, field, directory string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .`+field+` "\n"}}`, "./"+directory)
	command.Dir, command.Env, command.Stderr = rootDirectory, append(os.Environ(), "GOOS="+operatingSystem), t.Output()
	output, err := command.Output()
	if err != nil || len(strings.Fields(string(output))) == 0 {
		t.Fatalf("go list ./%s printed %q: %v", directory, output, err)
	}
	return strings.Fields(strings.ReplaceAll(string(output), modulePath, "./"))
}

// isUnderAny reports whether importPath is one of roots, or below one.
func isUnderAny(importPath string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(importPath+"/", root+"/") })
}

func TestPublicPackagesImportNoServerCode(t *testing.T) {
	formats := []string{"./certificate", "./internal/codec", "./internal/codec", "./internal/merkle", "./internal/codec"}
	keys := []string{"./keys", "./internal/disk", "./internal/codec"}
	client := slices.Concat(formats, keys, []string{"./client", "./proto", "./internal/auth", "./internal/auth", "./internal/codec", "./internal/wait"})
	for directory, allowed := range map[string][]string{"certificate": formats, "client": client, "enforce": client, "keys": keys} {
		for _, importPath := range listImports(t, "linux", "Deps", directory) {
			if strings.HasPrefix(importPath, "./") && !isUnderAny(importPath, allowed) {
				t.Errorf("%s depends on %s, expected only %v", directory, importPath, allowed)
			}
		}
	}
}

func TestProductLinksNoTestOrFaultInjectionCode(t *testing.T) {
	forbidden := []string{
		"testing", "./test", "./internal/lab", "./internal/sim", "./internal/lab/history", "./internal/testutil/memdisk",
		"./internal/testutil/apitest", "./internal/testutil/chaintest", "./internal/testutil/counciltest", "./internal/testutil/statetest", "./internal/testutil/require",
	}
	for _, operatingSystem := range []string{"linux", "darwin", "windows"} {
		for _, importPath := range listImports(t, operatingSystem, "Deps", "cmd/bulwark") {
			if isUnderAny(importPath, forbidden) {
				t.Errorf("cmd/bulwark for %s links %s", operatingSystem, importPath)
			}
		}
	}
}

// A simulation is reproducible from its seed only if the replica's caller
// supplies all input, output, concurrency and randomness.
func TestConsensusImportsNoSourceOfNondeterminism(t *testing.T) {
	forbidden := []string{"context", "crypto/rand", "math/rand", "net", "os", "runtime", "sync", "syscall"}
	for _, directory := range []string{"internal/consensus", "internal/consensus/clock", "internal/consensus/evidence", "internal/mempool", "internal/pacemaker", "internal/relay", "internal/replica", "internal/wire"} {
		for _, importPath := range listImports(t, "linux", "Imports", directory) {
			if isUnderAny(importPath, forbidden) {
				t.Errorf("%s imports %s", directory, importPath)
			}
		}
	}
}
