package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// uploadChangeSet uploads the parts of changes as admin-0, and returns the governance request.
func (h *harness) uploadChangeSet(changes certificate.ChangeSet) *Input {
	proposal := certificate.Request{Kind: certificate.RequestGovernance}
	for part := range slices.Chunk(require.Value(changes.Encode()), certificate.PartSize) {
		h.submit("admin-0", certificate.Request{Kind: certificate.RequestUpload, Payload: part}, permitted)
		proposal.Parts = append(proposal.Parts, certificate.HashPart(part))
	}
	return h.sign("admin-0", proposal)
}

// buildUnmetered builds a block as a leader without cost limits would.
func (h *harness) buildUnmetered(inputs ...*Input) (*Layer, [][]byte) {
	e := require.Value(h.leader.startBlock(nil, h.getNextContext(blockInterval), inputs))
	e.addSystemEntries()
	for _, input := range inputs {
		require.Value(input, e.orderInput(input))
	}
	return e.finishBlock(), e.entries
}

// commitUnmetered commits a block that only a QC under rules 1 makes valid.
func (h *harness) commitUnmetered(inputs ...*Input) []*result {
	layer, entries := h.buildUnmetered(inputs...)
	h.voter.Commit(require.Value(h.voter.Execute(nil, layer.block, ParseBody(entries))))
	h.leader.Commit(layer)
	return h.appendBlock(layer, entries)
}

func (h *harness) signMany(count int, request certificate.Request) []*Input {
	signer := deriveSigner("ann")
	return listNumbered(count, func(int) *Input { return h.signWith(signer, "ann", request) })
}

// newCountingMachine returns a machine at the genesis, and the number of signatures that it has verified.
func (h *harness) newCountingMachine() (machine *Machine, signatureCount *int) {
	signatureCount = new(int)
	return require.Value(New(h.chain.Council, h.genesisEntries, Options{Verify: func(checks []certificate.SignatureCheck) []bool {
		*signatureCount += len(checks)
		return certificate.VerifyBatch(checks)
	}})), signatureCount
}

func newListAction(items []any) certificate.Request {
	return newContextAction("floodgate.open", gate, map[string]any{"percent": items})
}

func TestOrdinaryRequestCostsOneUnit(t *testing.T) {
	h := newHarness(t, append([]certificate.Change{setPolicy(workload.BuildPolicy())},
		slices.DeleteFunc(require.Value(workload.GetPopulation().ListChanges()), func(change certificate.Change) bool { return change.Kind == certificate.ChangeSetPolicy })...)...)
	generator := workload.NewGenerator(1)
	for range 2000 {
		principal := generator.DrawPrincipal()
		request := generator.DrawRequest(principal, h.now().Time())
		require.Value(&request, request.Sign(h.chain.Council.ID(), principal))
		if cost := h.leader.GetCost(require.Value(NewRequestInput(request.Encode()))); cost != 1 {
			t.Fatalf("%+v costs %d units, expected 1", request, cost)
		}
	}
}

func TestCostlyRequestIsRefusedUnderEveryRulesVersion(t *testing.T) {
	for _, rules := range []certificate.RulesVersion{certificate.Rules1, certificate.Rules2} {
		h := newHarnessWithRules(t, rules)
		colliding := newListAction(append(listIntegers(1800), slices.Repeat([]any{false}, 16000)...))
		input := h.sign("ann", colliding)
		h.requireRefusal(input, ErrTooCostly)
		if _, err := h.leader.Directory().Explain(input.Request(), h.now()); !errors.Is(err, ErrTooCostly) || h.leader.GetCost(input) != MaxInputCost {
			t.Errorf("rules %d: the dry run returned %v and the cost is %d, expected ErrTooCostly and MaxInputCost", rules, err, h.leader.GetCost(input))
		}
		colliding.Action = "floodgate.close" // its policy does not read the list
		h.submit("ann", colliding, permitted)
		h.submit("ann", newListAction(listIntegers(500)), certificate.ReasonPolicyError)
	}
}

func TestCostGrowsWithEachKindOfWork(t *testing.T) {
	h := newHarness(t, setPolicy(costPolicy))
	for name, build := range listCostlyActions(rand.New(rand.NewPCG(1, 2))) {
		input := h.sign("ann", build())
		// These are the shapes whose bytes pay for their work.
		isPaidBySize := slices.Contains([]string{"plain", "review", "lease", "long_string", "like", "parse_error"}, name)
		if cost, sizeCost := h.leader.GetCost(input), input.GetMinCost(); isPaidBySize != (cost == sizeCost) || cost > MaxActionCost {
			t.Errorf("%s costs %d units, and %d by its size", name, cost, sizeCost)
		}
		if name == "review" { // a denial would leave out the work of storing a pending request
			h.submit("ann", build(), reviewRequired)
		}
	}
}

func TestCostFollowsThePolicyAndTheLeases(t *testing.T) {
	h := newHarness(t)
	input := h.sign("ann", newContextAction("floodgate.close", gate, map[string]any{"gates": listIntegers(100)}))
	costBefore := h.leader.GetCost(input)
	h.applyChanges(setPolicy(`@lease("acquire") permit (principal, action, resource) unless { context has gates && context.gates.isEmpty() };`))
	if cost := h.leader.GetCost(input); cost <= costBefore {
		t.Errorf("the request costs %d units once the policy reads its list, expected more than %d", cost, costBefore)
	}
	signer := deriveSigner("ann")
	h.commitUnchecked(listNumbered(5000, func(i int) *Input { return h.signWith(signer, "ann", newAction("a", fmt.Sprint("dam/", i))) })...)
	for resource, expected := range map[string]int{"dam": 3, "dam/1": 1, "da": 1, "dam0": 1} {
		if cost := h.leader.GetCost(h.sign("ann", newAction("a", resource))); cost != expected {
			t.Errorf("a request for %s costs %d units, expected %d", resource, cost, expected)
		}
	}
}

func TestOnlyRules3ChargesForQuotingALongName(t *testing.T) {
	failing := setPolicy(strings.Repeat(`permit (principal, action, resource) when { resource.missing };`, 200))
	for rules, expected := range map[certificate.RulesVersion][2]int{certificate.Rules1: {10, 29}, certificate.Rules2: {10, 29}, certificate.Rules3: {10, 68}} {
		h := newHarnessWithRules(t, rules, failing)
		var costs [2]int
		for i, resource := range []string{gate, strings.Repeat("é", 127)} {
			costs[i] = h.leader.GetCost(h.sign("ann", newAction("a", resource)))
		}
		if costs != expected {
			t.Errorf("under rules version %d, a short and a long name cost %v units, expected %v", rules, costs, expected)
		}
	}
}

func TestReviewAndCancellationPayForThePendingRequest(t *testing.T) {
	h := newHarness(t, setPolicy(costPolicy))
	input := h.sign("ann", newContextAction("review", gate, map[string]any{"a": listIntegers(600)}))
	pending := h.submitInput(input, reviewRequired)
	actionCost, reviewCost := h.leader.GetCost(input), h.leader.GetCost(h.sign("boss", newReview(pending, true)))
	cancelCost := h.leader.GetCost(h.sign("ann", certificate.Request{Kind: certificate.RequestCancel, Target: pending.Request.AsTarget()}))
	if reviewCost < 2*actionCost || cancelCost < input.GetMinCost() || cancelCost >= actionCost {
		t.Errorf("the action costs %d units, its review %d and its cancellation %d", actionCost, reviewCost, cancelCost)
	}
	h.review("boss", pending, true, reviewed)
}

func TestBuildStopsAtTheCostLimit(t *testing.T) {
	h := newHarness(t)
	costly, stranger := h.sign("ann", newListAction(listIntegers(400))), h.sign("stranger", openGate)
	small := h.signMany(MaxBlockCost, openGate)
	fittingCount := MaxBlockCost - h.leader.GetCost(costly)
	inputs := slices.Concat([]*Input{costly, stranger}, small)
	layer, entries := h.leader.Build(nil, h.getNextContext(blockInterval), inputs)
	if layer.Cost() != MaxBlockCost || len(entries) != 1+fittingCount || !slices.Equal(layer.Deferred(), small[fittingCount:]) {
		t.Errorf("the block costs %d with %d entries and defers %d inputs, expected %d, %d and %d",
			layer.Cost(), len(entries), len(layer.Deferred()), MaxBlockCost, 1+fittingCount, len(small)-fittingCount)
	}
	if _, err := h.leader.Check(stranger, h.now()); layer.Holds(stranger.Key()) || !errors.Is(err, ErrUnknownPrincipal) {
		t.Errorf("Build ordered the unknown principal's request, or Check returned %v, expected ErrUnknownPrincipal", err)
	}
	if first := layer.Ordered()[0]; first.Principal != "ann" || first.Cost != h.leader.GetCost(costly) {
		t.Errorf("the first ordered input is %+v, expected the cost %d for ann", first, h.leader.GetCost(costly))
	}
	h.commit(blockInterval, inputs...)
}

func TestBlockOverTheCostLimitGetsNoVote(t *testing.T) {
	for rules := certificate.Rules1; rules <= certificate.LatestRules; rules++ {
		for name, build := range map[string]func(*harness) []*Input{
			"count": func(h *harness) []*Input { return h.signMany(MaxBlockCost+1, openGate) },
			"work":  func(h *harness) []*Input { return h.signMany(22, newListAction(listIntegers(400))) },
		} {
			h := newHarnessWithRules(t, rules)
			layer, entries := h.buildUnmetered(build(h)...)
			voter, signatureCount := h.newCountingMachine()
			body := voter.Preverify(entries)
			// Sizes alone show that the first block is too large. The second needs estimates, and so its signatures.
			if expected := map[string]int{"count": 0, "work": len(entries)}[name]; *signatureCount != expected || body.VerifiedCost() != 0 {
				t.Errorf("rules %d, %s: Preverify verified %d signatures and a cost of %d, expected %d and 0", rules, name, *signatureCount, body.VerifiedCost(), expected)
			}
			if _, err := voter.Execute(nil, layer.block, body); !errors.Is(err, ErrBlockFull) {
				t.Errorf("rules %d, %s: Execute returned %v, expected ErrBlockFull", rules, name, err)
			}
			err := voter.Directory().Reexecute(h.chain.Append(blockInterval, entries...))
			if rules == certificate.Rules1 && err != nil || rules >= certificate.Rules2 && !errors.Is(err, ErrBlockFull) {
				t.Errorf("rules %d, %s: Reexecute returned %v, expected ErrBlockFull only from rules 2", rules, name, err)
			}
		}
	}
}

func TestVerificationStopsAtTheFirstInvalidSignature(t *testing.T) {
	h := newHarness(t)
	layer, entries := h.buildUnmetered(h.signMany(MaxBlockCost, openGate)...)
	request := require.Value(certificate.ParseEntry(entries[0]))
	request.Request.Signature[0]++
	entries[0] = request.Encode()
	voter, signatureCount := h.newCountingMachine()
	if _, err := voter.Execute(nil, layer.block, voter.Preverify(entries)); !errors.Is(err, ErrBadSignature) || *signatureCount > MaxBlockCost/4 {
		t.Errorf("Execute returned %v after %d signatures, expected ErrBadSignature after one batch", err, *signatureCount)
	}
}

func TestLargeBlockIsVerifiedInOneBatchUnlessASignatureIsInvalid(t *testing.T) {
	h := newHarness(t)
	layer, entries := h.buildUnmetered(h.signMany(MaxBlockCost, openGate)...)
	for _, isForged := range []bool{false, true} {
		if isForged {
			entry := require.Value(certificate.ParseEntry(entries[0]))
			entry.Request.Signature[40]++
			entries[0] = entry.Encode()
		}
		voter, signatureCount := h.newCountingMachine()
		batchCount := 0
		voter.Directory().verifyAll = func(checks []certificate.SignatureCheck) bool {
			batchCount++
			return certificate.VerifyAll(checks)
		}
		_, err := voter.Execute(nil, layer.block, voter.Preverify(entries))
		if batchCount != 1 || !isForged && (err != nil || *signatureCount > 0) || isForged && (!errors.Is(err, ErrBadSignature) || *signatureCount > MaxBlockCost/4) {
			t.Errorf("isForged %t: Execute returned %v after %d whole batches and %d further signatures", isForged, err, batchCount, *signatureCount)
		}
	}
}

func TestPolicyThatIsSlowToCompileIsRefused(t *testing.T) {
	wrap := func(condition string) certificate.ChangeSet {
		return certificate.ChangeSet{setPolicy("permit (principal, action, resource) when {" + condition + "};")}
	}
	h := newHarness(t)
	for _, changes := range []certificate.ChangeSet{
		wrap(strings.Repeat("{a:", 4000) + "1" + strings.Repeat("}", 4000) + "==1"),
		wrap(strings.Repeat("(", 60) + "context" + strings.Repeat(" has a.b)", 60)), // compiling it would never end
	} {
		inline := h.sign("admin-0", newGovernanceRequest(changes...))
		h.requireRefusal(inline, ErrTooCostly)
		h.requireRefusal(h.uploadChangeSet(changes), ErrTooCostly)
		if _, err := h.leader.Directory().Explain(inline.Request(), h.now()); !errors.Is(err, ErrTooCostly) || !errors.Is(CheckChangeSetCost(changes), ErrTooCostly) {
			t.Errorf("the dry run returned %v and CheckChangeSetCost %v, expected ErrTooCostly", err, CheckChangeSetCost(changes))
		}
		entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, h.now().Add(blockInterval), inline.Bytes(), new(deny(certificate.ReasonInvalidChange)))
		if _, err := h.voter.Execute(nil, h.getNextContext(blockInterval), h.voter.Preverify([][]byte{entry})); !errors.Is(err, ErrTooCostly) {
			t.Errorf("Execute returned %v, expected ErrTooCostly", err)
		}
	}
}

func TestExpiryBurstIsSpreadOverBlocks(t *testing.T) {
	h := newHarness(t, setPolicy(costPolicy))
	signer := deriveSigner("ann")
	h.commitUnchecked(listNumbered(1200, func(i int) *Input { return h.signWith(signer, "ann", newAction("lease", fmt.Sprint(i))) })...)
	for _, expected := range []int{1200 - MaxBlockCost/2, 1200 - MaxBlockCost, 0} {
		layer, entries := h.leader.Build(nil, h.getNextContext(time.Hour), nil)
		h.leader.Commit(layer)
		h.chain.Append(time.Hour, entries...)
		if actual := h.leader.Directory().leases.countRows(); actual != expected {
			t.Fatalf("%d leases remain, expected %d", actual, expected)
		}
	}
}

func TestListingEvaluatesNoConditionForAReaderWithoutAReviewerRole(t *testing.T) {
	h := newHarness(t, setPolicy(costPolicy))
	h.submit("ann", newContextAction("review", gate, map[string]any{"a": listNumbered(300, func(i int) any { return 1000 + i })}), reviewRequired)
	directory := h.leader.Directory()
	reader, _ := directory.FindPrincipal("bob")
	pending := directory.ListPending()[0]
	if count := testing.AllocsPerRun(10, func() { directory.CanReview(reader, pending) }); count > 20 || directory.CanReview(reader, pending) {
		t.Errorf("CanReview allocated %.0f times, expected it to return false without converting the 300 items", count)
	}
}
