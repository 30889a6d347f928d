package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// readShellBlocks returns the sh blocks of a page of the manual, up to its measurements.
func readShellBlocks(page string) (blocks []string) {
	text, _, _ := strings.Cut(string(require.Value(os.ReadFile("../../docs/"+page))), "\n## Measurements")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runScript runs script in directory with bulwark on its PATH, and returns its output. Every command must succeed.
func runScript(t *testing.T, directory, script string, variables ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	command.Dir = directory
	command.Env = append(variables, "TZ=UTC", "PATH="+filepath.Dir(counciltest.BuildBinary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v\n%s", script, err, output)
	}
	return string(output)
}

// unattendedShell answers the prompts of the guides' commands, raises their timeouts, and skips what needs root.
const unattendedShell = `
bulwark() {
	case $1 in
	enroll | keygen) command bulwark "$@" --no-passphrase ;;
	governance) command bulwark "$@" --timeout 2m | tee report || test "$?" = 5; ID=$(awk '$1 == "id" { print $2 }' report) ;;
	review) command bulwark "$@" --yes --timeout 2m ;;
	request | get | pending | exec | redeem | revoke | doctor) command bulwark "$1" --timeout 2m "${@:2}" ;;
	*) command bulwark "$@" ;;
	esac
}
runuser() { "${@:4}"; }
chown() { :; }
systemctl() { :; }
`

func requireMatch(t *testing.T, output, pattern string) []string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("the output does not match %s:\n%s", pattern, output)
	}
	return match
}

func TestEngineersGuide(t *testing.T) {
	t.Parallel()
	council, directory, blocks := counciltest.Start(t, provision.Options{}), t.TempDir(), readShellBlocks("engineer.md")
	require.Equal(t, "the number of blocks", len(blocks), 10)
	setUp, selectTestCouncil, request, get, requestReviewed, review, use, breakGlass, requestLater, fleet :=
		blocks[0], blocks[1], blocks[2], blocks[3], blocks[4], blocks[5], blocks[6], blocks[7], blocks[8], blocks[9]
	require.NoError(t, os.Symlink(council.Directory, filepath.Join(directory, "council")))
	run := func(script string) string { return runScript(t, directory, unattendedShell+selectTestCouncil+script) }

	requireMatch(t, run("cp council/council.json .\n"+setUp+"test -s ada.enrollment"), `SHA256:`)
	id := requireMatch(t, run(request), `(?s)^APPROVED.* id +(\S+)`)[1]
	requireMatch(t, run("ID="+id+"\n"+get), `^APPROVED`)
	reviewed := run(strings.TrimSpace(requestReviewed) + ` &
		until ID=$(bulwark pending --json | jq -er '.pending[0].id'); do kill -0 $!; sleep 0.1; done
		` + review + strings.ReplaceAll(review, "eng-0001", "eng-0002") + "wait $!; bulwark verify firmware.cert")
	requireMatch(t, reviewed, `reviewers +eng-0001, eng-0002`)
	requireMatch(t, run(use), `opening to 20%`)
	requireMatch(t, run(breakGlass), `(?s)^APPROVED.*BREAK-GLASS`)
	requireMatch(t, run(strings.TrimSpace(requestLater)+" || test $? = 5"), `(?s)^PENDING.*T02:00:00Z`)
	requireMatch(t, run(fleet), `(?s)^APPROVED(.*ACCEPTED){3}`)
}

func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	directory, blocks := t.TempDir(), readShellBlocks("deployment.md")
	require.Equal(t, "the number of blocks", len(blocks), 6)
	createKeys, assemble, initialize, check, distribute := blocks[1], blocks[2], blocks[3], blocks[4], blocks[5] // the installation needs root
	sites := []string{"central", "north", "east", "south", "west"}
	basePort := require.Value(provision.FindFreeBasePort(len(sites)))
	// localize turns the commands for member 7 into those for a member on this machine.
	localize := func(script string, id int) string {
		formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+3*id+offset) }
		return strings.NewReplacer(
			"/var/lib/bulwark/07", fmt.Sprintf("members/%02d", id), "/var/lib/bulwark/genesis", fmt.Sprintf("genesis-%d", id),
			"--id 7 --site north", fmt.Sprintf("--id %d --site %s --metrics-listen %s", id, sites[id], formatAddress(2)),
			"north-1.grid.example:7100", formatAddress(0)+" --peer-listen "+formatAddress(0),
			"north-1.grid.example:7101", formatAddress(1)+" --api-listen "+formatAddress(1),
		).Replace(script)
	}
	run := func(script string) string { return runScript(t, directory, unattendedShell+script) }

	require.NoError(t, os.Symlink(require.Value(filepath.Abs("../../examples")), filepath.Join(directory, "examples")))
	run("mkdir members descriptors")
	for id := range sites {
		run(localize(createKeys+"cp /var/lib/bulwark/07/member.json ", id) + fmt.Sprintf("descriptors/%02d.json", id))
	}
	// fillKeys returns the CSV file of a page with a new key in each row that has one.
	fillKeys := func(page string) string {
		table := requireMatch(t, string(require.Value(os.ReadFile("../../docs/"+page))), "(?s)```csv\n(.*?)```")[1]
		for _, row := range regexp.MustCompile(`(?m)^([^,\n]+),.*ssh-ed25519`).FindAllStringSubmatch(table, -1) {
			publicKey := run("bulwark keygen " + row[1] + " >/dev/null 2>&1; cat " + row[1] + ".pub")
			table = strings.Replace(table, "ssh-ed25519 AAAAC3Nza...", strings.TrimSpace(publicKey), 1)
		}
		return table
	}
	principals := fillKeys("deployment.md")
	// Package counciltest reads the members' status as this principal.
	principals += "auditor-0,auditor," + run("mkdir keys; bulwark keygen auditor-0 --out keys/auditor-0 >/dev/null 2>&1; cat keys/auditor-0.pub")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "principals.csv"), []byte(principals), 0o600))
	councilID := requireMatch(t, run(assemble), `\b[0-9a-f]{64}\b`)[0]
	for id := range sites {
		run("COUNCIL_ID=" + councilID + "\n" + localize(initialize, id))
	}
	run("cp genesis/council.json .")
	counciltest.Open(t, directory, counciltest.BuildBinary(t))
	requireMatch(t, run(localize(check, 0)), `APPROVED`)
	run(distribute + "test -s council.json.confirmed")

	// The help desk's page continues with the same council.
	blocks = readShellBlocks("helpdesk.md")
	require.Equal(t, "the number of blocks of helpdesk.md", len(blocks), 3)
	importStaff, suspendLeavers, enroll := blocks[0], blocks[1], blocks[2]
	require.NoError(t, os.WriteFile(filepath.Join(directory, "staff.csv"), []byte(fillKeys("helpdesk.md")), 0o600))
	enrolled := run(importStaff + enroll + "bulwark request --key zoe --action pump.start --resource pump/east/0002\n" +
		"grep -e ^principal -e engineer staff.csv >engineers.csv\n" + suspendLeavers)
	requireMatch(t, enrolled, `(?s)(the request is ACCEPTED.*){2}APPROVED.*SUSPENDS admin: "eve"`)
}
