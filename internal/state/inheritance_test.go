package state

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newSuccessor returns the successor of h at its genesis, whose time is before that of h. Only its leader has the parts.
func (h *harness) newSuccessor(t testing.TB) *harness {
	inheritance := require.Value(h.leader.Directory().ExportInheritance())
	require.NoError(t, inheritance.Link.CheckParts(inheritance.Parts))
	spec := GenesisSpec{Time: chaintest.GenesisTime, Changes: inheritance.Settings, Inheritance: inheritance.Link}
	successor := &harness{t: t, genesisEntries: require.Value(BuildGenesisEntries(spec))}
	successor.start(t)
	successor.leader.SetInheritedParts(inheritance.Parts)
	return successor
}

// startSuccessor returns the successor of h once it has loaded the inherited state.
func (h *harness) startSuccessor(t testing.TB) *harness {
	successor := h.newSuccessor(t)
	for successor.leader.Directory().IsLoading() {
		successor.commit(blockInterval)
	}
	return successor
}

func runUnderEveryRulesVersion(t *testing.T, test func(t *testing.T, rules certificate.RulesVersion)) {
	for rules := certificate.Rules1; rules <= certificate.LatestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			test(t, rules)
		})
	}
}

const restrictionPolicy = `
@id("open") permit (principal, action == Action::"open", resource) unless { resource.frozen };
@id("acquire") @lease("acquire") @validity("10m") permit (principal, action == Action::"acquire", resource);
@id("release") @lease("release") permit (principal, action == Action::"release", resource);
@id("freeze") @freeze("start") @validity("20m") permit (principal, action == Action::"freeze", resource);
@id("unfreeze") @freeze("end") permit (principal, action == Action::"unfreeze", resource);
@id("spill") @quota("2 per 30m") permit (principal, action == Action::"spill", resource);
`

// newRestrictedHarness has a lease with 5 minutes left, a freeze with 15, and a
// used quota whose units are free after 25 and 30. Another lease has just expired.
func newRestrictedHarness(t *testing.T, rules certificate.RulesVersion) *harness {
	h := newHarnessWithRules(t, rules, setPolicy(restrictionPolicy))
	h.submit("bob", newAction("acquire", "expired"), permitted)
	h.commit(5 * time.Minute)
	h.submit("bob", newAction("acquire", "leased"), permitted)
	h.submit("lead", newAction("freeze", "frozen"), permitted)
	h.submit("ann", newAction("spill", "dam"), permitted)
	h.commit(5 * time.Minute)
	h.submit("ann", newAction("spill", "dam"), permitted)
	return h
}

func TestSuccessorKeepsRestrictionsForTheirRemainingDurations(t *testing.T) {
	runUnderEveryRulesVersion(t, func(t *testing.T, rules certificate.RulesVersion) {
		successor := newRestrictedHarness(t, rules).newSuccessor(t)
		successor.commit(72 * time.Hour) // the time from the genesis to the start does not count
		loadedAt := successor.now()
		successor.submit("ann", newAction("open", "expired"), permitted)
		for _, restriction := range []struct {
			request   certificate.Request
			denial    certificate.Reason
			remaining time.Duration
		}{
			{newAction("open", "leased/1"), certificate.ReasonLeaseHeld, 5 * time.Minute},
			{newAction("open", "frozen/1"), certificate.ReasonNoPermit, 15 * time.Minute},
			{newAction("spill", "dam"), certificate.ReasonQuotaExhausted, 25 * time.Minute},
			{newAction("spill", "dam"), certificate.ReasonQuotaExhausted, 30 * time.Minute},
		} {
			successor.commit(loadedAt.Add(restriction.remaining - time.Second).Sub(successor.now()))
			successor.submit("ann", restriction.request, restriction.denial)
			successor.commit(time.Second)
			successor.submit("ann", restriction.request, permitted)
		}
		if successor.restore() == nil || successor.leader.Directory().Rules() != rules {
			t.Errorf("the successor has rules version %d, expected a snapshot and version %d", successor.leader.Directory().Rules(), rules)
		}
	})
}

func TestHoldersEndInheritedRestrictions(t *testing.T) {
	runUnderEveryRulesVersion(t, func(t *testing.T, rules certificate.RulesVersion) {
		// The second successor inherits what the first one inherited.
		successor := newRestrictedHarness(t, rules).startSuccessor(t).startSuccessor(t)
		successor.submit("bob", newAction("open", "leased"), permitted)
		denial := successor.submit("ann", newAction("release", "leased"), certificate.ReasonLeaseHeld)
		if related := require.Value(certificate.ParseEntry(successor.chain.Entries[denial.Decision.RelatedIndex])); related.Kind != certificate.EntryInheritance {
			t.Errorf("the denial cites a %s entry, expected the inheritance entry with the lease", related.Kind)
		}
		successor.submit("bob", newAction("release", "leased"), permitted)
		successor.submit("ann", newAction("open", "leased"), permitted)
		successor.submit("ann", newAction("open", "frozen"), certificate.ReasonNoPermit)
		successor.submit("lead", newAction("unfreeze", "frozen"), permitted)
		successor.submit("ann", newAction("open", "frozen"), permitted)
	})
}

func TestSuccessorKeepsReservedRows(t *testing.T) {
	h := newHarness(t)
	h.leader.Directory().freezes.putFor("reserved", "lead", 0, freeze{}, h.now().Add(time.Hour))
	h.leader.Directory().freezes.putFor("also-reserved", "lead", 0, freeze{}, h.now().Add(time.Hour))
	expected := h.leader.Directory().freezes.countReservedRows()
	if count, _ := h.startSuccessor(t).leader.Directory().freezes.trees.reservedCounts.Get("lead"); count != expected || expected == 0 {
		t.Errorf("lead is charged for %d freezes in the successor, expected %d", count, expected)
	}
}

func TestSuccessorRefusesAMemberKeyOfItsPredecessor(t *testing.T) {
	h := newHarness(t)
	rotation := h.newMembershipChange()
	h.applyChanges(rotation)
	successor := h.startSuccessor(t)
	successor.submit("admin-0", newGovernanceRequest(rotation), certificate.ReasonInvalidChange)
	explanation := require.Value(successor.leader.Directory().Explain(successor.sign("admin-0", newGovernanceRequest(rotation)).Request(), successor.now()))
	if !strings.Contains(fmt.Sprint(explanation.Details), "has been used before") {
		t.Errorf("the membership is denied with %q, expected a key that has been used before", explanation.Details)
	}
	// The predecessor's leaked key can sign anything, and an auditor finds it in no membership of the successor.
	_, err := successor.leader.Check(NewEvidenceInput(h.newEvidence(0, 1)), successor.now())
	if !strings.Contains(fmt.Sprint(err), "has never been the key") {
		t.Errorf("evidence against a key of the predecessor gets %v, expected an unknown key", err)
	}
	successor.commit(blockInterval, NewEvidenceInput(successor.newEvidence(0, 1)))
	if len(successor.leader.Directory().ListConvictions()) != 1 {
		t.Error("evidence against a founder's key is not logged")
	}
}

// newLargeHarness has a registry of three parts, and a resource that spans two entries. The key
// of ann is registered in the second part, and revoked in the third.
func newLargeHarness(t *testing.T, rules certificate.RulesVersion) *harness {
	attributes := require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", certificate.PartSize)}))
	extra := certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: "large", Attributes: attributes}, changeKeys(certificate.ChangeRevoke, "ann", "ann")}
	const administratorItemCount, annItemCount = 6, 2
	for index := range 2*inheritedPartItemCount - 1 - administratorItemCount - annItemCount {
		extra = append(extra, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("pump/", index)})
	}
	return newHarnessWithRules(t, rules, extra...)
}

func TestNothingIsDecidedUntilTheInheritedStateIsLoaded(t *testing.T) {
	h := newLargeHarness(t, certificate.Rules4)
	successor := h.newSuccessor(t)
	successor.commit(2 * snapshotPeriod)
	successor.commit(2 * snapshotPeriod)
	directory := successor.leader.Directory()
	if !directory.registry.isKeyActive("ann", deriveKeys("ann")[0].ID()) || !directory.IsLoading() {
		t.Fatal("expected the second part to end between the key of ann and its revocation")
	}
	request := successor.sign("ann", openGate)
	_, checkErr := successor.leader.Check(request, successor.now())
	_, explainErr := directory.Explain(request.Request(), successor.now())
	_, exportErr := directory.ExportInheritance()
	for _, err := range []error{checkErr, explainErr, exportErr, successor.leader.Screen(request, successor.now()), successor.leader.Authenticate([]*Input{request})[0]} {
		if !errors.Is(err, ErrLoading) {
			t.Errorf("got %v, expected %v", err, ErrLoading)
		}
	}
	if _, _, isFound := directory.FindPrincipalByKey(deriveKeys("ann")[0]); isFound {
		t.Error("a key authenticates a reader before its revocation is loaded")
	}
	statement, isDue := directory.FindDueReadiness(0)
	if _, err := successor.leader.Check(NewStatementInput(successor.chain.Sign(0, statement)), successor.now()); isDue || !errors.Is(err, ErrObsolete) {
		t.Errorf("a readiness is due=%t and gets %v, expected no switch of the rules while loading", isDue, err)
	}
	if directory.schedule.uncertified != nil || successor.restore() != nil {
		t.Error("a snapshot holds an incomplete state")
	}

	successor.commit(blockInterval)
	successor.requireRefusal(request, ErrInactiveKey)
	if !bytes.Equal(encodeStream(successor.leader.Directory().registry.write), encodeStream(h.leader.Directory().registry.write)) {
		t.Error("the successor's registry differs from its predecessor's")
	}
	if successor.leader.inheritedParts != nil {
		t.Error("the leader keeps the parts after it has loaded them")
	}
}

func TestMemberRejoinsWhileTheInheritedStateLoads(t *testing.T) {
	successor := newLargeHarness(t, certificate.LatestRules).newSuccessor(t)
	results := successor.commit(blockInterval, successor.sign("bob", openGate), successor.newRejoin(1, 1))
	if last := results[len(results)-1]; last.Kind != certificate.EntryRejoin || results[len(results)-2].Kind != certificate.EntryInheritance {
		t.Errorf("the block ends with a %s entry, expected a part and then only the rejoin", last.Kind)
	}
}

func TestBlockMustStartWithTheNextInheritedPart(t *testing.T) {
	successor := newLargeHarness(t, certificate.LatestRules).newSuccessor(t)
	parts := successor.leader.inheritedParts
	blockContext := successor.getNextContext(blockInterval)
	encodePart := func(part []byte, payloadSize int) (entries [][]byte) {
		for payload := range slices.Chunk(part, payloadSize) {
			entries = append(entries, (&certificate.Entry{Kind: certificate.EntryInheritance, Time: blockContext.Time, Payload: payload}).Encode())
		}
		return entries
	}
	honest := encodePart(parts[0], certificate.PartSize)
	denial := certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockContext.Time, successor.sign("bob", openGate).encoded, new(deny(certificate.ReasonPrincipalInactive)))
	altered := bytes.Replace(parts[0], []byte("pump/1000"), []byte("pump/100x"), 1)
	for name, entries := range map[string][][]byte{
		"no part":              nil,
		"an altered part":      encodePart(altered, certificate.PartSize),
		"a truncated part":     honest[:len(honest)-1],
		"a later part":         encodePart(parts[1], certificate.PartSize),
		"two parts":            slices.Concat(honest, encodePart(parts[1], certificate.PartSize)),
		"another split":        encodePart(parts[0], certificate.PartSize/2),
		"a part and a request": append(slices.Clip(honest), denial),
	} {
		_, err := successor.voter.Execute(nil, blockContext, successor.voter.Preverify(entries))
		if _, isEntryError := errors.AsType[*EntryError](err); !isEntryError {
			t.Errorf("a block with %s gives %v, expected an invalid entry", name, err)
		}
	}
	require.Value(successor.voter.Execute(nil, blockContext, successor.voter.Preverify(honest)))
	if successor.voter.CanBuild() {
		t.Error("a machine without the parts can build a block")
	}

	for range parts {
		successor.commit(blockInterval)
	}
	blockContext = successor.getNextContext(blockInterval)
	repeated := encodePart(parts[len(parts)-1], certificate.PartSize)
	_, executeErr := successor.voter.Execute(nil, blockContext, successor.voter.Preverify(repeated))
	if applyErr := successor.replayer.ApplyBlock(successor.chain.Append(blockInterval, repeated...)); executeErr == nil || applyErr == nil {
		t.Errorf("a part after the last gives %v and %v, expected two errors", executeErr, applyErr)
	}
}

// A new field of Directory or memberState fails this test until it is in one of the lists. If its loss could let a
// successor permit what the predecessor would have denied, add it to inheritedTables.
func TestEveryFieldOfTheStateIsInheritedOrExplained(t *testing.T) {
	fieldsByReason := map[string][]string{
		"inherited":                       {"registry", "leases", "freezes", "quotas", "keys"},
		"describes one council's log":     {"councilID", "time", "logSize", "epoch", "marks", "schedule", "expirySchedule", "turnHistory", "inheritance", "verify", "verifyAll"},
		"describes one council's members": {"members", "membership", "retired", "convictions", "rejoins", "ready", "verification"},
		"serves only requests that were signed for the predecessor": {
			"pending", "pendingByIndex", "pendingSizes", "recheck", "uploads", "changed", "largeChanges", "pendingRevocations", "keyActivations",
		},
		"serves only approvals of the predecessor, which the successor never redeems": {
			"fleets", "fleetSize", "uses", "keyDeactivations", "unnamedApprovers", "provenApprovals", "rules4Index", "rules5Index", "switchRecords",
			"approverScanReports", "approverScanLength", "recentApprovals", "singleUses", "searchRoots", "openAttempts", "overflowAttempts", "retriableFleetCount",
		},
		"cites entries of the predecessor's log, whose report lists them, and denies nothing": {"unacknowledged", "displacedUses"},
		"ends only approvals, which are not inherited":                                        {"discontinuityReports", "discontinuityIndex"},
		"describes the clocks of the predecessor's members":                                   {"timeLagReports", "timeLag", "timeLead", "clockOffset"},
		"holds statements of the predecessor's members":                                       {"proposalChecks"},
		"limits only the load on the predecessor's members":                                   {"proposers", "recheckStatements"},
	}
	isListed := map[string]bool{}
	for _, names := range fieldsByReason {
		for _, name := range names {
			isListed[name] = true
		}
	}
	for _, field := range slices.Concat(reflect.VisibleFields(reflect.TypeFor[Directory]()), reflect.VisibleFields(reflect.TypeFor[memberState]())) {
		if !isListed[field.Name] {
			t.Errorf("the field %s is not in fieldsByReason; decide whether a successor council must inherit it", field.Name)
		}
	}
}
