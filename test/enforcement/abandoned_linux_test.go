package enforcement

import (
	"encoding/json"
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var abandonedRedemptionPattern = regexp.MustCompile("If `bulwark get --id ([0-9a-f-]+)` shows it")

func TestExecNamesTheRedemptionThatItAbandons(t *testing.T) {
	c := startCouncil(t, provision.Options{Policy: `@attempts("2") permit (principal, action, resource);`})
	signalTwoMembers := func(signal syscall.Signal) {
		require.NoError(t, c.Signal(2, signal))
		require.NoError(t, c.Signal(3, signal))
	}
	var path string
	var redemption struct{ Index uint64 }
	// The other members confirm the membership only for 3 s after the halt, so a slow exec sends no redemption.
	c.WaitUntil("a redemption is accepted after exec has ended", func() bool {
		path = c.approvePumpStart(`{}`)
		signalTwoMembers(syscall.SIGSTOP)
		command := c.newCommand("device-0", "exec", "--timeout", "2s", "--action", "pump.start", "--resource", "pump/east/0001", path, "--", "true")
		output, _ := command.CombinedOutput() // the exit code is checked
		signalTwoMembers(syscall.SIGCONT)
		require.Equal(t, "the exit code without a quorum", command.ProcessState.ExitCode(), 4)
		c.approvePumpStart(`{}`) // the council decides again
		match := abandonedRedemptionPattern.FindSubmatch(output)
		if match == nil {
			return false
		}
		output, err := c.newCommand("device-0", "get", "--timeout", "1m", "--id", string(match[1])).Output()
		return err == nil && json.Unmarshal(output, &redemption) == nil
	})
	c.checkExec(3, "already_redeemed", path, "--", "true")
	require.NoError(t, c.newCommand("device-0", "result", "--timeout", "1m", "--redemption", fmt.Sprint(redemption.Index), "--exit-code", "1", path).Run())
	c.checkExec(0, "started", path, "--", "echo", "started")
}
