package latency

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

// Exit codes of the commands.
const (
	exitDenied  = 3
	exitPending = 5
)

// The large registry is imported in files within the limits of one proposal.
const (
	resourceFileCount, resourceRowCount   = 16, 31_250
	principalFileCount, principalRowCount = 10, 4000
)

// council has 31 members on the national WAN, and one executable for them and for its commands.
type council struct {
	executable, directory string
	sites                 []*site
}

func startCouncil(b *testing.B, executable string) *council {
	profile, err := wan.LoadProfile("../../examples/national-wan.json")
	require.NoError(b, err)
	c := &council{executable, filepath.Join(b.TempDir(), "council"), startNetwork(b, profile)}
	var hosts []string
	for _, s := range c.sites {
		hosts = append(hosts, s.address)
	}
	require.NoError(b, c.runCommand(c.sites[0], "", 0, "init", "--dir", c.directory, "--hosts", strings.Join(hosts, ",")))
	pinned, err := certificate.LoadCouncil(provision.GetCouncilPath(c.directory))
	require.NoError(b, err)
	counciltest.Launch(b, localcouncil.Options{Directory: c.directory, Command: func(id certificate.MemberID, directory string) *exec.Cmd {
		member, _ := pinned.Membership().Find(id)
		host, _, _ := strings.Cut(member.APIAddress, ":")
		namespace := fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), c.sites[slices.Index(hosts, host)].namespace.Fd())
		return exec.Command("nsenter", append([]string{namespace}, localcouncil.NewMemberCommand(executable)(id, directory).Args...)...)
	}})
	require.NoError(b, c.runCommand(c.sites[0], requester, 0, slices.Concat(openingArguments, []string{"--context", "percent=20", "--timeout", "1m"})...))
	time.Sleep(3 * time.Second) // for the members beyond the quorum
	return c
}

func (c *council) runCommand(at *site, principal string, expectedExitCode int, arguments ...string) error {
	var output bytes.Buffer
	command := exec.Command(c.executable, arguments...)
	command.Env = append(os.Environ(), "BULWARK_COUNCIL="+provision.GetCouncilPath(c.directory), "BULWARK_KEY="+provision.GetKeyPath(c.directory, principal))
	command.Stdout, command.Stderr = &output, &output
	if err := at.runInside(command.Run); command.ProcessState.ExitCode() != expectedExitCode {
		return errors.Join(fmt.Errorf("bulwark %q: expected exit code %d\n%.2000s", arguments, expectedExitCode, &output), err)
	}
	return nil
}

func (c *council) connectClient(b *testing.B, at *site) *client.Client {
	pinned, err := certificate.LoadCouncil(provision.GetCouncilPath(c.directory))
	require.NoError(b, err)
	connected := client.New(pinned, client.Options{Dial: at.dialMember})
	b.Cleanup(connected.Close)
	return connected
}

func (c *council) loadSigner(b *testing.B, principal string) client.Signer {
	key, err := keys.ReadEd25519(provision.GetKeyPath(c.directory, principal))
	require.NoError(b, err)
	return client.NewKeySigner(principal, key)
}

// growRegistry adds 500,000 resources and 40,000 principals. Each file has its
// own administrator, since one may make only a few large proposals a minute.
func (c *council) growRegistry(b *testing.B) {
	formatPrincipal := func(name, role string) (string, ed25519.PrivateKey) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(b, err)
		text, err := keys.FormatPublicKey(publicKey)
		require.NoError(b, err)
		return fmt.Sprintf("%s,%s,%s", name, role, strings.TrimSpace(text)), privateKey
	}
	const principalHeader = "principal,roles,public_key"
	getLoader := func(file int) string { return fmt.Sprint("loader-", file) }
	rows := []string{principalHeader}
	for file := range resourceFileCount + principalFileCount {
		row, key := formatPrincipal(getLoader(file), certificate.RoleAdministrator)
		require.NoError(b, keys.WriteKeyPair(provision.GetKeyPath(c.directory, getLoader(file)), key, getLoader(file), nil))
		rows = append(rows, row)
	}
	c.importRows(b, "admin-0", rows)
	for file := range resourceFileCount {
		rows = []string{"resource,critical:bool"}
		for index := range resourceRowCount {
			rows = append(rows, fmt.Sprintf("breaker/site%d/%07d,false", index%100, file*resourceRowCount+index))
		}
		c.importRows(b, getLoader(file), rows)
	}
	for file := range principalFileCount {
		rows = []string{principalHeader}
		for index := range principalRowCount {
			row, _ := formatPrincipal(fmt.Sprintf("staff-%d-%d", file, index), "engineer")
			rows = append(rows, row)
		}
		c.importRows(b, getLoader(resourceFileCount+file), rows)
	}
}

func (c *council) importRows(b *testing.B, proposer string, rows []string) {
	path, id := filepath.Join(c.directory, "import.csv"), certificate.NewRequestID(time.Now()).String()
	require.NoError(b, os.WriteFile(path, []byte(strings.Join(rows, "\n")), 0o600))
	require.NoError(b, c.runCommand(c.sites[0], proposer, exitPending, "governance", "import", path, "--id", id, "--timeout", "2m"))
	require.NoError(b, c.runCommand(c.sites[0], "admin-1", 0, "review", "--principal", proposer, "--id", id, "--approve", "--yes", "--timeout", "2m"))
}
