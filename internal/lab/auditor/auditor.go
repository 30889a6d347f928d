// Package auditor runs an auditor's commands against a council under load, and records each one.
//
// Each command is a child process that runs the product's command line, so it connects anew as an auditor's would.
package auditor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Command is the first argument with which the executable must pass the others to cli.Run.
const Command = "bulwark"

const (
	// passInterval is the mean pause between two passes of a job that repeats.
	passInterval = 5 * time.Second
	// recentCount is the number of entries at the end of the log from which every second proof is drawn.
	recentCount    = 1000
	maxMessageSize = 400
)

// Job is the purpose of a call.
type Job string

// The jobs of an auditor.
const (
	Monitor Job = "monitor"
	Prove   Job = "prove"
	// Verify checks the file of Prove offline.
	Verify Job = "verify"
	Mirror Job = "mirror"
	// Replay fully replays the run's own entries from the mirror, after the last fault.
	Replay Job = "replay"
	// Shard fully replays a part of the generated log from the members, and Join checks the outputs of all shards.
	Shard Job = "shard"
	Join  Job = "join"
)

// Call is one command and its result.
type Call struct {
	Job       Job                   `json:"job"`
	Site      string                `json:"site"`
	Started   certificate.Timestamp `json:"started_us"`
	Completed certificate.Timestamp `json:"completed_us"`
	// Error is empty if the command exited 0.
	Error string `json:"error,omitzero"`
	// LogSize and Root are the log that the command says it has verified.
	LogSize uint64           `json:"log_size,omitzero"`
	Root    certificate.Hash `json:"root,omitzero"`
	// Output is kept for a Shard.
	Output json.RawMessage `json:"output,omitzero"`
}

// Assignment is what one machine does. Every auditor monitors and proves.
type Assignment struct {
	Site      string
	HasMirror bool
	// ShardNumber is from 1 to ShardCount, or 0 for no shard.
	ShardNumber, ShardCount int
}

// Auditor is one machine's auditor. Its methods are safe for concurrent use.
type Auditor struct {
	Assignment
	// Directory is a council directory, which also gets the auditor's files.
	Directory string
	// GeneratedCount is at most the number of entries from before the run. The shards replay that many.
	GeneratedCount uint64

	mutex sync.Mutex
	calls []Call
}

// Run starts commands from start until lastStart, and kills those that read from the members at deadline. It returns all calls.
func (a *Auditor) Run(ctx context.Context, start, lastStart, deadline time.Time) ([]Call, error) {
	onlineContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// repeatPass calls runPass until it returns true. The random pauses keep the auditors from acting in step.
	repeatPass := func(runPass func() (isDone bool)) {
		for next := start.Add(rand.N(passInterval)); next.Before(lastStart); next = time.Now().Add(passInterval/2 + rand.N(passInterval)) {
			if wait.Sleep(onlineContext, time.Until(next)) != nil || runPass() {
				return
			}
		}
	}
	var group sync.WaitGroup
	group.Go(func() { repeatPass(func() bool { a.proveEntry(onlineContext); return false }) })
	if a.ShardNumber > 0 && a.GeneratedCount > 0 {
		group.Go(func() { repeatPass(func() bool { return a.replayShard(onlineContext) }) })
	}
	if a.HasMirror {
		group.Go(func() {
			repeatPass(func() bool { a.updateMirror(onlineContext); return false })
			if wait.Sleep(ctx, time.Until(lastStart)) == nil && a.updateMirror(onlineContext) {
				a.runCommand(ctx, Replay, "replay", "--full", "--source", "mirror", "--from", strconv.FormatUint(a.GeneratedCount, 10))
			}
		})
	}
	group.Wait()
	return a.calls, context.Cause(ctx)
}

func (a *Auditor) proveEntry(ctx context.Context) {
	checkpoint := a.runCommand(ctx, Monitor, "monitor", "--state", "monitor.json")
	if checkpoint.Error != "" {
		return
	}
	index := rand.N(checkpoint.LogSize)
	if rand.N(2) == 0 {
		index = checkpoint.LogSize - 1 - rand.N(min(recentCount, checkpoint.LogSize))
	}
	proofPath := fmt.Sprintf("%d.tlog-proof", checkpoint.Completed)
	if a.runCommand(ctx, Prove, "prove", "--site", a.Site, "--index", strconv.FormatUint(index, 10), "--out", proofPath).Error == "" {
		a.runCommand(ctx, Verify, "verify", proofPath)
	}
}

func (a *Auditor) updateMirror(ctx context.Context) (isUpdated bool) {
	return a.runCommand(ctx, Mirror, "mirror", "--site", a.Site, "--out", "mirror").Error == ""
}

func (a *Auditor) replayShard(ctx context.Context) (isReplayed bool) {
	shard := fmt.Sprintf("%d/%d", a.ShardNumber, a.ShardCount)
	return a.runCommand(ctx, Shard, "replay", "--full", "--site", a.Site, "--shard", shard, "--to", strconv.FormatUint(a.GeneratedCount, 10)).Error == ""
}

// AppendJoin checks the outputs of the shards in calls, if it has any, and appends that call.
func AppendJoin(ctx context.Context, calls []Call) (_ []Call, err error) {
	if !slices.ContainsFunc(calls, func(call Call) bool { return call.Job == Shard }) {
		return calls, nil
	}
	directory, err := os.MkdirTemp("", "bulwark-lab-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	arguments := []string{"join"}
	for index, call := range calls {
		if call.Output == nil {
			continue
		}
		name := fmt.Sprintf("shard-%d.json", index)
		if err := os.WriteFile(filepath.Join(directory, name), call.Output, 0o600); err != nil {
			return nil, err
		}
		arguments = append(arguments, name)
	}
	return append(calls, executeCommand(ctx, Join, directory, []string{"BULWARK_COUNCIL="}, arguments)), nil
}

// runCommand runs `bulwark audit` with arguments, and keeps the call.
func (a *Auditor) runCommand(ctx context.Context, job Job, arguments ...string) Call {
	environment := []string{"BULWARK_COUNCIL=" + provision.GetCouncilPath(""), "BULWARK_KEY=" + provision.GetKeyPath("", provision.AuditorName)}
	call := executeCommand(ctx, job, a.Directory, environment, arguments)
	call.Site = a.Site
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls = append(a.calls, call)
	return call
}

func executeCommand(ctx context.Context, job Job, directory string, environment, arguments []string) Call {
	call := Call{Job: job, Started: certificate.TimestampOf(time.Now())}
	var output []byte
	var messages bytes.Buffer
	executable, err := os.Executable()
	if err == nil {
		command := exec.CommandContext(ctx, executable, append(append([]string{Command, "audit"}, arguments...), "--json")...)
		command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), &messages
		output, err = command.Output()
	}
	call.Completed = certificate.TimestampOf(time.Now())
	var verified struct {
		LogSize    uint64           `json:"log_size"`
		EntryCount uint64           `json:"entry_count"`
		Root       certificate.Hash `json:"root"`
	}
	if err == nil {
		err = json.Unmarshal(output, &verified)
	}
	// A mirror prints only entry_count.
	call.LogSize, call.Root = cmp.Or(verified.LogSize, verified.EntryCount), verified.Root
	if err == nil && call.LogSize == 0 {
		err = errors.New("the output names no log size")
	}
	if err != nil {
		message := bytes.TrimSpace(append(messages.Bytes(), output...))
		call.Error = fmt.Sprintf("%v: %s", err, message[max(0, len(message)-maxMessageSize):])
	} else if job == Shard {
		call.Output = output
	}
	return call
}
