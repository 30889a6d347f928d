package tracing

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	machineStatPath = "/proc/stat"
	// statTick is the unit of that file.
	statTick = 10 * time.Millisecond
)

// cpuSampler reads the counters of this process and its machine. It keeps their files open, because opening them
// for each sample took 3% of a member's CPU time.
type cpuSampler struct {
	machineStat *os.File
	threadStats map[string]*os.File
}

// openFiles adds the threads that have started since its last call. Without /proc it opens nothing.
func (s *cpuSampler) openFiles() {
	if s.threadStats == nil {
		s.threadStats = map[string]*os.File{}
		s.machineStat, _ = os.Open(machineStatPath) // a nil file cannot be read
	}
	const threadDirectory = "/proc/self/task"
	threads, _ := os.ReadDir(threadDirectory)
	for _, thread := range threads {
		if s.threadStats[thread.Name()] == nil {
			s.threadStats[thread.Name()], _ = os.Open(filepath.Join(threadDirectory, thread.Name(), "schedstat"))
		}
	}
}

func (s *cpuSampler) close() {
	_ = s.machineStat.Close() // the files were only read
	for _, file := range s.threadStats {
		_ = file.Close()
	}
}

// readNumbers returns the first fields of file as numbers, with 0 for any that it lacks or that is not a number.
func readNumbers(file *os.File) (numbers [9]time.Duration) {
	var buffer [128]byte
	size, _ := file.ReadAt(buffer[:], 0) // a short file ends with io.EOF
	fields := strings.Fields(string(buffer[:size]))
	for index := range min(len(fields), len(numbers)) {
		number, _ := strconv.ParseInt(fields[index], 10, 64)
		numbers[index] = time.Duration(number)
	}
	return numbers
}

// readTotals returns the total of each kind of CPU time.
func (s *cpuSampler) readTotals() map[Kind]time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	// The first line is "cpu user nice system idle iowait irq softirq steal ...".
	ticks := readNumbers(s.machineStat)
	totals := map[Kind]time.Duration{
		UserTime: time.Duration(usage.Utime.Nano()), SystemTime: time.Duration(usage.Stime.Nano()),
		BusyTime: (ticks[1] + ticks[2] + ticks[3] + ticks[6] + ticks[7]) * statTick, StolenTime: ticks[8] * statTick,
		IdleTime: (ticks[4] + ticks[5]) * statTick,
	}
	for _, file := range s.threadStats {
		totals[RunDelay] += readNumbers(file)[1] // in nanoseconds, after the run time
	}
	return totals
}

// recordUsage adds an event for each kind, and returns the new totals.
func (r *Recorder) recordUsage(sampler *cpuSampler, previous map[Kind]time.Duration) map[Kind]time.Duration {
	totals := sampler.readTotals()
	for kind, total := range totals {
		// The sum over the threads falls when one ends.
		r.addEvent(kind, 0, max(0, total-previous[kind]).Microseconds())
	}
	return totals
}
