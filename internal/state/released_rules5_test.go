package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const rules5HistoryPolicy = `
@attempts("3") @max_delay("2m") @validity("1m") permit (principal in Role::"engineer", action == Action::"open", resource);
@attempts("1") permit (principal, action == Action::"open", resource) when { context.percent == 20 };
@reviewers("1 engineer") @review_period("2m") permit (principal, action == Action::"push", resource);
permit (principal, action == Action::"approval.redeem", resource);
forbid (principal in Role::"on-leave", action, resource);`

// rules5History is seededHistory for the features of rules version 5.
type rules5History struct {
	seededHistory
	redemptions [][2]*result
}

func (s *rules5History) drawPeriod() certificate.Period {
	start := s.now().Add(chooseItem(&s.seededHistory, -time.Minute, 0, 30*time.Second))
	return certificate.Period{StartsAt: start, ExpiresAt: start.Add(chooseItem(&s.seededHistory, 30*time.Second, 2*time.Minute, time.Hour))}
}

func (s *rules5History) drawChange() certificate.Change {
	h := &s.seededHistory
	name, period := chooseItem(h, "ann", "bob", "admin-3"), s.drawPeriod()
	next := certificate.Period{StartsAt: period.ExpiresAt, ExpiresAt: period.ExpiresAt.Add(time.Minute)}
	resource := certificate.Change{Kind: certificate.ChangePutResource, Name: chooseItem(h, "a", "a/1"), Attributes: require.Value(certificate.NewContext(map[string]any{"zone": s.random.IntN(2)}))}
	return chooseItem(h, setPeriod(name, period), setPeriod(name, certificate.Period{}), setKeyPeriod("ann", "ann", period), resource,
		setGrants(chooseItem(h, "bob", "boss"), chooseItem(h, "engineer", "on-leave", "responder"), period, next), changeKeys(certificate.ChangeRevoke, "ann", "ann-2"),
		changeKeys(certificate.ChangeSuspend, name), changeKeys(certificate.ChangeResume, name), changeKeys(certificate.ChangeResume, name))
}

func (s *rules5History) drawAction() certificate.Request {
	h := &s.seededHistory
	action := chooseItem(h, "open", "open", "push")
	request := chooseItem(h, newAction(action, "a/1"), newAction(action, "a/1"), newFleet(action, "a", "a/1"))
	request.Context = require.Value(certificate.NewContext(map[string]any{"percent": chooseItem[any](h, 20, 30, "020")}))
	if s.random.IntN(3) == 0 {
		request.ID, request.NotBefore = s.newID(chooseItem(h, 0, 2*time.Minute)), s.now().Add(chooseItem(h, 30*time.Second, 3*time.Minute))
	}
	return request
}

func (s *rules5History) drawInput() *Input {
	h := &s.seededHistory
	principal, administrator := chooseItem(h, "ann", "bob", "cy", "boss"), fmt.Sprint("admin-", s.random.IntN(4))
	switch choice := s.random.IntN(16); {
	case choice < 5 && len(s.pending) > 0:
		target := s.chooseRecent(s.pending)
		if target.Request.Kind == certificate.RequestGovernance {
			principal = chooseItem(h, administrator, administrator, "desk-1")
		}
		return s.sign(principal, newReview(target, s.random.IntN(8) > 0))
	case choice < 7 && len(s.approvals) > 0:
		approval, resource := s.chooseRecent(s.approvals), ""
		if approval.Request.IsFleet() {
			resource = "a/1"
		}
		return s.sign("device", s.newAttempt(approval, resource))
	case choice < 8 && len(s.redemptions) > 0:
		last := s.redemptions[len(s.redemptions)-1]
		return s.sign("device", newResult(last[0], last[1], false))
	case choice < 10:
		return s.sign(administrator, newGovernanceRequest(s.drawChange()))
	case choice < 11:
		return s.sign("desk-0", newGovernanceRequest(changeKeys(certificate.ChangeAddKeys, chooseItem(h, "bob", "boss"), fmt.Sprint("key-", s.requestCount))))
	case choice < 12:
		request := certificate.Request{Kind: certificate.RequestGovernance, Parts: make([]certificate.Hash, 100)}
		return s.signWith(deriveSigner("ann-2"), "ann", request)
	case choice < 13:
		return s.sign("ann", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "ann-2")))
	}
	return s.sign(principal, s.drawAction())
}

func (s *rules5History) record(logged *result) {
	switch {
	case !logged.Kind.HasRequest():
	case logged.Decision.Outcome == certificate.OutcomePending:
		s.pending = append(s.pending, logged)
	case logged.IsApproval():
		s.approvals = append(s.approvals, logged)
	case logged.Request.Kind == certificate.RequestRedeem && logged.Decision.Outcome == certificate.OutcomeAccepted:
		for _, approval := range s.approvals {
			if approval.index == logged.Decision.RelatedIndex {
				s.redemptions = append(s.redemptions, [2]*result{approval, logged})
			}
		}
	}
}

// hashRules5Histories is hashSeededHistories for rules5History.
func hashRules5Histories(t *testing.T) string {
	digest := sha256.New()
	for seed := range uint64(12) {
		h := newHarnessWithRules(t, certificate.Rules5, setPolicy(rules5HistoryPolicy), putPrincipal("admin-3", "admin"), putPrincipal("desk-0", "helpdesk"), putPrincipal("desk-1", "helpdesk"))
		s := &rules5History{seededHistory: seededHistory{harness: h, random: rand.New(rand.NewPCG(seed, 5))}}
		for block := range 100 {
			inputs := listNumbered(s.random.IntN(5), func(int) *Input { return s.drawInput() })
			if block%10 == 9 {
				lag := chooseItem(&s.seededHistory, 0, 45*time.Second, 5*time.Minute, -time.Minute)
				inputs = append(inputs, h.newTimeLag(0, lag), h.newTimeLag(1, lag), h.newTimeLag(2, lag))
			}
			for _, input := range inputs {
				fmt.Fprintln(digest, s.leader.GetCost(input))
			}
			for _, logged := range s.commit(chooseItem(&s.seededHistory, blockInterval, time.Second, 10*time.Second), inputs...) {
				s.record(logged)
			}
		}
		fmt.Fprintf(digest, "%s %x\n", s.chain.Tip.Root, encodeState(s.leader))
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// The fifth release's code computed these digests.
func TestRules4And5DecideAsTheyDid(t *testing.T) {
	t.Parallel()
	require.Equal(t, "the digests", hashSeededHistories(t, certificate.Rules4)+" "+hashSeededHistories(t, certificate.Rules5)+" "+hashRules5Histories(t), "abb785b6f1a8eb28 d69e4cca481c63e1 817998946a904350")
}
