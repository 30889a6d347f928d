//go:build ignore

package main

// The load: every kind of request and read, through the product's Go client.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/keys"
)

const policyTemplate = `// limit %[1]d
@id("pump") @validity("20s") permit (principal in Role::"engineer", action == Action::"pump.start", resource in Resource::"pump") when { context.percent <= %[1]d };
@id("limit") forbid (principal, action == Action::"pump.start", resource) when { context.percent > 100 };
@id("long") @validity("1h") permit (principal in Role::"engineer", action == Action::"pump.stop", resource in Resource::"pump");
@id("spill") @quota("5 per 10s by parent") permit (principal in Role::"engineer", action == Action::"spillway.open", resource in Resource::"spillway");
@id("acquire") @lease("acquire") @validity("6s") permit (principal in Role::"engineer", action == Action::"lease.acquire", resource);
@id("release") @lease("release") permit (principal in Role::"engineer", action == Action::"lease.release", resource);
@id("break") @lease("break") permit (principal in Role::"manager", action == Action::"lease.break", resource);
@id("firmware") @reviewers("1 engineer, 1 manager") @review_period("8s") @validity("30s") permit (principal in Role::"engineer", action == Action::"firmware.push", resource in Resource::"rtu");
@id("emergency") @break_glass("true") @quota("6 per 10s by principal") permit (principal in Role::"responder", action == Action::"firmware.push", resource in Resource::"rtu") when { Request::"current".resource_count <= 3 };
@id("freeze") @freeze("start") @validity("4s") permit (principal in Role::"manager", action == Action::"freeze.start", resource);
@id("unfreeze") @freeze("end") permit (principal in Role::"manager", action == Action::"freeze.end", resource);
@id("frozen") forbid (principal, action in Action::"firmware", resource) when { resource.frozen } unless { Request::"current".break_glass };
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);
@id("revoke") permit (principal in Role::"manager", action == Action::"approval.revoke", resource);
`

var groupRoles = map[string]string{"eng": "engineer", "bulk": "engineer", "mgr": "manager", "dev": "device", "resp": "engineer;responder", "victim": "engineer;manager", "aud": "auditor"}
var groupSizes = map[string]int{"eng": 30, "bulk": 400, "mgr": 6, "dev": 6, "resp": 2, "victim": 6, "aud": 8}

// Operation is one client call.
type Operation struct {
	Method       string
	Client       int
	Start, End   float64
	Key          string `json:",omitempty"`
	Error        string `json:",omitempty"`
	Index        uint64 `json:",omitempty"`
	Member       int
	Epoch, View  uint64
	Proposer     int
	EntryTime    float64 `json:",omitempty"`
	err          error
	digest, leaf Hash
	logSize      uint64
	isSubmission bool
	idTime       cert.Timestamp
	// verify checks a read against the log.
	verify func(*Operation)
}

type Session struct {
	*client.Client
	index int
}

var (
	recordMutex sync.Mutex
	operations  []*Operation
	headers     = map[Hash][]byte{}
	// certifiedLeaves holds the leaf hash of each index for which a client got a certificate.
	certifiedLeaves = map[uint64]Hash{}
	oldRequests     []*cert.Request
	oldApprovals    []*client.Result

	council        *cert.Council
	sessions       []*Session
	operator       *Session
	administrators []client.Signer
	keyGenerations sync.Map
	latestHeader   atomic.Pointer[cert.CertifiedHeader]
	// coldCouncil is the trust root of new clients. It lacks the latest membership change.
	coldCouncil atomic.Pointer[cert.Council]
	extraRate   atomic.Int64
	activeCount atomic.Int64
)

func deriveKey(name string, generation int) ed25519.PrivateKey {
	cacheKey := fmt.Sprint(name, " ", generation)
	if key, found := keyGenerations.Load(cacheKey); found {
		return key.(ed25519.PrivateKey)
	}
	keySeed := sha256.Sum256([]byte(cacheKey))
	key := ed25519.NewKeyFromSeed(keySeed[:])
	keyGenerations.Store(cacheKey, key)
	return key
}

func getGeneration(name string) int {
	generation, _ := keyGenerations.Load(name)
	value, _ := generation.(int)
	return value
}

// getSigner returns one of the principal's two newest keys.
func getSigner(name string) client.Signer {
	return client.NewKeySigner(name, deriveKey(name, getGeneration(name)+rand.IntN(2)))
}

func drawSigner(groups ...string) client.Signer {
	group := drawItem(groups)
	return getSigner(fmt.Sprint(group, "-", rand.IntN(groupSizes[group])))
}

func drawItem[T any](items []T) T { return items[rand.IntN(len(items))] }

func createSession(index, siteIndex int) *Session {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(getClientAddress(siteIndex))}}
	return &Session{client.New(cmp.Or(coldCouncil.Load(), council), client.Options{Site: siteNames[siteIndex%5], Dial: func(ctx context.Context, member cert.Member) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", member.APIAddress)
	}}), index}
}

func createCouncil() {
	table := "principal,roles,public_key\n"
	for index := range 4 {
		name := fmt.Sprint("admin-", index)
		requireBulwark("keygen", name, "--no-passphrase")
		table += fmt.Sprintf("%s,admin;auditor,%s", name, requireValue(os.ReadFile(name+".pub")))
		administrators = append(administrators, client.NewSigner(name, requireValue(keys.Load(name, keys.Options{}))))
	}
	for group, size := range groupSizes {
		for index := range size {
			name := fmt.Sprint(group, "-", index)
			formatKey := func(generation int) string {
				return "ssh-ed25519 " + base64.StdEncoding.EncodeToString(joinBytes(encodeBytes(4, "ssh-ed25519"), encodeBytes(4, []byte(deriveKey(name, generation)[32:]))))
			}
			table += fmt.Sprintf("%s,%s,\"%s\n%s\"\n", name, groupRoles[group], formatKey(0), formatKey(1))
		}
	}
	requireSuccess(os.WriteFile("principals.csv", []byte(table), 0o600))
	requireSuccess(os.WriteFile("policy.cedar", fmt.Appendf(nil, policyTemplate, 80), 0o600))
	arguments := []string{"council", "assemble", "--name", "history", "--policy", "policy.cedar", "--import", "principals.csv", "--out", "genesis"}
	if *leaderOrder != "" {
		arguments = append(arguments, "--leader-order", *leaderOrder)
	}
	for id := range *memberCount {
		machines = append(machines, createMachine(id))
		arguments = append(arguments, machines[id].directory+"/member.json")
	}
	requireBulwark(arguments...)
	requireCommand("", "cp", "genesis/council.json", "council.json")
	os.Setenv("BULWARK_COUNCIL", "genesis/council.json")
	council = requireValue(cert.LoadCouncil("council.json"))
	for _, m := range machines {
		requireBulwark("member", "init", "--dir", m.directory, "--genesis", "genesis", "--council-id", council.ID().String())
	}
	startMachines(machines...)
	if failures := waitUntilReady(machines, time.Minute); failures != nil {
		panic(fmt.Errorf("members are not ready after 60 s: %v", failures))
	}
	for index := range *clientCount {
		sessions = append(sessions, createSession(index, index%5))
	}
	operator = createSession(-1, 5)
	operator.applyChanges(cert.Change{Kind: cert.ChangeSetSnapshotPeriod, Value: 7000})
}

// recordResult verifies the inclusion proof, and keeps the header and the leaf for the check.
func recordResult(result *client.Result) Hash {
	c := result.Certificate
	leaf, proof := hashLeaf(c.Entry), make([]byte, 0, 32*len(c.Proof))
	for _, hash := range c.Proof {
		proof = append(proof, hash[:]...)
	}
	checkCase("A2,C19 inclusion proof", verifyInclusion(leaf, c.Index, c.Header.LogSize, proof, c.Header.Root), "index %d", c.Index)
	recordMutex.Lock()
	defer recordMutex.Unlock()
	if key := Hash(c.QC.Hash); headers[key] == nil {
		headers[key] = c.CertifiedHeader.Encode()
	}
	if earlier, found := certifiedLeaves[c.Index]; found {
		checkCase("B1 two certificates of an index agree", earlier == leaf, "index %d", c.Index)
	}
	certifiedLeaves[c.Index] = leaf
	if latest := latestHeader.Load(); latest == nil || latest.Header.Height < c.Header.Height {
		latestHeader.Store(&c.CertifiedHeader)
	}
	return leaf
}

func (s *Session) recordCall(operation *Operation, call func(context.Context) (*client.Result, error)) *client.Result {
	ctx, cancel := context.WithTimeout(context.Background(), *callTimeout)
	defer cancel()
	operation.Client, operation.Start = s.index, getTime()
	result, err := call(ctx)
	if operation.End, operation.err = getTime(), err; err != nil {
		operation.Error, result = err.Error(), nil
	} else if result != nil {
		c := result.Certificate
		operation.leaf, operation.Index, operation.Member, operation.logSize = recordResult(result), c.Index, int(result.Member), c.Header.LogSize
		operation.Epoch, operation.View, operation.Proposer, operation.EntryTime = c.QC.Epoch, c.QC.View, int(c.Header.Proposer), result.Entry.Time.Time().Sub(startTime).Seconds()
	}
	recordMutex.Lock()
	defer recordMutex.Unlock()
	operations = append(operations, operation)
	return result
}

func formatKey(principal string, id cert.RequestID) string { return principal + "/" + id.String() }

func (s *Session) submitSigned(method string, request *cert.Request) *client.Result {
	operation := &Operation{Method: method, Key: formatKey(request.Principal, request.ID), digest: request.Digest(), isSubmission: true, idTime: request.ID.Time()}
	result := s.recordCall(operation, func(ctx context.Context) (*client.Result, error) { return s.SubmitSigned(ctx, request) })
	if method != "retry" && (method != "plain" || rand.IntN(50) == 0) {
		recordMutex.Lock()
		oldRequests = append(oldRequests, request)
		recordMutex.Unlock()
	}
	return result
}

func (s *Session) submitRequest(method string, signer client.Signer, request cert.Request) *client.Result {
	return s.submitSigned(method, requireValue(s.Sign(signer, request)))
}

func (s *Session) submitReview(signer client.Signer, pending *cert.Request, approves bool) *client.Result {
	return s.submitRequest("review", signer, cert.Request{Kind: cert.RequestReview, Target: pending.AsTarget(), Approve: approves})
}

// applyChanges proposes and reviews changes, and reports whether they were accepted.
func (s *Session) applyChanges(changes ...cert.Change) bool {
	order := rand.Perm(4)
	result := s.submitRequest("governance", administrators[order[0]], *requireValue(cert.NewGovernanceRequests(changes, "test"))[0])
	if result != nil && result.IsPending() {
		s.submitReview(administrators[order[1]], result.Entry.Request, true)
		result = s.readDecision("Get", result.Entry.Request)
	}
	return result != nil && result.Entry.Decision.Outcome == cert.OutcomeAccepted
}

func runConcurrently(functions ...func()) {
	var group sync.WaitGroup
	for _, function := range functions {
		group.Go(function)
	}
	group.Wait()
}

func sleepUpTo(limit time.Duration) { time.Sleep(rand.N(limit)) }

func createPumpRequest(resource string) cert.Request {
	return cert.Request{Action: "pump.start", Resource: resource, Context: requireValue(cert.NewContext(map[string]any{"percent": int64(rand.IntN(105))}))}
}

// drawResource returns one of few names, so that leases, freezes and quotas collide.
func drawResource(kind string) string { return fmt.Sprint(kind, "/s", rand.IntN(8), "/", rand.IntN(6)) }

func convertToFleet(request cert.Request, kind string) cert.Request {
	names, site := []string{}, rand.IntN(8)
	for _, index := range rand.Perm(6)[:2+rand.IntN(4)] {
		names = append(names, fmt.Sprint(kind, "/s", site, "/", index))
	}
	request.Resource, request.Resources = "", requireValue(cert.NewResourceSet(names))
	return request
}

func submitUse(kind cert.RequestKind, signer client.Signer, approval *client.Result, resource string) {
	stripped := *approval.Certificate
	stripped.Transitions = nil
	drawItem(sessions).submitRequest(kind.String(), signer, *requireValue(cert.NewUseRequest(kind, &stripped, resource)))
}

func runUseFlow(approval *client.Result) {
	if approval == nil || !approval.Entry.IsApproval() {
		return
	}
	request := approval.Entry.Request
	var calls []func()
	for resource := range request.AllResources() {
		for range rand.IntN(3) {
			calls = append(calls, func() {
				submitUse(cert.RequestRedeem, drawSigner("dev", "dev", "dev", "dev", "eng"), approval, resource)
			})
		}
		if rand.IntN(4) == 0 {
			calls = append(calls, func() {
				submitUse(cert.RequestRevoke, drawItem([]client.Signer{getSigner(request.Principal), drawSigner("mgr", "eng")}), approval, drawItem([]string{"", resource}))
			})
		}
	}
	sleepUpTo(time.Second)
	runConcurrently(calls...)
	if rand.IntN(2) == 0 {
		drawItem(sessions).readHistory(approval)
	}
}

func runReviewFlow(s *Session, request cert.Request) {
	signer := drawSigner("eng", "eng", "victim")
	pending := s.submitRequest("action", signer, request)
	if pending == nil || !pending.IsPending() {
		return
	}
	target := pending.Entry.Request
	calls := []func(){}
	for _, groups := range [][]string{{"eng", "victim"}, {"mgr", "victim"}, {"eng", "mgr", "dev", "victim"}}[:1+rand.IntN(3)] {
		calls = append(calls, func() {
			sleepUpTo(drawItem([]time.Duration{time.Millisecond, time.Second}))
			drawItem(sessions).submitReview(drawSigner(groups...), target, rand.IntN(10) > 0)
		})
	}
	switch rand.IntN(8) {
	case 0:
		calls = append(calls, func() {
			drawItem(sessions).submitRequest("cancel", drawItem([]client.Signer{signer, signer, drawSigner("eng")}), cert.Request{Kind: cert.RequestCancel, Target: target.AsTarget()})
		})
	case 1:
		calls = append(calls, func() { s.submitReview(signer, target, true) })
	case 3: // a denial that replaces an approval
		calls = append(calls, func() {
			reviewer := drawSigner("eng", "mgr", "victim").Principal()
			s.submitReview(getSigner(reviewer), target, true)
			s.submitReview(getSigner(reviewer), target, rand.IntN(2) == 0)
		})
	case 2:
		calls = append(calls, func() { drawItem(sessions).readDecision("Wait", target) })
	}
	runConcurrently(calls...)
	if rand.IntN(2) == 0 {
		runUseFlow(drawItem(sessions).submitSigned("retry", target))
	} else {
		runUseFlow(drawItem(sessions).readDecision("Get", target))
	}
}

func drawOldRequest() *cert.Request {
	recordMutex.Lock()
	defer recordMutex.Unlock()
	return drawItem(oldRequests)
}

func getPrincipalKeys(name string, generation int) []cert.PrincipalKey {
	return []cert.PrincipalKey{requireValue(cert.NewPrincipalKey(deriveKey(name, generation).Public()))}
}

var victimLocks [6]sync.Mutex

func runGovernanceFlow(s *Session) {
	switch index := rand.IntN(6); rand.IntN(4) {
	case 0:
		s.applyChanges(cert.Change{Kind: cert.ChangeSetPolicy, Policy: fmt.Sprintf(policyTemplate, 50+rand.IntN(50))})
	case 1:
		s.applyChanges(cert.Change{Kind: cert.ChangePutResource, Name: fmt.Sprint("meter/", rand.IntN(4)), Attributes: requireValue(cert.NewContext(map[string]any{"serial": rand.Int64()}))})
	default:
		if name := fmt.Sprint("victim-", index); victimLocks[index].TryLock() {
			defer victimLocks[index].Unlock()
			s.applyChanges(cert.Change{Kind: cert.ChangeSuspend, Name: name})
			sleepUpTo(3 * time.Second)
			if generation := getGeneration(name); rand.IntN(2) == 0 && s.applyChanges(cert.Change{Kind: cert.ChangeAddKeys, Name: name, Keys: getPrincipalKeys(name, generation+2)},
				cert.Change{Kind: cert.ChangeRevoke, Name: name, Keys: getPrincipalKeys(name, generation)}) {
				keyGenerations.Store(name, generation+1)
			}
			s.applyChanges(cert.Change{Kind: cert.ChangeResume, Name: name})
		}
	}
}

func runFlow(s *Session) {
	switch choice := rand.IntN(100); {
	case choice < 10: // the same ID from three clients, with either key, and sometimes other content
		request, name := createPumpRequest(drawResource("pump")), drawSigner("eng").Principal()
		request.ID = s.NewRequestID()
		other := request
		if rand.IntN(2) == 0 {
			other.Justification = "conflict"
		}
		runConcurrently(func() { s.submitRequest("duplicate", getSigner(name), request) },
			func() { drawItem(sessions).submitRequest("duplicate", getSigner(name), request) },
			func() { drawItem(sessions).submitRequest("duplicate", getSigner(name), other) })
	case choice < 22:
		request := createPumpRequest(drawResource("pump"))
		request.ValiditySeconds = drawItem([]uint32{0, 0, 1, 3600})
		if rand.IntN(3) == 0 {
			request = convertToFleet(request, "pump")
		}
		runUseFlow(s.submitRequest("action", drawSigner("eng", "victim"), request))
	case choice < 38:
		request := cert.Request{Action: "firmware.push", Resource: drawResource("rtu")}
		if rand.IntN(4) == 0 {
			request = convertToFleet(request, "rtu")
		}
		runReviewFlow(s, request)
	case choice < 47:
		request := cert.Request{Action: "spillway.open", Resource: drawResource("spillway")}
		if rand.IntN(3) == 0 {
			request = convertToFleet(request, "spillway")
		}
		s.submitRequest("action", drawSigner("eng"), request)
	case choice < 52:
		signer, resource := drawSigner("eng"), drawResource(drawItem([]string{"pump", "rtu", "spillway"}))
		if rand.IntN(4) == 0 {
			resource = resource[:len(resource)-2]
		}
		s.submitRequest("action", signer, cert.Request{Action: "lease.acquire", Resource: resource})
		sleepUpTo(3 * time.Second)
		action := drawItem([]string{"lease.acquire", "lease.release", "lease.break"})
		s.submitRequest("action", drawItem([]client.Signer{signer, drawSigner("victim")}), cert.Request{Action: action, Resource: resource})
	case choice < 55:
		s.submitRequest("action", drawSigner("mgr"), cert.Request{Action: drawItem([]string{"freeze.start", "freeze.start", "freeze.end"}), Resource: fmt.Sprint("rtu/s", rand.IntN(4))})
	case choice < 61:
		request := cert.Request{Action: "firmware.push", Resource: drawResource("rtu"), BreakGlass: true, Urgent: rand.IntN(2) == 0, Justification: "incident"}
		if rand.IntN(3) == 0 {
			request = convertToFleet(request, "rtu")
		}
		s.submitRequest("break-glass", drawSigner("resp", "resp", "resp", "eng"), request)
	case choice < 65:
		runGovernanceFlow(s)
	case choice < 75:
		s.submitSigned("retry", drawOldRequest())
	case choice < 80: // an approval that is used much later, possibly under another membership
		approval := s.submitRequest("action", drawSigner("eng", "victim"), cert.Request{Action: "pump.stop", Resource: drawResource("pump")})
		if approval == nil {
			return
		}
		recordMutex.Lock()
		oldApprovals = append(oldApprovals, approval)
		approval = drawItem(oldApprovals)
		recordMutex.Unlock()
		runUseFlow(approval)
	case choice < 82: // IDs near and beyond the limit of five minutes
		request := createPumpRequest(drawResource("pump"))
		request.ID = cert.NewRequestID(time.Now().Add(-5*time.Minute + time.Duration(rand.IntN(3000)-1000)*time.Millisecond))
		s.submitRequest("old-id", drawSigner("eng"), request)
	case choice < 87:
		if result := s.submitRequest("action", drawSigner("eng"), createPumpRequest(drawResource("pump"))); result != nil {
			drawItem(sessions).readDecision("Get", result.Entry.Request)
		}
	case choice < 90:
		s.readDecision("Get", drawOldRequest())
	case choice < 92: // a new client, as a command has
		cold := createSession(1000+s.index%5, s.index%5)
		defer cold.Close()
		cold.submitRequest("cold", drawSigner("eng"), createPumpRequest(drawResource("pump")))
	default:
		s.runListRead()
	}
}

var flows sync.WaitGroup

func submitPlainRequest(s *Session) {
	s.submitRequest("plain", drawSigner("bulk"), createPumpRequest(fmt.Sprint("pump/bulk/", rand.IntN(10000))))
}

func startWorkload() (stop func()) {
	var isStopped atomic.Bool
	for _, s := range sessions {
		flows.Go(func() { submitPlainRequest(s); time.Sleep(time.Second); submitPlainRequest(s) })
	}
	generateLoad := func(getRate func() float64, flow func(*Session)) {
		for due, last := 0.0, getTime(); !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
			now := getTime()
			for due, last = due+(now-last)*getRate(), now; due >= 1; due-- {
				if activeCount.Load() < 150000 {
					activeCount.Add(1)
					flows.Go(func() { runInSession(flow); activeCount.Add(-1) })
				}
			}
		}
	}
	flows.Go(func() {
		generateLoad(func() float64 { return *plainRate + float64(extraRate.Load()) }, submitPlainRequest)
	})
	flows.Go(func() { generateLoad(func() float64 { return *flowRate }, runFlow) })
	reader := createSession(2000, 0)
	flows.Go(func() { generateLoad(func() float64 { return *readRate }, func(*Session) { reader.runListRead() }) })
	startAudits(&isStopped)
	return func() { isStopped.Store(true); flows.Wait() }
}

func (o *Operation) isUnanswered() bool { return errors.Is(o.err, client.ErrUnknownOutcome) }

// isEarlyUnknownOutcome reports a refusal that a member with the request has not confirmed.
func (o *Operation) isEarlyUnknownOutcome() bool {
	return strings.Contains(o.Error, "a member that may hold the request has not refused it")
}

func (o *Operation) String() string { return strings.TrimSpace(string(requireValue(json.Marshal(o)))) }

func writeRecord() {
	file := requireValue(os.Create(filepath.Join(*outputDirectory, "record.jsonl")))
	defer file.Close()
	writer := bufio.NewWriter(file)
	defer writer.Flush()
	for _, operation := range operations {
		fmt.Fprintln(writer, operation)
	}
}
