package membership

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	unitPath = "../../deploy/bulwark-member@.service"
	// allowedCallsVariable makes the test binary install a filter that allows these system calls, and execute its arguments.
	allowedCallsVariable = "BULWARK_TEST_ALLOWED_SYSTEM_CALLS"
)

var filterLinePattern = regexp.MustCompile(`(?m)^SystemCallFilter=(~?)(.+)$`)

// listAllowedCalls returns the system calls that the unit allows, or nil if systemd-analyze is not installed.
var listAllowedCalls = sync.OnceValue(func() []string {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		return nil
	}
	isAllowed := map[string]bool{}
	for _, match := range filterLinePattern.FindAllStringSubmatch(string(require.Value(os.ReadFile(unitPath))), -1) {
		for _, name := range expandCallGroups(strings.Fields(match[2])) {
			isAllowed[name] = match[1] == ""
		}
	}
	knownCalls := require.Value(arch.GetInfo("")).SyscallNames
	maps.DeleteFunc(isAllowed, func(name string, allowed bool) bool {
		_, isKnown := knownCalls[name]
		return !allowed || !isKnown
	})
	return slices.Sorted(maps.Keys(isAllowed))
})

// expandCallGroups replaces each name such as @privileged by the system calls of that group.
func expandCallGroups(names []string) (calls []string) {
	for _, name := range names {
		if !strings.HasPrefix(name, "@") {
			calls = append(calls, name)
			continue
		}
		output := require.Value(exec.Command("systemd-analyze", "syscall-filter", name).Output())
		for _, line := range strings.Split(string(output), "\n")[1:] {
			if !strings.Contains(line, "#") {
				calls = append(calls, expandCallGroups(strings.Fields(line))...)
			}
		}
	}
	return calls
}

// applyUnitFilter returns a command that runs command under the unit's system call filter.
// A filtered call kills the process, as under the unit of the first five releases, so that no test can overlook one.
func applyUnitFilter(command *exec.Cmd) *exec.Cmd {
	if listAllowedCalls() == nil {
		return command
	}
	launcher := exec.Command(require.Value(os.Executable()), append([]string{command.Path}, command.Args[1:]...)...)
	launcher.Env = append(os.Environ(), allowedCallsVariable+"="+strings.Join(listAllowedCalls(), " "))
	return launcher
}

// runLauncher does not return in a process that applyUnitFilter has described.
func runLauncher() {
	allowedCalls := strings.Fields(os.Getenv(allowedCallsVariable))
	if len(allowedCalls) == 0 {
		return
	}
	err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionKillProcess,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionAllow, Names: allowedCalls}},
	}})
	if err == nil {
		err = syscall.Exec(os.Args[1], os.Args[1:], os.Environ())
	}
	panic(fmt.Sprintf("run %s under the unit's system call filter: %v", os.Args[1], err))
}

func TestMembersRunUnderTheUnitsSystemCallFilter(t *testing.T) {
	if listAllowedCalls() == nil {
		t.Skip("systemd-analyze is not installed, so the members of this package run without a filter")
	}
	chown := applyUnitFilter(exec.Command("chown", fmt.Sprint(os.Getuid()), t.TempDir()))
	if err := chown.Run(); chown.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGSYS {
		t.Fatalf("chown ended with %v under the filter, expected SIGSYS", err)
	}

	c := startCouncil(t, 4)
	c.changeMembership("put-members", c.rotateKeys(3))
	for _, member := range c.Pinned.Membership().Members() {
		path := filepath.Join(provision.GetMemberPath(c.Directory, member.ID), memberdir.CouncilFile)
		c.WaitUntil(path+" has the change", func() bool {
			require.Equal(t, "the number of running members", len(c.ListRunning()), 4)
			return require.Value(certificate.LoadCouncil(path)).Membership().Sequence() == 1
		})
	}
	c.checkQuorumWith(3)
}
