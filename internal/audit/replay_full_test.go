package audit

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

const (
	lenientPolicy = `@id("open") permit (principal, action, resource) when { context.percent <= 50 };`
	strictPolicy  = `@id("open") permit (principal, action, resource) when { context.percent <= 10 };`
)

type testSigner ed25519.PrivateKey

func newTestSigner(principal string) testSigner {
	seed := sha256.Sum256([]byte(principal))
	return testSigner(ed25519.NewKeyFromSeed(seed[:]))
}

func (s testSigner) Public() crypto.PublicKey { return ed25519.PrivateKey(s).Public() }

func (s testSigner) Sign(message []byte) ([64]byte, error) {
	return [64]byte(ed25519.Sign(ed25519.PrivateKey(s), message)), nil
}

// decidedLog is a log whose entries come from the real state machine, and whose
// members certify whatever alter makes of them.
type decidedLog struct {
	*testLog
	machine *state.Machine
	alter   func(index uint64, entry *certificate.Entry)
}

func newDecidedLog(t *testing.T) *decidedLog {
	return newDecidedLogWithRules(t, certificate.LatestRules)
}

func newDecidedLogWithRules(t *testing.T, rules certificate.RulesVersion, extraChanges ...certificate.Change) *decidedLog {
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: lenientPolicy}}
	for _, name := range []string{"ada", "bob"} {
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{certificate.RoleAdministrator},
			Keys: []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(newTestSigner(name).Public()))},
		})
	}
	spec := state.GenesisSpec{Time: chaintest.GenesisTime, Changes: append(changes, extraChanges...), Rules: rules}
	return startDecidedLog(t, require.Value(state.BuildGenesisEntries(spec)))
}

func startDecidedLog(t *testing.T, genesisEntries [][]byte) *decidedLog {
	log := newTestLog(t, genesisEntries...)
	return &decidedLog{log, require.Value(state.New(log.Council, genesisEntries, state.Options{})), func(uint64, *certificate.Entry) {}}
}

// decideRequests commits one block of requests, and returns the last decision.
func (l *decidedLog) decideRequests(principal string, requests ...*certificate.Request) certificate.Decision {
	var inputs []*state.Input
	signer := newTestSigner(principal)
	for _, request := range requests {
		request.Principal, request.ID = principal, certificate.NewRequestID(l.Tip.Time.Time())
		require.NoError(l.t, request.Sign(l.Council.ID(), signer))
		inputs = append(inputs, require.Value(state.NewRequestInput(request.Encode())))
	}
	return l.decideInputs(statetest.PrependChecks(l.Chain, l.machine.Directory(), inputs))
}

func (l *decidedLog) decideInputs(inputs []*state.Input) certificate.Decision {
	const interval = 500 * time.Millisecond
	next := state.BlockContext{Epoch: l.Tip.ChildEpoch(), Time: l.Tip.Time.Add(interval), FirstIndex: l.Tip.LogSize}
	layer, entries := l.machine.Build(nil, next, inputs)
	l.machine.Commit(layer)
	var decision certificate.Decision
	for i := range entries {
		if entry := require.Value(certificate.ParseEntry(entries[i])); entry.Kind.HasRequest() {
			l.alter(next.FirstIndex+uint64(i), entry)
			entries[i], decision = entry.Encode(), entry.Decision
		}
	}
	block := l.Append(interval, entries...)
	if membership := layer.NextMembership(); membership != nil {
		l.commitSeal(block, membership)
	} else if layer.Seals() {
		block.Sealed, l.Tip.Sealed = true, true
		l.commit(block)
	} else {
		l.commit(block)
	}
	return decision
}

// openGates commits blocks of 20 requests for 20 percent each.
func (l *decidedLog) openGates(blockCount int, expected certificate.Outcome) {
	for range blockCount {
		requests := make([]*certificate.Request, 20)
		for i := range requests {
			requests[i] = &certificate.Request{
				Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001",
				Context: require.Value(certificate.NewContext(map[string]any{"percent": int64(20)})),
			}
		}
		if decision := l.decideRequests("ada", requests...); decision.Outcome != expected {
			l.t.Fatalf("decision %+v, expected %s", decision, expected)
		}
	}
}

func (l *decidedLog) applyChanges(change certificate.Change) {
	proposal := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{change}, ""))[0]
	l.decideRequests("ada", proposal)
	review := &certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true}
	if decision := l.decideRequests("bob", review); decision.Outcome != certificate.OutcomeAccepted {
		l.t.Fatalf("%s: decision %+v", change.Kind, decision)
	}
}

// growThroughChanges spans a change of policy, one of every member key, and a snapshot.
func (l *decidedLog) growThroughChanges() *testLog {
	l.openGates(60, certificate.OutcomeApproved)
	l.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: strictPolicy})
	l.openGates(10, certificate.OutcomeDenied)
	l.applyChanges(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: l.NewMembership(1, testMemberCount)})
	l.openGates(90, certificate.OutcomeDenied)
	return l.testLog
}

func TestFullReplayAcrossPolicyAndMembershipChanges(t *testing.T) {
	log := newDecidedLog(t).growThroughChanges()
	reader := newTestReader(t, log, Config{})
	reader.chunkEntryCount = 2000
	checkWholeReplay(t, reader, log, ReplayOptions{Full: true})
	for _, selection := range []logrecord.Range{{ToIndex: 1300}, {FromIndex: 1300}} {
		if _, err := reader.Replay(t.Context(), ReplayOptions{Full: true, Range: selection}); err != nil {
			t.Errorf("range %+v: %v", selection, err)
		}
	}
}

func TestFullReplayReportsTheFirstWrongEntry(t *testing.T) {
	const firstIndex, secondIndex = 1510, 2910 // both after the policy became strict
	for name, alter := range map[string]func(*certificate.Entry){
		"approval under the old policy": func(entry *certificate.Entry) {
			entry.Decision.Outcome, entry.Decision.Reason = certificate.OutcomeApproved, certificate.ReasonPermitted
		},
		"parameters that the client did not sign": func(entry *certificate.Entry) { entry.Request.Resource = "floodgate/north/0002" },
	} {
		t.Run(name, func(t *testing.T) {
			decided := newDecidedLog(t)
			decided.alter = func(index uint64, entry *certificate.Entry) {
				if index == firstIndex || index == secondIndex {
					alter(entry)
				}
			}
			log := decided.growThroughChanges()
			reader := newTestReader(t, log, Config{})
			checkWholeReplay(t, reader, log, ReplayOptions{}) // a quorum signed it, so its hashes are right
			options := ReplayOptions{Full: true, CursorPath: filepath.Join(t.TempDir(), "cursor")}
			for range 2 { // resuming must not skip the entry
				_, err := reader.Replay(t.Context(), options)
				if wrong, _ := errors.AsType[*DecisionError](err); wrong == nil || wrong.Index != firstIndex {
					t.Fatalf("error %v, expected one at index %d", err, firstIndex)
				}
			}
		})
	}
}

func TestFullReplayReportsARequestDecidedTwice(t *testing.T) {
	decided := newDecidedLog(t)
	var original certificate.Request
	decided.alter = func(index uint64, entry *certificate.Entry) {
		switch index {
		case 10:
			original = *entry.Request
		case 1150:
			entry.Request = &original
		}
	}
	decided.openGates(60, certificate.OutcomeApproved)
	_, err := newTestReader(t, decided.testLog, Config{}).Replay(t.Context(), ReplayOptions{Full: true})
	if wrong, _ := errors.AsType[*DecisionError](err); wrong == nil || wrong.Index != 1150 {
		t.Errorf("error %v, expected one at index 1150", err)
	}
}
