//go:build ignore

package main

// Member processes, each in its own network namespace behind a router namespace.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var siteNames = []string{"central", "north", "east", "south", "west"}

type Machine struct {
	id, slot, siteIndex int
	directory, address  string
	process             *os.Process
	exited              chan struct{}
	isStopExpected      *atomic.Bool
	hasBackup           bool
	isUpgraded          bool
	clockOffset         time.Duration
	agentInput          io.Writer
	agentFaults         []map[string]any
	commandPrefix       []string
}

func (m *Machine) String() string { return strconv.Itoa(m.id) }

var (
	machines  []*Machine
	slotCount int
	// routerRules holds the selectors of the blackhole rules in force.
	routerRules []string
	httpClient  = &http.Client{Timeout: time.Second}
)

func runCommand(input string, arguments ...string) (string, int) {
	ctx, cancel := context.WithTimeout(context.Background(), 120*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	output, _ := command.CombinedOutput()
	return strings.TrimSpace(string(output)), command.ProcessState.ExitCode()
}

func requireCommand(input string, arguments ...string) string {
	output, code := runCommand(input, arguments...)
	if code != 0 {
		panic(fmt.Errorf("%v: exit code %d: %s", arguments, code, output))
	}
	return output
}

func runBulwark(arguments ...string) (string, int) {
	return runCommand("", append([]string{getBinary()}, arguments...)...)
}
func requireBulwark(arguments ...string) string {
	return requireCommand("", append([]string{getBinary()}, arguments...)...)
}

// getClientAddress returns the source address of the clients at a site. Index 5 is never cut off.
func getClientAddress(siteIndex int) string { return fmt.Sprint("10.1.0.", 10+siteIndex) }

func createNetwork() {
	requireCommand("", "mount", "-t", "tmpfs", "tmpfs", "/run")
	script := "link set lo up\nnetns add router\nlink add eth0 type veth peer name clients netns router\n"
	for index := 5; index >= 0; index-- {
		script += "addr add " + getClientAddress(index) + "/24 dev eth0\n"
	}
	requireCommand(script+"link set eth0 up\nroute add 10.0.0.0/16 via 10.1.0.1\n", "ip", "-batch", "-")
	requireCommand("addr add 10.1.0.1/24 dev clients\nlink set clients up\n", "ip", "-n", "router", "-batch", "-")
	requireCommand("", "ip", "netns", "exec", "router", "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
}

func createMachine(id int) *Machine {
	m := &Machine{isUpgraded: len(sessions) > 0, id: id, slot: slotCount, siteIndex: id % 5, directory: fmt.Sprintf("m%02d-slot%d", id, slotCount), address: fmt.Sprintf("10.0.%d.2", slotCount)}
	slotCount++
	m.configureLink(0, 0)
	requireCommand("", "ip", "netns", "add", fmt.Sprint("m", m.slot))
	requireCommand(fmt.Sprintf("link add v%[1]d type veth peer name eth0 netns m%[1]d\naddr add 10.0.%[1]d.1/24 dev v%[1]d\nlink set v%[1]d up\n", m.slot), "ip", "-n", "router", "-batch", "-")
	requireCommand(fmt.Sprintf("link set lo up\naddr add 10.0.%[1]d.2/24 dev eth0\nlink set eth0 up\nroute add 10.0.0.0/8 via 10.0.%[1]d.1\n", m.slot), "ip", "-n", fmt.Sprint("m", m.slot), "-batch", "-")
	requireBulwark("member", "keygen", "--dir", m.directory, "--id", fmt.Sprint(id), "--site", siteNames[m.siteIndex],
		"--peer-address", m.formatAddress(0), "--api-address", m.formatAddress(1), "--metrics-listen", m.formatAddress(2))
	return m
}

func (m *Machine) formatAddress(portOffset int) string {
	return fmt.Sprint(m.address, ":", *basePort+portOffset)
}

func startMachines(targets ...*Machine) {
	for _, m := range targets {
		if m.process != nil {
			select {
			case <-m.exited:
			default:
				m.process.Signal(syscall.SIGCONT)
				continue
			}
		}
		logFile := requireValue(os.OpenFile(filepath.Join(*outputDirectory, m.directory+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
		command := exec.Command("nsenter", fmt.Sprint("--net=/run/netns/m", m.slot), m.getProgram(), "member", "run", "--dir", m.directory, "--log-level", *logLevel)
		if *usesAgents {
			command = exec.Command("nsenter", fmt.Sprint("--net=/run/netns/m", m.slot), requireValue(os.Executable())+"-agent", "agent")
		}
		if *memberCores != "" {
			command = exec.Command("taskset", append([]string{"-c", *memberCores}, command.Args...)...)
		}
		if m.commandPrefix != nil {
			command = exec.Command(m.commandPrefix[0], slices.Concat(m.commandPrefix[1:], command.Args)...)
		}
		command.Stdout, command.Stderr = logFile, logFile
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *memberThreads))
		if *usesAgents {
			m.agentInput = requireValue(command.StdinPipe())
			m.sendAgentCommand()
		}
		requireSuccess(startWithClockOffset(command, m.clockOffset))
		logFile.Close()
		exited, isStopExpected := make(chan struct{}), new(atomic.Bool)
		m.process, m.exited, m.isStopExpected = command.Process, exited, isStopExpected
		go func() {
			err := command.Wait()
			checkCase("T7 no member exits by itself", isStopExpected.Load() || isInjectedExit(err), "%s at %.1f: %v", m.directory, getTime(), err)
			close(exited)
		}()
	}
}

func stopMachines(signal syscall.Signal, targets ...*Machine) {
	for _, m := range targets {
		if m.process != nil {
			m.isStopExpected.Store(true)
			m.process.Signal(signal)
		}
	}
	for _, m := range targets {
		if m.process != nil {
			select {
			case <-m.exited:
			case <-time.After(15 * time.Second):
				checkCase("L17 exit after SIGTERM", false, "%s still runs after 15 s", m.directory)
				m.process.Signal(syscall.SIGQUIT)
				<-m.exited
			}
			m.process = nil
		}
	}
}

func signalMachines(signal syscall.Signal, targets ...*Machine) {
	for _, m := range targets {
		if m.process != nil {
			m.process.Signal(signal)
		}
	}
}

func (m *Machine) wipeData() { requireSuccess(os.RemoveAll(m.directory + "/data")) }

// backUpData needs a stopped or paused process.
func (m *Machine) backUpData() {
	os.RemoveAll(m.directory + ".backup")
	requireCommand("", "cp", "-a", "--sparse=always", m.directory+"/data", m.directory+".backup")
	m.hasBackup = true
}

func (m *Machine) restoreData() {
	m.wipeData()
	requireSuccess(os.Rename(m.directory+".backup", m.directory+"/data"))
	m.hasBackup = false
}

func listAddresses(targets []*Machine) (addresses []string) {
	for _, m := range targets {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// dropPackets makes the router discard packets from sources to destinations that match selector, an `ip rule` suffix.
func dropPackets(sources, destinations []string, selector string) {
	var script bytes.Buffer
	table := 100 + len(routerRules)
	for _, destination := range destinations {
		fmt.Fprintf(&script, "route add blackhole %s table %d\n", destination, table)
		routerRules = append(routerRules, fmt.Sprintf("route del blackhole %s table %d", destination, table))
	}
	for _, source := range sources {
		fmt.Fprintf(&script, "rule add from %s %s table %d\n", source, selector, table)
		routerRules = append(routerRules, fmt.Sprintf("rule del from %s %s table %d", source, selector, table))
	}
	requireCommand(script.String(), "ip", "-n", "router", "-batch", "-")
}

func cutBothWays(first, second []string) {
	dropPackets(first, second, "")
	dropPackets(second, first, "")
}

func healNetwork() {
	for _, m := range machines {
		m.configureLink(0, 0)
	}
	if len(routerRules) > 0 {
		slices.Reverse(routerRules)
		requireCommand(strings.Join(routerRules, "\n")+"\n", "ip", "-n", "router", "-batch", "-")
		routerRules = nil
	}
}

func excludeMachines(all, excluded []*Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(all), func(m *Machine) bool { return slices.Contains(excluded, m) })
}

func (m *Machine) fetchOperationsPath(path string) (string, int) {
	response, err := httpClient.Get("http://" + m.formatAddress(2) + path)
	if err != nil {
		return err.Error(), 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body), response.StatusCode
}

func (m *Machine) fetchMetrics() map[string]float64 {
	text, _ := m.fetchOperationsPath("/metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); len(fields) == 2 {
			metrics[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return metrics
}

// waitUntilReady returns the /readyz answers of the targets that are not ready after timeout.
func waitUntilReady(targets []*Machine, timeout time.Duration) (failures []string) {
	deadline := time.Now().Add(timeout)
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, m := range targets {
		group.Go(func() {
			for {
				text, status := m.fetchOperationsPath("/readyz")
				if status == 200 {
					return
				}
				if time.Now().After(deadline) {
					mutex.Lock()
					failures = append(failures, fmt.Sprint(m, ": ", strings.TrimSpace(text)))
					mutex.Unlock()
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	group.Wait()
	return failures
}

func parseJSONField(text, field string) string {
	var object map[string]any
	for line := range strings.Lines(text) {
		if json.Unmarshal([]byte(line), &object) == nil && object[field] != nil {
			return fmt.Sprint(object[field])
		}
	}
	return ""
}
