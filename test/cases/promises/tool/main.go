//go:build ignore

// Command history records what clients send and receive while members fail, and checks that record.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"
)

var (
	binaryDirectory = flag.String("binaries", "", "directory that holds bulwark")
	outputDirectory = flag.String("output", "", "new directory for the record and the members' logs")
	basePort        = flag.Int("base-port", 10000, "first of three ports, used inside private network namespaces")
	memberCount     = flag.Int("members", 7, "members at genesis")
	memberThreads   = flag.Int("member-threads", 4, "GOMAXPROCS of a member")
	clientCount     = flag.Int("clients", 5, "instances of client.Client, spread over the sites")
	seed            = flag.Uint64("seed", 1, "seed of the faults")
	plainRate       = flag.Float64("rate", 200, "plain requests a second")
	flowRate        = flag.Float64("flow-rate", 20, "other flows a second; a flow is 1 to 12 calls")
	readRate        = flag.Float64("read-rate", 0, "list reads a second of one more client, which submits nothing")
	auditInterval   = flag.Duration("audit-interval", time.Second, "delay between the runs of each audit command")
	burstSize       = flag.Int("burst-size", 200, "requests of each client in the step burst")
	overloadRate    = flag.Float64("overload-rate", 20000, "plain requests a second during the fault overload")
	duration        = flag.Duration("duration", time.Minute, "no round starts after this time")
	roundLimit      = flag.Int("rounds", 1000, "maximum number of rounds")
	faultDuration   = flag.Duration("fault-duration", 0, "duration of a fault (default: random, 0.3 to 8 s)")
	settleDuration  = flag.Duration("settle", 4*time.Second, "fault-free time after all members are ready again")
	callTimeout     = flag.Duration("call-timeout", time.Minute, "timeout of a client call")
	faultList       = flag.String("faults", "", "comma-separated faults; a+b applies both at once (default: all but overload)")
	usesTmpfs       = flag.Bool("tmpfs", true, "keep the members' data in memory")
	usesWAN         = flag.Bool("wan", false, "add round trips of 10 to 34 ms between sites; the faults slow and lossy need it")
	leaderOrder     = flag.String("leader-order", "", "governed order of the sites")
	checksLog       = flag.Bool("check-log", true, "download the logs and check the record against them; false checks only the waits")
	memberCores     = flag.String("member-cores", "", "CPU list of the members (default: that of this program)")
	logLevel        = flag.String("log-level", "info", "log level of the members")
	plantsViolation = flag.Bool("plant", false, "corrupt the record and the log before the check, to test the checker")

	startTime = time.Now()
)

// getTime returns the seconds since the program started.
func getTime() float64 { return time.Since(startTime).Seconds() }

type CheckResult struct {
	caseCount, violationCount int
	examples                  []string
}

var (
	checkMutex   sync.Mutex
	checkResults = map[string]*CheckResult{}
)

func checkCase(name string, isSatisfied bool, format string, arguments ...any) bool {
	checkMutex.Lock()
	defer checkMutex.Unlock()
	result := checkResults[name]
	if result == nil {
		result = &CheckResult{}
		checkResults[name] = result
	}
	if result.caseCount++; !isSatisfied {
		if result.violationCount++; len(result.examples) < 4 {
			result.examples = append(result.examples, fmt.Sprintf("%.600s", fmt.Sprintf(format, arguments...)))
		}
	}
	return isSatisfied
}

func printChecks() (violationCount int) {
	for _, name := range slices.Sorted(maps.Keys(checkResults)) {
		result := checkResults[name]
		fmt.Printf("CHECK\t%s\t%d\t%d\n", name, result.caseCount, result.violationCount)
		for _, example := range result.examples {
			fmt.Printf("VIOLATION %s (%d of %d): %s\n", name, result.violationCount, result.caseCount, example)
		}
		violationCount += result.violationCount
	}
	return violationCount
}

func main() {
	flag.Parse()
	if os.Getenv("HISTORY_IS_WAN") != "" {
		forwardPackets()
	}
	if os.Getenv("HISTORY_IS_ISOLATED") == "" {
		// The PID namespace ends every member when this process ends.
		arguments := append([]string{"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", requireValue(os.Executable())}, os.Args[1:]...)
		requireSuccess(syscall.Exec(requireValue(exec.LookPath("unshare")), arguments, append(os.Environ(), "HISTORY_IS_ISOLATED=1")))
	}
	debug.SetGCPercent(200)
	*binaryDirectory, *outputDirectory = requireValue(filepath.Abs(*binaryDirectory)), requireValue(filepath.Abs(*outputDirectory))
	workDirectory := filepath.Join(*outputDirectory, "work")
	requireSuccess(os.MkdirAll(workDirectory, 0o700))
	if *usesTmpfs {
		requireCommand("", "mount", "-t", "tmpfs", "-o", "size=6g", "tmpfs", workDirectory)
	}
	requireSuccess(os.Chdir(workDirectory))
	fmt.Println("START", startTime.UTC().Format(time.RFC3339Nano), os.Args[1:])
	if createNetwork(); *usesWAN {
		startWAN()
	}
	createCouncil()
	requireSuccess(pprof.StartCPUProfile(requireValue(os.Create(filepath.Join(*outputDirectory, "clients.pprof")))))
	stopWorkload := startWorkload()
	runRounds()
	checkRulesSwitch()
	pprof.StopCPUProfile()
	stopWorkload()
	if *checksLog {
		checkRecord()
	} else {
		checkRounds()
	}
	stopMachines(syscall.SIGKILL, machines...)
	writeRecord()
	if violationCount := printChecks(); violationCount > 0 {
		fmt.Println("FAIL:", violationCount, "violations")
		os.Exit(1)
	}
	fmt.Println("PASS")
}
