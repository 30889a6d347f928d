package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// sampleTimeout bounds the wait for the metrics of a member, which may be paused.
	sampleTimeout = time.Second
	// sampleLead is how long before a kill or a pause the members are sampled, so that its targets still answer.
	sampleLead = 30 * time.Millisecond
	// complaintMessage is what a member logs when it starts to complain about the leader.
	complaintMessage = "asking for another leader"
)

// MemberUsage is what one member used in one phase.
type MemberUsage struct {
	ID    int     `json:"id"`
	Cores float64 `json:"cores"`
	// SentMegabytes is a rate, and counts TLS bytes to peers and clients.
	SentMegabytes float64 `json:"sent_mb_per_second"`
	// SubmissionCount counts the requests that clients sent to the member, copies and retries included.
	SubmissionCount int `json:"submission_count"`
}

// MachineUsage is what one machine and its members used in one phase.
type MachineUsage struct {
	MemberCores float64 `json:"member_cores"`
	// BusyCores covers every process and the kernel. StolenCores is what the hypervisor withheld.
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	// SentMegabytes is the rate of the busiest network interface other than loopback.
	SentMegabytes float64 `json:"sent_mb_per_second"`
	// AcceptedCount counts the TCP connections that the machine accepted.
	AcceptedCount int           `json:"accepted_connection_count"`
	Members       []MemberUsage `json:"members"`
	// Complaints counts the members' complaints about a leader, by cause.
	Complaints map[string]int `json:"complaints,omitempty"`
}

// sample holds the counters at one time. members is parallel to Options.IDs.
type sample struct {
	time    time.Time
	machine machineCounters
	members []memberCounters
	// scrapes is done when the submission counts are set.
	scrapes sync.WaitGroup
}

type memberCounters struct {
	cpuSeconds float64
	sentSize   uint64
	// submissionCount starts at 0 in each process. It is valid only if hasAnswered.
	submissionCount float64
	hasAnswered     bool
}

// MeasurePhases returns the usage between each two consecutive boundaries, which are offsets from origin.
// It returns after the last boundary, or with an error when ctx ends. After a restart of the machine,
// the phases that have ended are those that Options.KeepsUsage has kept under name, or else empty.
func (m *Members) MeasurePhases(ctx context.Context, name string, origin time.Time, boundaries []time.Duration, schedule []faults.Fault) ([]MachineUsage, error) {
	endedCount, _ := slices.BinarySearch(boundaries[1:], m.options.ResumeOffset)
	phases := make([]MachineUsage, endedCount)
	usagePath := filepath.Join(m.options.Directory, name+"-usage.json")
	saved, err := readUsage(usagePath)
	if err != nil {
		return nil, err
	}
	copy(phases, saved)
	// A scrape of a paused member must not delay the next sample.
	samples := make(chan *sample, len(boundaries))
	var group errgroup.Group
	group.Go(func() (err error) {
		var previous *sample
		for next := range samples {
			next.scrapes.Wait()
			if previous != nil {
				phases = append(phases, m.compareSamples(previous, next))
				err = errors.Join(err, m.saveUsage(usagePath, phases))
			}
			previous = next
		}
		return err
	})
	for _, offset := range boundaries[endedCount:] {
		if slices.ContainsFunc(schedule, func(fault faults.Fault) bool {
			return fault.Start() == offset && (fault.Kind.IsCrash() || fault.Kind == faults.Pause)
		}) {
			offset -= sampleLead
		}
		if err = wait.Sleep(ctx, time.Until(origin.Add(offset))); err != nil {
			break
		}
		samples <- m.takeSample(ctx)
	}
	close(samples)
	if err := errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}
	m.countComplaints(phases, origin, boundaries)
	return phases, nil
}

func readUsage(path string) (phases []MachineUsage, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &phases)
	return phases, err
}

// saveUsage also syncs the members' logs, which have their complaints, and their traces.
func (m *Members) saveUsage(path string, phases []MachineUsage) error {
	if !m.options.KeepsUsage {
		return nil
	}
	for _, id := range m.options.IDs {
		for _, name := range []string{localcouncil.LogFile, tracing.FileName} {
			file, err := os.Open(filepath.Join(provision.GetMemberPath(m.options.Directory, id), name))
			if err != nil {
				continue // an absent member has neither
			}
			if err := errors.Join(file.Sync(), file.Close()); err != nil {
				return err
			}
		}
	}
	return disk.WriteFileAtomically(disk.OS{}, path, codec.EncodeJSON(phases))
}

func (m *Members) getLogPath(id certificate.MemberID) string {
	return filepath.Join(provision.GetMemberPath(m.options.Directory, id), localcouncil.LogFile)
}

// takeSample returns at once.
func (m *Members) takeSample(ctx context.Context) *sample {
	result := &sample{time: time.Now(), machine: readMachineCounters(), members: make([]memberCounters, len(m.options.IDs))}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, id := range m.options.IDs {
		member, _ := m.options.Council.Membership().Find(id)
		counters := &result.members[index]
		counters.cpuSeconds = m.states[id].cpuSeconds
		counters.sentSize = m.network.CountSentBytes(getEndpoint(m.sites, member))
		result.scrapes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
			defer cancel()
			metrics, _ := fetchMetrics(ctx, provision.GetMemberPath(m.options.Directory, id)) // without metrics, Sscan fails
			_, value, _ := bytes.Cut(metrics, []byte("\nbulwark_api_submissions_total "))
			_, err := fmt.Sscan(string(value), &counters.submissionCount)
			counters.hasAnswered = err == nil
		})
	}
	return result
}

// compareSamples also gives each member that did not answer in last its submission count of first.
func (m *Members) compareSamples(first, last *sample) MachineUsage {
	seconds := last.time.Sub(first.time).Seconds()
	computeRate := func(increase float64) float64 { return math.Round(increase/seconds*100) / 100 }
	usage := MachineUsage{
		BusyCores:     computeRate(last.machine.busySeconds - first.machine.busySeconds),
		StolenCores:   computeRate(last.machine.stolenSeconds - first.machine.stolenSeconds),
		SentMegabytes: computeRate(last.machine.countSentBytesSince(first.machine) / 1e6),
		AcceptedCount: int(last.machine.acceptedCount - first.machine.acceptedCount),
	}
	var cpuSeconds float64
	for index, id := range m.options.IDs {
		before, after := &first.members[index], &last.members[index]
		if !after.hasAnswered {
			after.submissionCount = before.submissionCount
		}
		submissionCount := after.submissionCount - before.submissionCount
		if submissionCount < 0 { // the member has restarted
			submissionCount = after.submissionCount
		}
		cpuSeconds += after.cpuSeconds - before.cpuSeconds
		usage.Members = append(usage.Members, MemberUsage{
			ID: int(id), Cores: computeRate(after.cpuSeconds - before.cpuSeconds),
			SentMegabytes: computeRate(float64(after.sentSize-before.sentSize) / 1e6), SubmissionCount: int(submissionCount),
		})
	}
	usage.MemberCores = computeRate(cpuSeconds)
	return usage
}

// countComplaints reads the members' logs. They are only for diagnosis, so it skips what it cannot read.
func (m *Members) countComplaints(phases []MachineUsage, origin time.Time, boundaries []time.Duration) {
	for _, id := range m.options.IDs {
		text, _ := os.ReadFile(m.getLogPath(id))
		for line := range bytes.Lines(text) {
			var entry struct {
				Time  time.Time `json:"time"`
				Cause string    `json:"cause"`
			}
			if !bytes.Contains(line, []byte(complaintMessage)) || json.Unmarshal(line, &entry) != nil {
				continue
			}
			nextIndex, _ := slices.BinarySearch(boundaries, entry.Time.Sub(origin))
			if nextIndex == 0 || nextIndex == len(boundaries) {
				continue
			}
			phase := &phases[nextIndex-1]
			if phase.Complaints == nil {
				phase.Complaints = map[string]int{}
			}
			phase.Complaints[entry.Cause]++
		}
	}
}
