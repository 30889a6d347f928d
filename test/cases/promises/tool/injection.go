//go:build ignore

package main

// Failed system calls, through strace, and proofs that a client submits.

import (
	"crypto/ed25519"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/keys"
)

var (
	// isInjecting permits exit code 1 and SIGKILL.
	isInjecting atomic.Bool
	// beforeReview, if set, runs once before the deciding review of the next membership change.
	beforeReview func()
)

func isInjectedExit(err error) bool {
	return isInjecting.Load() && (fmt.Sprint(err) == "exit status 1" || fmt.Sprint(err) == "signal: killed")
}

// drawInjection returns options of strace. It counts the calls of each thread separately.
func drawInjection(maxCallCount int) []string {
	name := drawWord("fsync fsync fdatasync fdatasync fdatasync renameat pwrite64")
	return []string{"-etrace=" + name, fmt.Sprintf("-einject=%s:%s:when=%d%s", name, drawWord("error=EIO error=EIO error=ENOSPC signal=KILL"), 1+random.IntN(maxCallCount), []string{"", "+"}[random.IntN(2)])}
}

// injectFailures attaches strace to the targets, and restarts each that exits within 6 s.
func (r *Round) injectFailures(targets []*Machine) {
	options, group := drawInjection(2), new(sync.WaitGroup)
	path := ""
	if !strings.Contains(options[0], "=fsync") {
		path = drawWord("wal/wal-0 log/tail log/tail log/active council.json.tmp council.json.tmp checkpoint.tmp")
	}
	r.detail += fmt.Sprint(" ", options[1], " ", path)
	isInjecting.Store(true)
	for _, m := range targets {
		tracer := exec.Command("strace", append([]string{"-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(m.process.Pid)}, options...)...)
		if relativePath := filepath.Join(m.directory, "data", path); path != "" {
			tracer.Args = append(tracer.Args, "-P", relativePath, "-P", requireValue(filepath.Abs(relativePath)))
		}
		requireSuccess(tracer.Start())
		group.Go(func() {
			select {
			case <-m.exited:
			case <-time.After(6 * time.Second):
				tracer.Process.Signal(syscall.SIGTERM)
			}
			tracer.Wait()
			time.Sleep(300 * time.Millisecond)
			startMachines(m)
		})
	}
	r.repairs = append(r.repairs, func() { group.Wait(); time.Sleep(time.Second); isInjecting.Store(false) })
}

// restartWithFailures starts the targets repeatedly under strace, so that recovery fails too.
func (r *Round) restartWithFailures(targets []*Machine) {
	isInjecting.Store(true)
	defer isInjecting.Store(false)
	for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
		stopMachines(syscall.SIGKILL, targets...)
		for _, m := range targets {
			m.commandPrefix = append([]string{"strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null"}, drawInjection(12)...)
			startMachines(m)
			m.commandPrefix = nil
		}
		time.Sleep(time.Duration(300+random.IntN(1700)) * time.Millisecond)
	}
	stopMachines(syscall.SIGKILL, targets...)
	startMachines(targets...)
}

// submitProof signs two conflicting votes with the key of accused, and starts to submit them to one member.
func (r *Round) submitProof(accused *Machine) {
	proof := cert.Evidence{Key: accused.getSigningKey()}
	for _, path := range requireValue(filepath.Glob(accused.directory + "/keys/signing-*")) {
		if key, err := keys.ReadEd25519(path); err == nil && cert.PublicKeyOf(key) == proof.Key {
			for index, vote := range []*cert.SignedStatement{&proof.First, &proof.Second} {
				vote.Statement, vote.Signer = cert.Statement{Kind: cert.KindPrepare, Epoch: 1, Height: 1000, Hash: cert.Hash{byte(index + 1)}}, cert.MemberID(accused.id)
				copy(vote.Signature[:], ed25519.Sign(key, vote.SigningBytes(council.ID())))
			}
		}
	}
	faultyKeys[proof.Key], expectedConvictions = true, append(expectedConvictions, proof.Key)
	receiver := []*Machine{getLeader(), accused, machines[random.IntN(len(machines))]}[random.IntN(3)]
	r.detail += fmt.Sprint(" receiver=", receiver)
	var group sync.WaitGroup
	group.Go(func() {
		s := &Session{client.New(operator.Council(), client.Options{Members: []cert.MemberID{cert.MemberID(receiver.id)}}), -1}
		defer s.Close()
		s.submitRequest("evidence", drawSigner("aud"), cert.Request{Kind: cert.RequestEvidence, Payload: proof.Encode()})
	})
	r.cleanups = append(r.cleanups, group.Wait)
	time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
}

// findEvidence returns the proof that entry logs, or nil.
func findEvidence(entry *cert.Entry) *cert.Evidence {
	return (&client.Result{Entry: entry}).Evidence()
}
