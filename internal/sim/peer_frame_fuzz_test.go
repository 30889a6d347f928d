package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// framePatches overwrite a length, a count, a height or a time with an extreme value.
var framePatches = [][]byte{{0}, {1}, {0xff}, {0xff, 0xff}, make([]byte, 8), bytes.Repeat([]byte{0xff}, 8), {0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}}

// mutateMessage applies one mutation of 4 bytes to the frame of message: an operation, a value and an offset.
// It then renews the signatures of byzantine, so that they do not stop the message. It returns nil for a malformed frame.
func (s scenario) mutateMessage(byzantine *node, message wire.Message, mutation []byte) wire.Message {
	frame := wire.Encode(message)
	rest := frame[1+(int(mutation[2])<<8|int(mutation[3]))%(len(frame)-1):]
	if operation := int(mutation[0]) % (2 * len(framePatches)); operation < len(framePatches) {
		copy(rest, framePatches[operation])
	} else {
		rest[0] += mutation[1]
	}
	mutated, err := wire.Decode(frame)
	if err != nil {
		return nil
	}
	resign := func(statement *certificate.SignedStatement) {
		if statement != nil && statement.Signer == byzantine.id {
			*statement = s.adversary.sign(byzantine, statement.Statement)
		}
	}
	switch mutated := mutated.(type) {
	case *wire.Cut:
		return s.adversary.signCut(byzantine, *mutated)
	case *wire.Votes:
		for i := range mutated.Votes {
			resign(&mutated.Votes[i])
		}
	case *wire.ViewChange:
		resign(&mutated.Statement)
	case *wire.NewView:
		resign(&mutated.Statement)
	case *wire.Heartbeat:
		resign(mutated.Watermark)
	}
	return mutated
}

// sendUnobserved is send without the adversary's bookkeeping, which expects that every signer exists.
func (s scenario) sendUnobserved(from *node, message wire.Message, targets []*node) {
	s.checker.observeMessage(from, message)
	for _, to := range targets {
		if s.isConnected(from, to) {
			s.deliver(from, to, message, wire.Encode(message))
		}
	}
}

// FuzzPeerFrames has a Byzantine member send a mutated frame before each of its own, and mutated copies of
// what it has seen, under load and across a view change. No other member may panic, fail or stop certifying.
// Run it with -fuzzminimizetime 1x, because each execution takes a tenth of a second.
func FuzzPeerFrames(f *testing.F) {
	const mutationSize = 4
	for seed := range uint8(8) {
		script := make([]byte, 512*mutationSize)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(script) // never fails
		f.Add(seed, script)
	}
	f.Fuzz(func(t *testing.T, seed uint8, script []byte) {
		s := startScenarioWith(t, Config{Seed: uint64(seed), MemberCount: 4 + 3*int(seed/2%2)}, int(seed%2))
		byzantine := s.nodes[seed%2]
		honestMembers := excludeNodes(s.nodes, byzantine)
		sendMutation := func(message wire.Message, targets []*node) {
			if len(script) >= mutationSize {
				if mutated := s.mutateMessage(byzantine, message, script); mutated != nil {
					s.sendUnobserved(byzantine, mutated, targets)
				}
				script = script[mutationSize:]
			}
		}
		s.adversary.rewrites = []rewrite{func(_ *adversary, _ *node, message wire.Message, targets []*node) bool {
			sendMutation(message, targets)
			return false
		}}
		s.repeat(20*time.Millisecond, func() bool {
			sendMutation(choose(s.simulation, s.adversary.recentMessages...), honestMembers)
			return true
		})
		stopLoad := s.offerLoad(20*time.Millisecond, s.nodes)
		s.runFor(time.Second)
		heal := s.partition(s.nodes[:1])
		s.runFor(time.Second)
		heal()
		s.runFor(time.Second)
		stopLoad()
		script = nil
		s.requireCertificate(honestMembers, 10*time.Second)
	})
}
