package enforcement

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) {
	if address := os.Getenv(receiverAddressVariable); address != "" {
		runReceiver(address)
	}
	counciltest.Main(m)
}

type council struct {
	*counciltest.Council
	t       testing.TB
	client  *client.Client
	signers map[string]client.Signer
}

func startCouncil(t testing.TB, options provision.Options) *council {
	c := &council{Council: counciltest.Start(t, options), t: t, signers: map[string]client.Signer{}}
	for _, principal := range []string{"device-0", "responder-0", "eng-0002", "eng-0001", "eng-0000"} {
		c.client, c.signers[principal] = c.Connect(principal)
	}
	return c
}

func (c *council) submit(principal string, request certificate.Request, expected certificate.Outcome) *client.Result {
	c.t.Helper()
	result, err := c.client.Submit(counciltest.NewContext(c.t), c.signers[principal], request)
	require.NoError(c.t, err)
	if result.Entry.Decision.Outcome != expected {
		c.t.Fatalf("got the decision %+v, expected %s", result.Entry.Decision, expected)
	}
	return result
}

// submitReview has one reviewer decide pending, and returns the decision.
func (c *council) submitReview(pending *client.Result, approve bool) *client.Result {
	request := pending.Entry.Request
	c.submit("eng-0002", certificate.Request{Kind: certificate.RequestReview, Target: request.AsTarget(), Approve: approve}, certificate.OutcomeAccepted)
	return require.Value(c.client.Wait(counciltest.NewContext(c.t), c.signers[request.Principal], request.Principal, request.ID))
}

// newCommand returns a bulwark command with the key of principal.
func (c *council) newCommand(principal, name string, arguments ...string) *exec.Cmd {
	flags := []string{name, "--json", "--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, principal)}
	return exec.CommandContext(c.t.Context(), counciltest.BuildBinary(c.t), append(flags, arguments...)...)
}

// startProcess waits for the first JSON value that command prints. kill sends SIGKILL, and also runs when the test ends.
func startProcess(t testing.TB, command *exec.Cmd, firstValue any) (kill func()) {
	t.Helper()
	output := require.Value(command.StdoutPipe())
	if _, isTest := t.(*testing.T); isTest && command.Stderr == nil {
		command.Stderr = t.Output()
	}
	require.NoError(t, command.Start())
	kill = func() {
		_ = command.Process.Kill() // it may have been killed before
		_ = command.Wait()
	}
	t.Cleanup(kill)
	require.NoError(t, json.NewDecoder(bufio.NewReader(output)).Decode(firstValue))
	return kill
}
