package cli_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestImportOf4000EngineersIsAtomic(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	var file strings.Builder
	file.WriteString("\ufeffPrincipal;Roles;Public Key;Grade:int\r\n")
	signers := make([]client.Signer, 4000)
	for i := range signers {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		keyText, err := keys.FormatPublicKey(publicKey)
		require.NoError(t, err)
		signers[i] = client.NewKeySigner(fmt.Sprintf("imported-%04d", i), privateKey)
		fmt.Fprintf(&file, "%s;engineer;%s;%d\r\n", signers[i].Principal(), keyText, i%7)
	}
	path := filepath.Join(t.TempDir(), "engineers.csv")

	// The file is well formed, but its last key belongs to an existing principal.
	usedKey, err := os.ReadFile(provision.GetKeyPath(council.Directory, "eng-0001") + ".pub")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%salias;engineer;%s;1\r\n", file.String(), strings.TrimSpace(string(usedKey))), 0o600))
	if denial := runBulwark(t, council, "admin-0", 3, "governance", "import", path, "--timeout="+counciltest.Timeout.String()); !strings.Contains(strings.Join(denial.Notes, "\n"), `put-principal "alias"`) {
		t.Errorf("notes of the denial are %q, expected the name of the bad row", denial.Notes)
	}
	councilClient, _ := council.Connect("eng-0000")
	ctx := counciltest.NewContext(t)
	if _, err := councilClient.Submit(ctx, signers[0], newPumpRequest(1)); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("request of the first row's principal returned %v, expected a refusal", err)
	}

	require.NoError(t, os.WriteFile(path, []byte(file.String()), 0o600))
	review := approveChange(t, council, "import", path)
	if shownCount := strings.Count(review.stderr, "put-principal"); shownCount != len(signers) {
		t.Errorf("the reviewer saw %d changes, expected %d", shownCount, len(signers))
	}
	council.WaitUntilReady()
	for _, signer := range []client.Signer{signers[0], signers[len(signers)-1]} {
		result, err := councilClient.Submit(ctx, signer, newPumpRequest(1))
		if err != nil || !result.Entry.IsApproval() {
			t.Errorf("request of %s returned %+v, %v; expected an approval", signer.Principal(), result, err)
		}
	}
}

// createMember runs the ceremony for a member that is not in the genesis, and
// returns the path of its descriptor.
func createMember(t *testing.T, council *counciltest.Council, id certificate.MemberID) string {
	t.Helper()
	port, err := provision.FindFreeBasePort(certificate.MinMemberCount)
	require.NoError(t, err)
	formatAddress := func(offset int) string { return "127.0.0.1:" + strconv.Itoa(port+offset) }
	directory := provision.GetMemberPath(council.Directory, id)
	require.NoError(t, os.RemoveAll(directory))
	runBulwark(t, council, "", 0, "member", "keygen", "--dir", directory, "--id", strconv.Itoa(int(id)), "--site", "north",
		"--peer-address", formatAddress(0), "--peer-listen", formatAddress(0), "--api-address", formatAddress(1), "--api-listen", formatAddress(1), "--metrics-listen", formatAddress(2))
	runBulwark(t, council, "", 0, "member", "init", "--dir", directory, "--genesis", council.Directory, "--council-id", council.Pinned.ID().String())
	return filepath.Join(directory, provision.DescriptorFile)
}

func TestMembershipChangesUnderLoad(t *testing.T) {
	council := counciltest.Start(t, provision.Options{MemberCount: 7})
	approvalPath := filepath.Join(t.TempDir(), "approval.cert")
	approval := runBulwark(t, council, "eng-0000", 0, "request", "--action", "pump.start", "--resource", "pump/east/0001", "--out", approvalPath)
	councilClient, engineer := council.Connect("eng-0000")
	requests := startLoad(counciltest.NewContext(t), councilClient, engineer)
	defer requests.stop()

	// Every key is rotated, and one member is offline until the end.
	const offlineID, replacedID, addedID = 6, 0, 7
	council.Kill(offlineID)
	rotation := []string{"put-members"}
	for _, member := range council.Pinned.Membership().Members() {
		directory := provision.GetMemberPath(council.Directory, member.ID)
		runBulwark(t, council, "", 0, "member", "rotate", "--dir", directory)
		rotation = append(rotation, filepath.Join(directory, provision.DescriptorFile))
	}
	approveChange(t, council, rotation...)
	requests.waitForResults(t, 50)

	// One member is lost and replaced, one is added and another is removed.
	council.Kill(replacedID)
	for _, id := range []certificate.MemberID{replacedID, addedID} {
		descriptorPath := createMember(t, council, id)
		require.NoError(t, council.StartMembers(id))
		approveChange(t, council, "put-members", descriptorPath)
		council.WaitUntilReady()
	}
	// With a second machine gone, the offline member could not return beside f crashes.
	timeout := "--timeout=" + counciltest.Timeout.String()
	removal := runBulwark(t, council, "admin-0", 5, "governance", "remove-members", "3", "--force", timeout)
	runBulwark(t, council, "admin-1", 0, "review", "--principal", "admin-0", "--id", removal.ID, "--approve", "--yes", "--force", timeout)
	runBulwark(t, council, "admin-0", 0, "get", "--id", removal.ID, "--wait", timeout)
	council.Stop(3)
	council.Restart(offlineID)
	requests.waitForResults(t, 50)
	requests.stop()
	if len(requests.errs) > 0 {
		t.Errorf("%d requests failed, the first with %v", len(requests.errs), requests.errs[0])
	}

	// An auditor follows the changes from the genesis pin, and reproduces every decision.
	runBulwark(t, council, "auditor-0", 0, "audit", "replay", "--full")
	if archived := runBulwark(t, council, "", 0, "audit", "check", approvalPath); archived.Index != approval.Index {
		t.Errorf("the certificate of the retired keys is at index %d, expected %d", archived.Index, approval.Index)
	}

	// exec updates the genesis pin, which then refuses the retired keys.
	execArguments := []string{"exec", "--action", "pump.start", "--resource", "pump/east/0001", approvalPath, "--", "true"}
	if output, err := newBulwarkCommand(t, council, "device-0", execArguments...).CombinedOutput(); err != nil {
		t.Errorf("exec with the genesis pin returned %v: %s", err, output)
	}
	if refusal := runBulwark(t, council, "", 1, "verify", approvalPath); !strings.Contains(refusal.stderr, "superseded membership") {
		t.Errorf("verify of the old certificate printed %q", refusal.stderr)
	}
	if output, err := newBulwarkCommand(t, council, "device-0", execArguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), "already_redeemed") {
		t.Errorf("a second exec with the current pin returned %v: %s", err, output)
	}
	runBulwark(t, council, "eng-0000", 0, "get", "--id", approval.ID, "--out", approvalPath)
	if fresh := runBulwark(t, council, "", 0, "verify", approvalPath); fresh.Index != approval.Index {
		t.Errorf("fresh certificate has index %d, expected %d", fresh.Index, approval.Index)
	}
}
