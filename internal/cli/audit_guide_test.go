package cli_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

// auditedEvents are what the guide's questions are about.
const auditedEvents = `
run() { local key=$1 expected=$2 code=0; shift 2; bulwark "$@" --key "$KEYS/$key" --timeout 2m || code=$?; test $code = $expected; }
propose() { run admin-1 0 review --principal admin-0 --id "$(run admin-0 5 governance "$@" --json | jq -r .id)" --approve --yes; }
run eng-0000 0 request --action floodgate.open --resource floodgate/north/0001 --context percent=20 --out approval.cert
run device-0 0 redeem approval.cert
printf 'pump/north/%04d\n' 1 2 3 > pumps.txt
run eng-0000 0 request --action pump.start --resources-file pumps.txt --out fleet.cert
run device-0 0 redeem --resource pump/north/0002 fleet.cert
id=$(run eng-0000 5 request --action firmware.push --resource rtu/north/0001 --json | jq -r .id)
for reviewer in eng-0001 eng-0002; do run $reviewer 0 review --principal eng-0000 --id $id --approve --yes; done
run responder-0 0 request --action firmware.push --resource rtu/north/0002 --break-glass --reason flood
propose put-principal eng-0002 --role engineer --role manager
propose delete-resource breaker/central/hospital
run auditor-0 0 policy show > changed.cedar
echo '// changed' >> changed.cedar
propose set-policy changed.cedar
`

func TestAuditorsGuide(t *testing.T) {
	t.Parallel()
	council, directory := counciltest.Start(t, provision.Options{}), t.TempDir()
	keys := filepath.Join(council.Directory, "keys")
	runShell := func(script string, variables ...string) string {
		t.Helper()
		return runScript(t, directory, script, append(variables, "BULWARK_COUNCIL="+provision.GetCouncilPath(council.Directory))...)
	}
	blocks := readShellBlocks("audit.md")
	runShell(auditedEvents, "KEYS="+keys)
	mirrored := runShell(blocks[0], "BULWARK_KEY="+filepath.Join(keys, "auditor-0"))
	entryCount := regexp.MustCompile(`holds (\d+) entries`).FindStringSubmatch(mirrored)[1]
	council.Stop(council.ListRunning()...)

	// The keys are parts of the blocks whose output must match.
	expectations := map[string]string{
		"replay --full":         `decisions of ` + entryCount + ` entries from index 0(?s).*complete up to 20`,
		"floodgate/north/0001":  `eng-0000 +floodgate.open +floodgate/north/0001 +approved \(permitted\) +- +redeemed by device-0`,
		"sha256sum":             `"reviews":\[\{"principal":"eng-0001","verdict":"approve".*"principal":"eng-0002".*"use":"unused"`,
		"principals eng-0002":   `eng-0002 +active +engineer +SHA256(?s).*breaker/central/hospital.*put-principal`,
		"--break-glass":         `responder-0 +firmware.push +rtu/north/0002 +approved \(break_glass\).*"flood"`,
		"duckdb":                `entry_count\n` + entryCount + `\n(?s).*eng-0001,rtu/north/0001,approve,1\n.*\d+,eng-0000,20\n.*eng-0000,action,approved\n\d+,device-0,redeem,accepted\n`,
		"audit verify":          `(?s)(is in the log that [34] members cosigned.*){2}`,
		"audit check":           `is in the log(?s).*floodgate.open`,
		"--out entries.jsonl\n": `entries.jsonl holds ` + entryCount + ` entries`,
	}
	for _, block := range blocks[1:] {
		if _, err := exec.LookPath("duckdb"); err != nil && strings.Contains(block, "duckdb") {
			defer t.Skip("all blocks passed but that of duckdb, which is not on PATH; .ci/run installs it")
			delete(expectations, "duckdb")
			continue
		}
		output := runShell(block)
		for part, expected := range expectations {
			if !strings.Contains(block, part) {
				continue
			}
			if delete(expectations, part); !regexp.MustCompile(expected).MatchString(output) {
				t.Errorf("%s\nprinted\n%s\nexpected %s", block, output, expected)
			}
		}
	}
	if len(expectations) > 0 {
		t.Errorf("the guide has no block for %v", expectations)
	}
	runShell(`echo "$(jq -r .policy_digest push.json)  then.cedar" | sha256sum --check; cmp then.cedar first.cedar
		bulwark policy show --source mirror | cmp - changed.cedar`)
}
