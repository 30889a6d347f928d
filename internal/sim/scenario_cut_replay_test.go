package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The first leader loses power at its first cut, before its WAL has entered epoch 1. Byzantine member 3 puts that cut
// into its recovery reply, and is silent otherwise. The leader's disk is intact, so it must vote again.
func TestReplayedCutShowsNoRollback(t *testing.T) {
	t.Parallel()
	for _, isReplayed := range []bool{false, true} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("isReplayed=%v/seed=%d", isReplayed, seed), func(t *testing.T) {
				s := createScenario(t, Config{Seed: seed, MemberCount: 4}, 3)
				leader := s.nodes[0]
				cuts := recordMessages[*wire.Cut](s, leader)
				restorePower(s.nodes)
				for deadline := s.now + time.Second; len(*cuts) == 0; {
					s.require(s.runNextEvent(deadline), "a cut")
				}
				cut := (*cuts)[0].message
				cutPower(s.nodes[:1])
				replyCount := 0
				s.adversary.rewrites = []rewrite{rewriteMessages(func(reply *wire.RecoveryReply) {
					replyCount++
					if isReplayed {
						reply.Statements = []certificate.SignedStatement{{Statement: cut.GetStatement(cut.Hash()), Signer: leader.id, Signature: cut.Signature}}
					}
				})}
				s.dropMessages(func(from, _ *node, message wire.Message) bool {
					_, isReply := message.(*wire.RecoveryReply)
					return from == s.nodes[3] && !isReply
				})
				restoreReplies := s.dropMessages(func(from, to *node, _ wire.Message) bool { return to == leader && from.isHonest() })
				leader.start()
				s.runFor(300 * time.Millisecond)
				s.require(replyCount > 0, "a recovery reply of the Byzantine member")
				restoreReplies()
				s.runFor(5 * time.Second)
				s.requireCertificate(s.nodes[:3], 60*time.Second)
			})
		}
	}
}
