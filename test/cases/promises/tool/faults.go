//go:build ignore

package main

// Rounds of faults. A round applies a fault, repairs it, and waits until every member is ready.

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
)

type Round struct {
	name, detail                    string
	start, repairedAt, readyAt, end float64
	quorumRegainedAt                float64
	// losesQuorum exempts all calls from the bound during the fault, and cutSites those of some clients.
	losesQuorum bool
	cutSites    []int
	// faulty holds the members that count against f in this round.
	faulty   []*Machine
	duration time.Duration
	// repairs run at the end of the fault, and cleanups once all members are ready.
	repairs, cleanups []func()
}

var (
	rounds []*Round
	random *rand.Rand
)

func getLeader() *Machine {
	for _, index := range random.Perm(len(machines)) {
		if leader, found := machines[index].fetchMetrics()["bulwark_leader"]; found {
			if index := slices.IndexFunc(machines, func(m *Machine) bool { return m.id == int(leader) }); index >= 0 {
				return machines[index]
			}
		}
	}
	return machines[0]
}

// drawMachines returns count members that are not faulty yet, with the leader first if includesLeader is set.
func (r *Round) drawMachines(count int, includesLeader bool) []*Machine {
	candidates := excludeMachines(machines, r.faulty)
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if len(r.faulty) == 0 {
		leader := getLeader()
		if candidates = excludeMachines(candidates, []*Machine{leader}); includesLeader {
			candidates = slices.Insert(candidates, 0, leader)
		} else {
			candidates = append(candidates, leader)
		}
	}
	return r.markFaulty(candidates[:max(0, min(count, len(candidates)))])
}

func (r *Round) markFaulty(targets []*Machine) []*Machine {
	r.faulty, r.detail = append(r.faulty, excludeMachines(targets, r.faulty)...), r.detail+fmt.Sprint(targets)
	r.losesQuorum = r.losesQuorum || len(machines)-len(r.faulty) < getQuorumSize(len(machines))
	return targets
}

// selectTargets resolves the second part of a fault's name.
func (r *Round) selectTargets(name string) []*Machine {
	limit := getFaultLimit(len(machines))
	switch name {
	case "leader":
		return r.drawMachines(1, true)
	case "one":
		return r.drawMachines(1, false)
	case "f":
		return r.drawMachines(limit-len(r.faulty), true)
	case "followers":
		return r.drawMachines(limit-len(r.faulty), false)
	case "some":
		return r.drawMachines(max(1, limit/2), random.IntN(2) == 0)
	case "quorum":
		return r.drawMachines(len(machines)-getQuorumSize(len(machines))+1, random.IntN(2) == 0)
	case "all":
		return r.markFaulty(machines)
	case "site", "othersite":
		site := getLeader().siteIndex
		if name == "othersite" {
			site = (site + 1 + random.IntN(3)) % min(5, len(machines))
		}
		for range 5 {
			if slices.ContainsFunc(r.faulty, func(m *Machine) bool { return m.siteIndex == site }) {
				site = (site + 1) % 5
			}
		}
		return r.markFaulty(slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return m.siteIndex != site }))
	case "":
		return nil
	}
	panic(fmt.Errorf("unknown target %q", name))
}

func listClientAddresses() (addresses []string) {
	for index := range 5 {
		addresses = append(addresses, getClientAddress(index))
	}
	return addresses
}

// changeMembership runs a governance command and reviews it. atReview runs concurrently with the deciding review.
func changeMembership(atReview func(), arguments ...string) bool {
	arguments = slices.Concat([]string{"governance"}, arguments, []string{"--key", "admin-0", "--json", "--timeout", "30s"})
	output, code := runBulwark(arguments...)
	for deadline := getTime() + 10; code == 1 && getTime() < deadline; time.Sleep(200 * time.Millisecond) { // members may not be ready yet
		if strings.Contains(output, "is convicted, and its machine holds") { // the rounds reuse convicted machines
			arguments = append(arguments, "--force")
		}
		output, code = runBulwark(arguments...)
	}
	if !checkCase("G16 a membership change is proposed", code == 5, "at %.1f: exit code %d: %s", getTime(), code, output) {
		return false
	}
	pending := operator.readDecision("Get", &cert.Request{Principal: "admin-0", ID: requireValue(cert.ParseRequestID(parseJSONField(output, "id")))})
	if pending == nil {
		return false
	}
	if hook := beforeReview; hook != nil {
		beforeReview = nil
		hook()
	}
	runConcurrently(func() { operator.submitReview(administrators[1], pending.Entry.Request, true) }, atReview)
	decision := operator.readDecision("Get", pending.Entry.Request)
	coldCouncil.Store(requireValue(cert.LoadCouncil("genesis/council.json")))
	output, code = runBulwark("council", "update")
	markFaultyKeys()
	checkCase("G19 council update", code == 0, "at %.1f: exit code %d: %s", getTime(), code, output)
	return checkCase("G16,G20,S15,C13 a reviewed membership change takes effect", decision != nil && decision.Entry.Decision.Outcome == cert.OutcomeAccepted, "at %.1f: %v", getTime(), decision)
}

func (r *Round) applyFault(name string) {
	if name, text, found := strings.Cut(name, "="); found {
		roundDuration := r.duration
		r.duration = requireValue(time.ParseDuration(text))
		r.applyFault(name)
		r.duration = roundDuration
		return
	}
	kind, targetName, _ := strings.Cut(name, "-")
	targets := r.selectTargets(targetName)
	inside, peers := listAddresses(targets), listAddresses(excludeMachines(machines, targets))
	outside := slices.Concat(peers, listClientAddresses())
	crashAtReview := func() {
		if targets != nil {
			time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			stopMachines(syscall.SIGKILL, targets...)
			startMachines(targets...)
		}
	}
	switch kind {
	case "none":
	case "sleep":
		time.Sleep(r.duration)
	case "clockstep": // by the step's duration; without a target, of every member, which counts as no fault
		if targets == nil {
			targets = machines
		}
		r.stepClocks(targets, r.duration)
	case "kill":
		stopMachines(syscall.SIGKILL, targets...)
	case "term":
		begin := getTime()
		stopMachines(syscall.SIGTERM, targets...)
		r.detail += fmt.Sprintf(" exit=%.2f", getTime()-begin)
		if targetName == "leader" {
			checkCase("L17 exit after SIGTERM", getTime()-begin < 0.7, "%.2f s at %.1f", getTime()-begin, begin)
		}
	case "pause":
		signalMachines(syscall.SIGSTOP, targets...)
	case "wipe":
		stopMachines(syscall.SIGKILL, targets...)
		for _, m := range targets {
			m.wipeData()
		}
	case "olddisk":
		signalMachines(syscall.SIGSTOP, targets...)
		time.Sleep(10 * time.Millisecond)
		for _, m := range targets {
			m.backUpData()
		}
		signalMachines(syscall.SIGCONT, targets...)
		time.Sleep(3 * time.Second)
		stopMachines(syscall.SIGKILL, targets...)
		for _, m := range targets {
			m.restoreData()
		}
	case "cut":
		cutBothWays(inside, outside)
	case "poweroff": // as a power loss, which closes no connection
		cutBothWays(inside, outside)
		stopMachines(syscall.SIGKILL, targets...)
	case "split": // clients still reach every member
		cutBothWays(inside, peers)
	case "isolate": // with the clients at the first target's site
		site := targets[0].siteIndex
		r.cutSites = append(r.cutSites, site)
		cutBothWays(append(inside, getClientAddress(site)), slices.DeleteFunc(outside, func(address string) bool { return address == getClientAddress(site) }))
	case "dropout":
		dropPackets(inside, peers, "")
	case "dropin":
		dropPackets(peers, inside, "")
	case "nodial": // the targets accept peers' connections but cannot open any
		dropPackets(inside, peers, fmt.Sprint("ipproto tcp dport ", *basePort))
	case "noaccept":
		dropPackets(peers, inside, fmt.Sprint("ipproto tcp dport ", *basePort))
	case "noclients":
		cutBothWays(inside, listClientAddresses())
	case "noleader": // only the links between the targets and the leader fail
		cutBothWays(inside, []string{getLeader().address})
	case "slow":
		for _, m := range targets {
			m.configureLink(300, 0)
		}
	case "sluggish": // a congested WAN, which counts as no fault
		for _, m := range machines {
			m.configureLink(30, 0)
		}
	case "congested":
		for _, m := range machines {
			m.configureLink(150, 0)
		}
	case "heal":
		healNetwork()
		startMachines(machines...)
		r.faulty = nil
	case "burst":
		for index := range *burstSize * len(sessions) {
			flows.Go(func() { submitPlainRequest(sessions[index%len(sessions)]) })
		}
	case "regain", "reboot": // resumes or restarts just enough members for a quorum
		count := len(r.faulty) - len(machines) + getQuorumSize(len(machines))
		if kind == "reboot" {
			stopMachines(syscall.SIGKILL, r.faulty[:count]...)
		}
		startMachines(r.faulty[:count]...)
		r.faulty, r.quorumRegainedAt = r.faulty[count:], getTime()
	case "lossy":
		for _, m := range targets {
			m.configureLink(0, 20)
		}
	case "chaos": // at most f members are down at a time, but a fault may follow a repair at once
		r.losesQuorum = true
		var down []*Machine
		for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
			if len(down) == getFaultLimit(len(machines)) {
				count := 1 + random.IntN(len(down))
				startMachines(down[:count]...)
				down = down[count:]
			}
			candidates := excludeMachines(machines, down)
			m := candidates[random.IntN(len(candidates))]
			if index := slices.IndexFunc(candidates, func(m *Machine) bool { return m.id == int(latestHeader.Load().Header.Proposer) }); index >= 0 && random.IntN(2) == 0 {
				m = candidates[index]
			}
			switch down = append(down, m); random.IntN(3) {
			case 0:
				signalMachines(syscall.SIGSTOP, m)
			case 1:
				stopMachines(syscall.SIGKILL, m)
			case 2:
				stopMachines(syscall.SIGTERM, m)
			}
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		}
		r.duration = 0
	case "restart":
		stopMachines(syscall.SIGKILL, targets...)
		startMachines(targets...)
	case "restartrest": // only the members that are not faulty come back
		rest := excludeMachines(machines, r.faulty)
		stopMachines(syscall.SIGKILL, rest...)
		startMachines(rest...)
	case "swap": // repairs the faulty members, and kills as many others at the same time
		repaired := r.faulty
		others := r.drawMachines(len(repaired), false)
		r.faulty, r.losesQuorum = others, false
		stopMachines(syscall.SIGKILL, others...)
		healNetwork()
		startMachines(repaired...)
	case "resize": // removes the member with the highest ID, or adds it again
		if len(machines) == *memberCount {
			removed := slices.MaxFunc(machines, func(a, b *Machine) int { return a.id - b.id })
			if changeMembership(crashAtReview, "remove-members", removed.String()) {
				machines = excludeMachines(machines, []*Machine{removed})
				r.cleanups = append(r.cleanups, func() { stopMachines(syscall.SIGKILL, removed); removed.wipeData() })
			}
			return
		}
		m := createMachine(len(machines))
		requireBulwark("member", "init", "--dir", m.directory, "--genesis", "genesis", "--council-id", council.ID().String())
		if startMachines(m); changeMembership(crashAtReview, "put-members", m.directory+"/member.json") {
			machines = append(slices.Clone(machines), m)
		}
	case "flap":
		for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
			cutBothWays(inside, peers)
			time.Sleep(time.Duration(50+random.IntN(500)) * time.Millisecond)
			healNetwork()
			time.Sleep(time.Duration(50+random.IntN(500)) * time.Millisecond)
		}
		r.duration = 0
	case "stutter":
		for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
			signalMachines(syscall.SIGSTOP, targets...)
			time.Sleep(time.Duration(30+random.IntN(270)) * time.Millisecond)
			signalMachines(syscall.SIGCONT, targets...)
			time.Sleep(30 * time.Millisecond)
		}
		r.duration = 0
	case "crashloop":
		for deadline := time.Now().Add(r.duration); time.Now().Before(deadline); {
			stopMachines(syscall.SIGKILL, targets...)
			startMachines(targets...)
			time.Sleep(time.Duration(20+random.IntN(900)) * time.Millisecond)
		}
		r.duration = 0
	case "rolling":
		for site := range 5 {
			group := slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return m.siteIndex != site })
			stopMachines(syscall.SIGTERM, group...)
			startMachines(group...)
			waitUntilReady(group, 30*time.Second)
		}
		r.duration = 0
	case "overload":
		r.losesQuorum = true
		extraRate.Store(int64(*overloadRate))
		time.Sleep(r.duration)
		extraRate.Store(0)
		if strings.HasSuffix(r.name, "overload") {
			r.duration = 0
		}
	case "rotate": // every member's keys; the targets crash at the decision
		arguments := []string{"put-members"}
		for _, m := range machines {
			requireBulwark("member", "rotate", "--dir", m.directory)
			arguments = append(arguments, m.directory+"/member.json")
		}
		time.Sleep(2200 * time.Millisecond)
		changeMembership(crashAtReview, arguments...)
	case "replace": // the targets crash at the decision
		count := max(1, getFaultLimit(len(machines))-len(r.faulty))
		replaced, arguments, added := excludeMachines(machines, r.faulty), []string{"put-members"}, []*Machine{}
		if len(replaced) == 0 {
			replaced = slices.Clone(machines)
		}
		// Member 0 keeps its address, so that the council file of the genesis stays usable.
		replaced = slices.DeleteFunc(replaced, func(m *Machine) bool { return m.id == 0 })
		random.Shuffle(len(replaced), func(i, j int) { replaced[i], replaced[j] = replaced[j], replaced[i] })
		replaced = replaced[:1+random.IntN(count)]
		for _, old := range replaced {
			m := createMachine(old.id)
			requireBulwark("member", "init", "--dir", m.directory, "--genesis", "genesis", "--council-id", council.ID().String())
			added, arguments = append(added, m), append(arguments, m.directory+"/member.json")
		}
		r.detail += fmt.Sprint(" replaced=", replaced)
		startMachines(added...)
		if changeMembership(crashAtReview, arguments...) {
			machines = append(excludeMachines(machines, replaced), added...)
		} else {
			replaced = added
		}
		r.cleanups = append(r.cleanups, func() {
			stopMachines(syscall.SIGKILL, replaced...)
			for _, m := range replaced {
				m.wipeData()
			}
		})
	default:
		r.applyByzantineFault(kind, targets, crashAtReview)
	}
}

const defaultFaults = "kill-leader,kill-f,kill-all,kill-quorum,term-leader,pause-leader,pause-f,pause-followers,pause-site,pause-quorum,pause-all,wipe-f,olddisk-f," +
	"cut-f,cut-site,split-f,split-followers,split-quorum,isolate-site,dropout-f,dropin-f,dropout-quorum,nodial-f,noaccept-f,noclients-f,noleader-followers,poweroff-f,poweroff-all," +
	"flap-f,flap-quorum,stutter-f,crashloop-f,crashloop-all,rolling,rotate,rotate-all,replace,replace-all,kill-some+rotate,split-some+replace,wipe-some+kill-all,olddisk-some+crashloop-all"

func runRounds() {
	random = rand.New(rand.NewPCG(*seed, 0))
	names := strings.Split(*faultList, ",")
	if *faultList == "" {
		names = strings.Split(defaultFaults, ",")
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	time.Sleep(4 * time.Second)
	for deadline := time.Now().Add(*duration); time.Now().Before(deadline) && len(rounds) < *roundLimit; {
		r := &Round{name: names[len(rounds)%len(names)], start: getTime(), duration: *faultDuration}
		if name, text, found := strings.Cut(r.name, ":"); found {
			r.name, r.duration = name, requireValue(time.ParseDuration(text))
		} else if r.duration == 0 {
			r.duration = time.Duration(300+random.IntN(7700)) * time.Millisecond
		}
		if r.name == "random" {
			r.name = drawRoundName()
		}
		rounds = append(rounds, r)
		for name := range strings.SplitSeq(r.name, "+") {
			r.applyFault(name)
		}
		time.Sleep(r.duration)
		for _, repair := range r.repairs {
			repair()
		}
		healNetwork()
		startMachines(machines...)
		r.repairedAt = getTime()
		failures := waitUntilReady(machines, 45*time.Second)
		r.readyAt = getTime()
		for _, cleanup := range r.cleanups {
			cleanup()
		}
		time.Sleep(*settleDuration)
		r.end = getTime()
		r.checkConvictions()
		fmt.Printf("progress %.1f %s %s ready_after=%.1f active=%d\n", r.start, r.name, r.detail, r.readyAt-r.repairedAt, activeCount.Load())
		if !checkCase("C8,S13,S16,S22 every member is ready 45 s after the repair", failures == nil, "%s at %.1f: %v", r.name, r.start, failures) {
			output, _ := runBulwark("status", "--key", "admin-0")
			fmt.Println(output)
			return
		}
	}
}

// checkRounds prints the waits of each round, and checks them against loose bounds.
func checkRounds() {
	for _, r := range rounds {
		var latencies []float64
		var worstWrite, worstRead, backlogTime, firstAnswer, normalAfter float64
		var worstMethod string
		views, unansweredCount, approvedCount := map[[2]uint64]float64{}, 0, 0
		firstAnswer = 99
		for _, o := range operations {
			if o.isSubmission && o.err == nil && o.EntryTime >= r.start && o.EntryTime < r.end && o.Method == "plain" {
				if first, found := views[[2]uint64{o.Epoch, o.View}]; !found || o.End < first {
					views[[2]uint64{o.Epoch, o.View}] = o.End
				}
				if o.EntryTime > r.repairedAt {
					firstAnswer = min(firstAnswer, o.End-r.repairedAt)
				}
			}
			if o.Start < r.start || o.Start >= r.end || o.Method == "Wait" || o.isEarlyUnknownOutcome() {
				continue
			}
			// wait leaves out the time during which the call could not be answered.
			wait := o.End - o.Start
			for _, other := range rounds {
				if other.losesQuorum || slices.Contains(other.cutSites, o.Client%5) {
					wait -= max(0, min(o.End, cmp.Or(other.quorumRegainedAt, other.repairedAt))-max(o.Start, other.start))
				}
			}
			if o.isUnanswered() {
				unansweredCount++
			}
			checkCase("A6,C6,S16 a call is answered", !o.isUnanswered() || wait < 10, "%s: %s", r.name, o)
			if o.isSubmission {
				checkCase("L1,L12,S14 a submission waits at most 5 s while a quorum is connected", wait <= 5, "%s: %.1f s: %s", r.name, wait, o)
				if latencies = append(latencies, wait); wait > worstWrite {
					worstWrite, worstMethod = wait, o.Method
				}
				if o.Method == "plain" && o.End-o.Start > 0.45 && o.Start < r.end-0.5 {
					normalAfter = max(normalAfter, o.Start-r.repairedAt)
				}
				if o.Method == "plain" && o.Start > r.repairedAt-r.duration.Seconds()+0.1 && o.End < r.repairedAt-0.3 && o.err == nil {
					approvedCount++
				}
			} else {
				checkCase("A8,S14 a read waits at most 5 s while a quorum is connected", wait <= 5, "%s: %.1f s: %s", r.name, wait, o)
				worstRead = max(worstRead, wait)
			}
			if o.Start < r.repairedAt {
				backlogTime = max(backlogTime, o.End-r.repairedAt)
			}
		}
		if kind, _, _ := strings.Cut(r.name, "-"); r.losesQuorum && !strings.Contains(r.name, "+") && slices.Contains([]string{"kill", "pause", "split", "cut", "dropout", "dropin", "poweroff"}, kind) {
			checkCase("B4,C11 no decision without a quorum", approvedCount == 0, "%s at %.1f: %d decisions", r.name, r.start, approvedCount)
		}
		if r.name == "kill-all" || r.name == "poweroff-all" {
			checkCase("C7 first certificate within 5 s of a restart of all", firstAnswer <= 5, "%.1f s at %.1f", firstAnswer, r.start)
		}
		lateViewCount := 0
		for first := range maps.Values(views) {
			if first > r.repairedAt+firstAnswer+0.001 {
				lateViewCount++
			}
		}
		latencies = append(latencies, 0)
		slices.Sort(latencies)
		fmt.Printf("ROUND %6.1f %-26s fault=%4.1f ready=%4.1f first=%4.1f backlog=%4.1f normal=%4.1f p50=%.3f p99=%.3f max=%.2f(%s) max_read=%.2f views=%d late_views=%d unanswered=%d\n",
			r.start, r.name, r.repairedAt-r.start, r.readyAt-r.repairedAt, firstAnswer, backlogTime, normalAfter, latencies[len(latencies)/2], latencies[len(latencies)*99/100], worstWrite, worstMethod, worstRead, len(views), lateViewCount, unansweredCount)
	}
}
