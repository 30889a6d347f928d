package state

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	blockInterval  = 10 * time.Millisecond
	snapshotPeriod = 10 * time.Second
	gate           = "floodgate/north/0001"
)

var testRoles = map[string][]string{
	"ann": {"engineer"}, "bob": {"engineer"}, "cy": {"engineer"}, "dee": {"engineer", "responder"},
	"lead": {"engineer", "manager"}, "boss": {"manager"}, "device": {"device"},
	"admin-0": {"admin"}, "admin-1": {"admin"}, "admin-2": {"admin"},
}

// failer is the part of testing.TB that *rapid.T also has.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// harness runs every block through Build, Execute, ApplyBlock and Reexecute on
// separate machines, and requires them to agree.
type harness struct {
	t                       failer
	chain                   *chaintest.Chain
	genesisEntries          [][]byte
	leader, voter, replayer *Machine
	blocks                  []*certificate.Block
	requestCount            uint64
}

func deriveSigner(keyName string) *keys.Signer {
	seed := sha256.Sum256([]byte(keyName))
	return require.Value(keys.NewSigner(ed25519.NewKeyFromSeed(seed[:])))
}

func deriveKeys(keyNames ...string) (publicKeys []certificate.PrincipalKey) {
	for _, name := range keyNames {
		publicKeys = append(publicKeys, require.Value(certificate.NewPrincipalKey(deriveSigner(name).Public())))
	}
	return publicKeys
}

func putPrincipal(name string, roles ...string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: roles, Keys: deriveKeys(name)}
}

func changeKeys(kind certificate.ChangeKind, name string, keyNames ...string) certificate.Change {
	return certificate.Change{Kind: kind, Name: name, Keys: deriveKeys(keyNames...)}
}

func setPolicy(text string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: text}
}

// newHarness starts with the example policy and testRoles. Each principal has
// the key of its own name, and ann also has "ann-2".
func newHarness(t testing.TB, extra ...certificate.Change) *harness {
	return newHarnessWithRules(t, certificate.LatestRules, extra...)
}

// getExamplePolicy leaves out the forbids on redemptions before Rules4, which they need.
func getExamplePolicy(rules certificate.RulesVersion) string {
	if rules >= certificate.Rules4 {
		return examplepolicy.Text
	}
	text, _, _ := strings.Cut(examplepolicy.Text, `@id("change-freeze-redeem")`)
	return text
}

func newHarnessWithRules(t testing.TB, rules certificate.RulesVersion, extra ...certificate.Change) *harness {
	changes := certificate.ChangeSet{setPolicy(getExamplePolicy(rules))}
	hasOwnPolicy := len(extra) > 0 && extra[0].Kind == certificate.ChangeSetPolicy
	if hasOwnPolicy {
		changes = nil
	}
	for name, roles := range testRoles {
		change := putPrincipal(name, roles...)
		if !hasOwnPolicy {
			change.Attributes = examplepolicy.GetTestAttributes(roles)
		}
		changes = append(changes, change)
	}
	slices.SortFunc(changes, func(a, b certificate.Change) int { return bytes.Compare([]byte(a.Name), []byte(b.Name)) })
	changes = append(append(changes, changeKeys(certificate.ChangeAddKeys, "ann", "ann-2")), extra...)
	h := &harness{t: t, genesisEntries: require.Value(BuildGenesisEntries(GenesisSpec{Time: chaintest.GenesisTime, Changes: changes, SnapshotPeriod: snapshotPeriod, Rules: rules}))}
	h.start(t)
	return h
}

func (h *harness) start(t testing.TB) {
	h.chain = chaintest.New(t, 4, h.genesisEntries...)
	h.leader, h.voter, h.replayer = h.newMachine(), h.newMachine(), h.newMachine()
}

func (h *harness) newMachine() *Machine {
	return require.Value(New(h.chain.Council, h.genesisEntries, Options{}))
}

func (h *harness) now() certificate.Timestamp { return h.chain.Tip.Time }

func (h *harness) newID(offset time.Duration) certificate.RequestID {
	h.requestCount++
	var random [10]byte
	binary.BigEndian.PutUint64(random[2:], h.requestCount)
	return certificate.MakeRequestID(h.now().Add(offset).Time(), random)
}

func (h *harness) signWith(signer *keys.Signer, principal string, request certificate.Request) *Input {
	request.Principal = principal
	if request.ID == (certificate.RequestID{}) {
		request.ID = h.newID(0)
	}
	require.Value(&request, request.Sign(h.chain.Council.ID(), signer))
	return require.Value(NewRequestInput(request.Encode()))
}

func (h *harness) sign(principal string, request certificate.Request) *Input {
	return h.signWith(deriveSigner(principal), principal, request)
}

func newAction(action, resource string) certificate.Request {
	return certificate.Request{Kind: certificate.RequestAction, Action: action, Resource: resource, Context: require.Value(certificate.NewContext(map[string]any{"percent": 20}))}
}

func newReview(target *result, approve bool) certificate.Request {
	return certificate.Request{Kind: certificate.RequestReview, Target: target.Request.AsTarget(), Approve: approve}
}

func newGovernanceRequest(changes ...certificate.Change) certificate.Request {
	return *require.Value(certificate.NewGovernanceRequests(changes, ""))[0]
}

func (h *harness) newUse(kind certificate.RequestKind, approval *result) certificate.Request {
	return *require.Value(certificate.NewApprovalRequest(kind, h.chain.Prove(approval.index)))
}

func (h *harness) getNextContext(interval time.Duration) BlockContext {
	return BlockContext{Epoch: h.chain.Tip.ChildEpoch(), Time: h.now().Add(interval), FirstIndex: h.chain.Tip.LogSize}
}

// result is a committed entry, with the next entry if that is a final decision.
type result struct {
	*certificate.Entry
	index uint64
	final *result
}

// listChecks returns the statements of f + 1 members that the approvals of proposals among inputs need.
func (h *harness) listChecks(inputs ...*Input) (checks []*Input) {
	directory := h.leader.Directory()
	for _, input := range inputs {
		if pending, isUnchecked := directory.FindUncheckedProposal(&input.request); isUnchecked {
			for _, member := range directory.Membership().Members()[:directory.Membership().FaultLimit()+1] {
				statement, _ := directory.FindDueCheck(member.ID, pending.Index)
				checks = append(checks, NewStatementInput(h.chain.Sign(member.ID, statement)))
			}
		}
	}
	return checks
}

// commitChecks adds a block with the result of listChecks, unless that is empty.
func (h *harness) commitChecks(inputs ...*Input) {
	h.t.Helper()
	if checks := h.listChecks(inputs...); len(checks) > 0 {
		h.commitWithoutChecks(time.Microsecond, checks...)
	}
}

// commit adds one block after commitChecks, and returns its entries other than snapshot digests.
func (h *harness) commit(interval time.Duration, inputs ...*Input) []*result {
	h.t.Helper()
	h.commitChecks(inputs...)
	return h.commitWithoutChecks(interval, inputs...)
}

func (h *harness) commitWithoutChecks(interval time.Duration, inputs ...*Input) []*result {
	h.t.Helper()
	blockContext := h.getNextContext(interval)
	built, entries := h.leader.Build(nil, blockContext, inputs)
	executed, err := h.voter.Execute(nil, blockContext, h.voter.Preverify(entries))
	if err != nil || !slices.Equal(built.Ordered(), executed.Ordered()) {
		h.t.Fatalf("Execute disagrees with Build: %v", err)
	}
	h.leader.Commit(built)
	h.voter.Commit(executed)
	return h.appendBlock(built, entries)
}

// appendBlock certifies and replays a block that h.leader and h.voter have committed.
func (h *harness) appendBlock(layer *Layer, entries [][]byte) (results []*result) {
	h.t.Helper()
	block := h.chain.Append(layer.block.Time.Sub(h.now()), entries...)
	if next := layer.NextMembership(); next != nil {
		h.chain.Seal(next)
	}
	h.chain.Tip.Sealed = layer.Seals()
	block.Header = h.chain.Tip
	h.blocks = append(h.blocks, block)
	before := h.replayer.Directory()
	if err := errors.Join(h.replayer.ApplyBlock(block), before.Reexecute(block)); err != nil {
		h.t.Fatalf("replay of block %d: %v", block.Height, err)
	}
	h.requireSameState(h.voter)
	h.requireSameState(h.replayer)
	for offset, encoded := range entries {
		current := &result{Entry: require.Value(certificate.ParseEntry(encoded)), index: block.FirstIndex() + uint64(offset)}
		if count := len(results); count > 0 && current.Kind == certificate.EntryDecision {
			results[count-1].final = current
		}
		if current.Kind != certificate.EntrySnapshot {
			results = append(results, current)
		}
	}
	return results
}

func encodeState(machine *Machine) []byte { return encodeStream(machine.Directory().write) }

func encodeStream(write func(*codec.Stream)) []byte {
	var encoded bytes.Buffer
	_ = codec.EncodeTo(&encoded, write) // a Buffer does not fail
	return encoded.Bytes()
}

func (h *harness) requireSameState(machine *Machine) {
	h.t.Helper()
	if !bytes.Equal(encodeState(machine), encodeState(h.leader)) {
		h.t.Fatalf("after block %d, a machine's state differs from the leader's", h.chain.Tip.Height)
	}
}

// submitInput commits one input, and requires its entry to have the expected reason.
func (h *harness) submitInput(input *Input, expected certificate.Reason) *result {
	h.t.Helper()
	h.commitChecks(input)
	if _, err := h.leader.Check(input, h.now()); err != nil {
		h.t.Fatalf("Check: %v", err)
	}
	results := h.commit(blockInterval, input)
	found := results[slices.IndexFunc(results, func(r *result) bool { return r.Kind == certificate.EntryRequest })]
	return h.requireReason(found, expected)
}

func (h *harness) submit(principal string, request certificate.Request, expected certificate.Reason) *result {
	h.t.Helper()
	return h.submitInput(h.sign(principal, request), expected)
}

func (h *harness) requireReason(actual *result, expected certificate.Reason) *result {
	h.t.Helper()
	if actual == nil {
		h.t.Fatalf("no entry, expected one with the reason %s", expected)
	}
	if actual.Decision.Reason != expected {
		h.t.Fatalf("entry %d is %s with the reason %s, expected %s", actual.index, actual.Decision.Outcome, actual.Decision.Reason, expected)
	}
	return actual
}

// review submits a review that counts. It requires the final decision to have
// the reason expected or, if that is 0, the request to stay pending.
func (h *harness) review(principal string, target *result, approve bool, expected certificate.Reason) *result {
	h.t.Helper()
	final := h.submit(principal, newReview(target, approve), certificate.ReasonPermitted).final
	if expected != 0 {
		return h.requireReason(final, expected)
	}
	if final != nil {
		h.t.Fatalf("the review of %s decided the request as %s, expected it to stay pending", principal, final.Decision.Reason)
	}
	return nil
}

// applyChanges has two administrators apply changes.
func (h *harness) applyChanges(changes ...certificate.Change) {
	h.t.Helper()
	h.review("admin-1", h.submit("admin-0", newGovernanceRequest(changes...), certificate.ReasonReviewRequired), true, certificate.ReasonReviewed)
}

// requireRefusal requires Check to fail with expected, and Build to log nothing.
func (h *harness) requireRefusal(input *Input, expected error) {
	h.t.Helper()
	if _, err := h.leader.Check(input, h.now()); !errors.Is(err, expected) {
		h.t.Fatalf("Check returned %v, expected %v", err, expected)
	}
	if results := h.commit(blockInterval, input); len(results) > 0 {
		h.t.Fatalf("the refused input was logged as a %s entry", results[0].Kind)
	}
}

func (h *harness) newRejoin(id certificate.MemberID, nonce byte) *Input {
	return NewRejoinInput(h.chain.Sign(id, certificate.Statement{Kind: certificate.KindRejoin, Epoch: h.chain.Tip.ChildEpoch(), Hash: certificate.Hash{nonce}}))
}

func (h *harness) newEvidence(id certificate.MemberID, height uint64) *certificate.Evidence {
	member, _ := h.chain.Council.Membership().Find(id)
	vote := func(hash byte) certificate.SignedStatement {
		return h.chain.Sign(id, certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: height, Hash: certificate.Hash{hash}})
	}
	return &certificate.Evidence{Key: member.SigningKey, First: vote(1), Second: vote(2)}
}

func (h *harness) newMembershipChange() certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetMembership, Membership: h.chain.NewMembership(h.chain.Council.Membership().Sequence()+1, 4)}
}

// restore returns a machine made from the latest snapshot and the shortest log tail, or nil.
func (h *harness) restore() *Machine {
	h.t.Helper()
	snapshot, digestIndex := h.leader.LatestSnapshot()
	if snapshot == nil {
		return nil
	}
	encoded := snapshot.Encode()
	if logged := require.Value(certificate.ParseEntry(h.chain.Entries[digestIndex])).Snapshot; logged.Digest != HashSnapshot(encoded) || logged.LogSize != snapshot.LogSize {
		h.t.Fatalf("entry %d holds %+v, which is not the latest snapshot", digestIndex, logged)
	}
	machine := require.Value(Restore(h.chain.Council, encoded, Options{}))
	for _, block := range h.blocks {
		if block.LogSize > snapshot.WindowStart || block.Time > snapshot.Time {
			if err := machine.ApplyBlock(block); err != nil {
				h.t.Fatalf("ApplyBlock(%d) after Restore: %v", block.Height, err)
			}
		}
	}
	h.requireSameState(machine)
	return machine
}
