//go:build ignore

package main

// Byzantine members, cloned members, clients without connections, and further membership changes.

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
)

// networkFileSize is the size of sharedState in internal/lab/wan. A file of zeros is a network without delays.
const networkFileSize = 16*16*64 + 272*272*4 + 16*16*8 + 16

var (
	usesAgents = flag.Bool("agents", false, "run members as `bulwark-lab agent`, which has Byzantine faults and loses unsynced writes at SIGKILL")
	coldShare  = flag.Float64("cold-share", 0, "share of the flows that use a new client")

	createNetworkFile = sync.OnceFunc(func() { requireSuccess(os.WriteFile("network", make([]byte, networkFileSize), 0o600)) })
	// faultyKeys holds the signing keys that may have signed conflicting statements.
	faultyKeys = map[cert.PublicKey]bool{}
	// corruptingMembers holds the IDs that have had the fault corrupt_responses.
	corruptingMembers = map[int]bool{}
	// listedConvictions is the result of the previous ListEvidence.
	listedConvictions []cert.PublicKey
	// expectedConvictions holds the keys that equivocated in the current round.
	expectedConvictions []cert.PublicKey
)

func (m *Machine) sendAgentCommand() {
	createNetworkFile()
	json.NewEncoder(m.agentInput).Encode(map[string]any{"Directory": m.directory, "NetworkPath": "network", "IsVolatile": true, "Faults": m.agentFaults})
}

func (m *Machine) getSigningKey() cert.PublicKey {
	member, _ := requireValue(cert.LoadCouncil("genesis/council.json")).Membership().Find(cert.MemberID(m.id))
	return member.SigningKey
}

// markFaultyKeys adds the keys that Byzantine members have after a membership change.
func markFaultyKeys() {
	for _, m := range machines {
		if slices.ContainsFunc(m.agentFaults, func(fault map[string]any) bool {
			return slices.Contains([]any{"equivocation", "flood", "mutation"}, fault["kind"])
		}) {
			faultyKeys[m.getSigningKey()] = true
		}
	}
}

func runInSession(flow func(*Session)) {
	s := drawItem(sessions)
	if rand.Float64() < *coldShare {
		s = createSession(1000+s.index%5, s.index%5)
		defer s.Close()
	}
	flow(s)
}

func (r *Round) applyByzantineFault(kind string, targets []*Machine, crashAtReview func()) {
	switch kind {
	case "equivocation", "mute_leader", "slow_leader", "censorship", "flood", "corrupt_responses", "slow_responses",
		"withhold_requests", "drop_relayed", "corrupt_relayed", "slow_relayed", "clock_skew", "mutation", "slow_fsync", "stalled_fsync":
		fault := map[string]any{"kind": kind}
		switch kind {
		case "censorship":
			fault["site"] = "north"
		case "mutation":
			fault["count"] = random.IntN(1 << 30)
			r.detail += fmt.Sprint(" seed=", fault["count"])
		case "clock_skew":
			fault["skew_ms"] = []int{-3600000, -2900, 2900, 3600000}[random.IntN(4)]
		}
		for _, m := range targets {
			m.agentFaults = append(m.agentFaults, fault)
			m.sendAgentCommand()
			corruptingMembers[m.id] = corruptingMembers[m.id] || kind == "corrupt_responses"
			r.repairs = append(r.repairs, func() { m.agentFaults = nil; m.sendAgentCommand() })
			if key := m.getSigningKey(); kind == "equivocation" {
				faultyKeys[key] = true
				expectedConvictions = append(expectedConvictions, key)
			} else if kind == "flood" || kind == "mutation" {
				faultyKeys[key] = true
			}
		}
		if kind == "equivocation" { // each target signs before a later step stops it
			time.Sleep(200 * time.Millisecond)
		}
	case "clone", "emptyclone": // a second process with the target's keys, at another address
		for _, m := range targets {
			clone := createMachine(m.id)
			faultyKeys[m.getSigningKey()] = true
			signalMachines(syscall.SIGSTOP, m)
			time.Sleep(10 * time.Millisecond)
			configuration := requireValue(os.ReadFile(clone.directory + "/config.json"))
			requireCommand("", "cp", "-af", "--sparse=always", m.directory+"/.", clone.directory)
			requireSuccess(os.WriteFile(clone.directory+"/config.json", configuration, 0o600))
			if kind == "emptyclone" {
				clone.wipeData()
			}
			startMachines(clone)
			if kind == "clone" { // the clone passes the rollback check while the original is paused
				waitUntilReady([]*Machine{clone}, time.Second)
			}
			signalMachines(syscall.SIGCONT, m)
			r.repairs = append(r.repairs, func() { stopMachines(syscall.SIGKILL, clone); clone.wipeData() })
		}
	case "rekey": // rotates the faulty keys, so that a later round has at most f, and those of the targets
		arguments := []string{"put-members"}
		for _, m := range machines {
			if faultyKeys[m.getSigningKey()] || slices.Contains(targets, m) {
				requireBulwark("member", "rotate", "--dir", m.directory)
				arguments = append(arguments, m.directory+"/member.json")
			}
		}
		if len(arguments) > 1 {
			changeMembership(func() {}, arguments...)
		}
	case "replacefaulty": // the runbooks "Lost site" and "Convicted member"; the old machines return, and stay up
		r.replaceFaultyMachines(slices.Clone(r.faulty))
	case "inject":
		r.injectFailures(targets)
	case "injectatreview": // of the next membership change
		beforeReview = func() { r.injectFailures(targets); time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond) }
	case "injectloop":
		r.restartWithFailures(targets)
	case "proof":
		for _, m := range targets {
			r.submitProof(m)
		}
	case "upgrade":
		r.upgradeMachines(targets)
	case "readmit": // removes the targets, and adds them again with new keys and their old data
		removal, addition := []string{"remove-members"}, []string{"put-members"}
		for _, m := range targets {
			removal, addition = append(removal, m.String()), append(addition, m.directory+"/member.json")
		}
		if changeMembership(func() {}, removal...) {
			for _, m := range targets {
				requireBulwark("member", "rotate", "--dir", m.directory)
			}
			time.Sleep(3 * time.Second)
			changeMembership(func() {}, addition...)
		}
	default:
		panic(fmt.Errorf("unknown fault %q", kind))
	}
}

// replaceFaultyMachines replaces the round's faulty members in one proposal.
func (r *Round) replaceFaultyMachines(replaced []*Machine) {
	arguments, added := []string{"put-members"}, []*Machine{}
	for _, old := range replaced {
		m := createMachine(old.id)
		requireBulwark("member", "init", "--dir", m.directory, "--genesis", "genesis", "--council-id", council.ID().String())
		added, arguments = append(added, m), append(arguments, m.directory+"/member.json")
	}
	startMachines(added...)
	if !changeMembership(func() {}, arguments...) {
		stopMachines(syscall.SIGKILL, added...)
		return
	}
	machines, r.faulty = append(excludeMachines(machines, replaced), added...), nil
	r.repairs = append(r.repairs, func() { startMachines(replaced...) })
}

func listConvictedKeys() (keys []cert.PublicKey) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	results, err := operator.ListEvidence(ctx, drawSigner("aud"))
	checkCase("A3 ListEvidence is answered", err == nil, "at %.1f: %v", getTime(), err)
	for _, result := range results {
		keys = append(keys, result.Evidence().Key)
	}
	return keys
}

func (r *Round) checkConvictions() {
	convicted := listConvictedKeys()
	for _, key := range convicted {
		checkCase("E1 no honest member is convicted", faultyKeys[key], "%s at %.1f: key %s", r.name, r.start, key)
	}
	for _, key := range expectedConvictions {
		checkCase("B5,E5 an equivocating member is convicted", slices.Contains(convicted, key), "%s at %.1f: key %s", r.name, r.start, key)
	}
	for _, key := range listedConvictions {
		checkCase("A3,E6 evidence stays listed", slices.Contains(convicted, key), "%s at %.1f: key %s", r.name, r.start, key)
	}
	expectedConvictions, listedConvictions = nil, convicted
	currentCount := len(slices.DeleteFunc(slices.Clone(operator.Council().Membership().Members()), func(member cert.Member) bool { return !slices.Contains(convicted, member.SigningKey) }))
	for _, m := range machines {
		if count, found := m.fetchMetrics()["bulwark_convicted_members"]; found {
			checkCase("E6 each member counts the convicted current keys", int(count) == currentCount, "%s at %.1f: member %d counts %v, expected %d", r.name, r.start, m.id, count, currentCount)
		}
	}
}
