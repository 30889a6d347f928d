package repository

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	modulePath    = "github.com/bulwark-council/bulwark/"
	rootDirectory = "../.."
)

// listImports returns the Imports (direct) or the Deps (transitive) of each package of this module, by its directory.
func listImports(t *testing.T, operatingSystem, field string) map[string][]string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", "list", "-e", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, "./...")
	command.Dir, command.Env, command.Stderr = rootDirectory, append(os.Environ(), "GOOS="+operatingSystem), t.Output()
	output, err := command.Output()
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		imports[strings.TrimPrefix(fields[0], modulePath)] = fields[1:]
	}
	if err != nil || len(imports["cmd/bulwark"]) == 0 {
		t.Fatalf("go list printed %q: %v", output, err)
	}
	return imports
}

// isUnderAny reports whether importPath is one of roots, or below one.
func isUnderAny(importPath string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(importPath+"/", root+"/") })
}

// A layer is a set of packages, and all the others of this module that they may depend on, also indirectly.
type layer struct{ packages, allowed string }

const (
	formatPackages     = "certificate internal/codec internal/merkle "
	queryFramePackages = "internal/queryframe internal/transport/nonblock "
	keyPackages        = formatPackages + "keys internal/disk "
	clientPackages     = keyPackages + "client proto/... internal/auth internal/describe internal/pinfile internal/trustroot internal/wait internal/roundrobin internal/resolver internal/failover " + queryFramePackages
	statePackages      = formatPackages + "internal/state internal/policy "
	signerPackages     = formatPackages + "internal/signer internal/wire internal/wal internal/disk "
	consensusPackages  = statePackages + signerPackages + "internal/consensus/... "
	storagePackages    = formatPackages + "internal/ledger/segment internal/ledger/logstore internal/disk "
	ledgerPackages     = statePackages + storagePackages + "internal/ledger/... internal/wait "
	replicaPackages    = consensusPackages + storagePackages + "internal/roundrobin internal/peers internal/pacemaker internal/deadline internal/mempool internal/ordering internal/relay internal/replica "
	listenerPackages   = consensusPackages + "internal/roundrobin internal/mempool internal/admission internal/auth internal/wait proto/... " + queryFramePackages
	serverPackages     = replicaPackages + ledgerPackages + "internal/admission internal/api/... internal/auth internal/describe proto/... " + queryFramePackages
	memberPackages     = serverPackages + keyPackages + "internal/resolver internal/transport internal/pinfile internal/trustroot internal/member/... "
	auditPackages      = clientPackages + ledgerPackages + "internal/changeset internal/audit/logrecord internal/audit/mirror internal/audit/export "
	provisionPackages  = clientPackages + statePackages + signerPackages + storagePackages + "internal/provision/... internal/member/memberdir examples/policy "
	toolPackages       = memberPackages + auditPackages + provisionPackages + "enforce internal/audit internal/console internal/enrollment internal/doctor internal/governance internal/notify internal/supervisor internal/cli/... "
)

// layers lists every package of the product, lowest first.
var layers = []layer{
	{"internal/codec internal/merkle internal/disk internal/wait internal/roundrobin internal/resolver internal/supervisor internal/transport/nonblock", ""},
	{"proto/...", "proto/..."},
	{"internal/queryframe", queryFramePackages},
	{"certificate internal/auth internal/describe internal/wire internal/policy internal/consensus/clock internal/consensus/evidence", formatPackages},
	{"internal/trustroot", formatPackages + "internal/auth internal/wait proto/..."},
	{"keys internal/enrollment internal/member/memberdir internal/pinfile", keyPackages},
	{"internal/failover", formatPackages + "internal/roundrobin internal/wait proto/..."},
	{"client enforce", clientPackages},
	{"internal/state", statePackages},
	{"internal/wal internal/signer", signerPackages},
	{"internal/transport", formatPackages + "internal/auth internal/wait internal/resolver internal/transport/nonblock"},
	{"internal/consensus internal/peers", consensusPackages},
	{"internal/pacemaker internal/deadline internal/relay", consensusPackages + "internal/peers"},
	{"internal/mempool", consensusPackages + "internal/roundrobin"},
	{"internal/ordering", consensusPackages + "internal/roundrobin internal/mempool internal/peers internal/pacemaker internal/deadline"},
	{"internal/admission", consensusPackages + "internal/roundrobin internal/mempool"},
	{"internal/ledger/segment", formatPackages + "internal/disk"},
	{"internal/ledger/logstore", storagePackages},
	{"internal/ledger/archive", storagePackages + "internal/resolver"},
	{"internal/ledger/assignment", formatPackages},
	{"internal/ledger internal/ledger/approverproof internal/ledger/statesync", ledgerPackages},
	{"internal/ledger/searchindex", ledgerPackages + "internal/describe"},
	{"internal/replica", replicaPackages},
	{"internal/api/listener", listenerPackages},
	{"internal/api/prover internal/api/submit internal/api/query", listenerPackages + replicaPackages + "internal/api/listener internal/api/prover internal/describe"},
	{"internal/api/...", serverPackages},
	{"internal/member", memberPackages},
	{"internal/audit/mirror", storagePackages + statePackages},
	{"internal/audit/logrecord internal/audit/export", clientPackages + storagePackages + statePackages + "internal/changeset internal/audit/logrecord"},
	{"internal/changeset internal/audit", auditPackages},
	{"examples/policy internal/provision/...", provisionPackages},
	{"internal/doctor internal/governance", provisionPackages + "internal/doctor internal/consensus/clock"},
	{"internal/notify", auditPackages + "internal/audit"},
	{"internal/console", clientPackages + "internal/changeset internal/enrollment internal/policy"},
	{"internal/cli/... cmd/bulwark", toolPackages},
}

// testPackages are in no layer, so the product cannot link them.
const testPackages = "internal/sim internal/lab/... internal/testutil/... cmd/bulwark-lab examples/... test/... verifiers"

// matchesAny reports whether directory matches one of the space-separated patterns, as the go command reads them.
func matchesAny(directory, patterns string) bool {
	return slices.ContainsFunc(strings.Fields(patterns), func(pattern string) bool {
		root, isTree := strings.CutSuffix(pattern, "/...")
		return directory == root || isTree && isUnderAny(directory, []string{root})
	})
}

func TestPackagesDependOnlyOnTheirLayer(t *testing.T) {
	for _, operatingSystem := range []string{"linux", "darwin", "windows"} {
		for directory, dependencies := range listImports(t, operatingSystem, "Deps") {
			index := slices.IndexFunc(layers, func(candidate layer) bool { return matchesAny(directory, candidate.packages) })
			if index < 0 {
				if !matchesAny(directory, testPackages) {
					t.Errorf("%s is in no layer; add it here and to docs/architecture.md", directory)
				}
				continue
			}
			for _, importPath := range dependencies {
				dependency, isLocal := strings.CutPrefix(importPath, modulePath)
				if importPath == "testing" || isLocal && !matchesAny(dependency, layers[index].allowed) {
					t.Errorf("%s for %s depends on %s, which its layer does not allow", directory, operatingSystem, dependency)
				}
			}
		}
	}
}

func TestArchitecturePageNamesEveryProductPackage(t *testing.T) {
	page := string(require.Value(os.ReadFile(rootDirectory + "/docs/architecture.md")))
	for directory := range listImports(t, "linux", "Imports") {
		if !matchesAny(directory, testPackages+" proto/bulwark/...") && !strings.Contains(page, "`"+strings.TrimPrefix(directory, "internal/")+"`") {
			t.Errorf("docs/architecture.md does not name %s", directory)
		}
	}
}

// parseDependencyGraph returns the packages that each one of the page's graph reaches. A line is "a, b ─▶ c, d".
func parseDependencyGraph(page string) map[string][]string {
	reachable := map[string][]string{}
	for _, line := range slices.Backward(strings.Split(page, "\n")) { // an arrow points to a later line
		sources, targets, isEdge := strings.Cut(line, " ─▶ ")
		if !isEdge {
			continue
		}
		for source := range strings.SplitSeq(sources, ", ") {
			for target := range strings.SplitSeq(targets, ", ") {
				reachable[target] = slices.Clip(reachable[target]) // adds the key of a package without arrows
				reachable[source] = slices.Concat(reachable[source], []string{target}, reachable[target])
			}
		}
	}
	return reachable
}

func TestArchitecturePageShowsTheDependencyGraph(t *testing.T) {
	reachable := parseDependencyGraph(string(require.Value(os.ReadFile(rootDirectory + "/docs/architecture.md"))))
	comparedCount := 0
	for directory, dependencies := range listImports(t, "linux", "Deps") {
		source := strings.TrimPrefix(directory, "internal/")
		if _, isShown := reachable[source]; !isShown {
			continue
		}
		comparedCount++
		for target := range reachable {
			isDependency := slices.Contains(dependencies, modulePath+target) || slices.Contains(dependencies, modulePath+"internal/"+target)
			if isDependency != slices.Contains(reachable[source], target) {
				t.Errorf("%s depends on %s: %t, but the graph in docs/architecture.md shows the opposite", source, target, isDependency)
			}
		}
	}
	if comparedCount == 0 || comparedCount != len(reachable) {
		t.Errorf("%d of the %d packages in the graph exist", comparedCount, len(reachable))
	}
}

// A simulation is reproducible from its seed only if the replica's caller
// supplies all input, output, concurrency and randomness. Only the signer writes to a disk for it.
func TestConsensusImportsNoSourceOfNondeterminism(t *testing.T) {
	const deterministicPackages = "internal/admission internal/consensus/... internal/failover internal/mempool internal/ordering internal/pacemaker internal/peers internal/relay internal/replica internal/wire"
	forbidden := []string{"context", "crypto/rand", "math/rand", "net", "os", "runtime", "sync", "syscall", modulePath + "internal/disk", modulePath + "internal/wal"}
	for directory, imports := range listImports(t, "linux", "Imports") {
		for _, importPath := range imports {
			if matchesAny(directory, deterministicPackages) && isUnderAny(importPath, forbidden) {
				t.Errorf("%s imports %s", directory, importPath)
			}
		}
	}
}
