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

// seededHistory draws the same inputs in every release, most of them citing recent entries.
type seededHistory struct {
	*harness
	random             *rand.Rand
	pending, approvals []*result
}

func chooseItem[T any](s *seededHistory, items ...T) T { return items[s.random.IntN(len(items))] }

func (s *seededHistory) chooseRecent(results []*result) *result {
	return chooseItem(s, results[max(0, len(results)-4):]...)
}

func newSeededPolicy(reviewers string) certificate.Change {
	return setPolicy(reservationPolicy + fmt.Sprintf(`
@reviewers(%q) permit (principal, action == Action::"push", resource);
@break_glass("true") permit (principal, action, resource);
forbid (principal, action == Action::"push", resource) when { resource.frozen };
forbid (principal, action == Action::"approval.redeem", resource) when { Request::"current".break_glass };
forbid (principal, action == Action::"approval.review", resource) when { principal.name == "cy" && resource.path == "a/1" };`, reviewers))
}

func (s *seededHistory) drawChange() certificate.Change {
	name, kind := chooseItem(s, "ann", "bob", "cy", "admin-0"), chooseItem(s, certificate.ChangeSuspend, certificate.ChangeResume, certificate.ChangeResume)
	return chooseItem(s, changeKeys(kind, name), changeKeys(kind, name, name), changeKeys(kind, name), changeKeys(certificate.ChangeRevoke, "ann", "ann"),
		newSeededPolicy(chooseItem(s, "1 engineer", "1 manager", "2 engineer, 1 manager")), chooseItem(s, setThreshold(2), setThreshold(3)))
}

func (s *seededHistory) drawUse() certificate.Request {
	approval, kind := s.chooseRecent(s.approvals), chooseItem(s, certificate.RequestRedeem, certificate.RequestRevoke)
	if !approval.Request.IsFleet() {
		return s.newUse(kind, approval)
	}
	return chooseItem(s, newFleetUse(kind, approval, "a"), newFleetUse(kind, approval, "a/1"), newFleetUse(certificate.RequestRevoke, approval, ""))
}

func (s *seededHistory) drawInput() *Input {
	principal, administrator := chooseItem(s, "ann", "bob", "cy", "dee", "lead", "boss"), fmt.Sprint("admin-", s.random.IntN(4))
	switch choice := s.random.IntN(12); {
	case choice < 5 && len(s.pending) > 0:
		target := s.chooseRecent(s.pending)
		if target.Request.Kind == certificate.RequestGovernance {
			principal = administrator
		}
		return s.sign(principal, newReview(target, s.random.IntN(6) > 0))
	case choice < 7 && len(s.approvals) > 0:
		return s.sign(principal, s.drawUse())
	case choice < 9:
		return s.sign(administrator, newGovernanceRequest(s.drawChange()))
	}
	action := chooseItem(s, "push", "push", "push", "other", "lease", "release", "release", "freeze", "unfreeze", "unfreeze", "quota")
	request := chooseItem(s, newAction(action, "a/1"), newAction(action, "a"), newFleet(action, "a", "a/1"), newFleet(action, "a/1", "b/1"))
	if s.random.IntN(8) == 0 {
		request.BreakGlass, request.Justification = true, "fire"
	}
	return s.sign(principal, request)
}

// hashSeededHistories returns a digest of the costs, the entries and the final states of several histories.
func hashSeededHistories(t *testing.T, rules certificate.RulesVersion) string {
	digest := sha256.New()
	for seed := range uint64(12) {
		s := &seededHistory{harness: newHarnessWithRules(t, rules, newSeededPolicy("2 engineer"), putPrincipal("admin-3", "admin")), random: rand.New(rand.NewPCG(seed, 1))}
		for range 60 {
			inputs := listNumbered(s.random.IntN(5), func(int) *Input { return s.drawInput() })
			for _, input := range inputs {
				fmt.Fprintln(digest, s.leader.GetCost(input))
			}
			for _, logged := range s.commit(chooseItem(s, blockInterval, time.Second, 20*time.Second), inputs...) {
				if logged.Decision.Outcome == certificate.OutcomePending {
					s.pending = append(s.pending, logged)
				} else if logged.IsApproval() {
					s.approvals = append(s.approvals, logged)
				}
			}
		}
		fmt.Fprintf(digest, "%s %x\n", s.chain.Tip.Root, encodeState(s.leader))
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// The third release's code computed these digests.
func TestReleasedRulesDecideAsTheyDid(t *testing.T) {
	for rules, expected := range map[certificate.RulesVersion]string{certificate.Rules1: "560289b20935017c", certificate.Rules2: "6993b81e7ec3f72d", certificate.Rules3: "6288785a6683e2f8"} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { require.Equal(t, "the digest", hashSeededHistories(t, rules), expected) })
	}
}
