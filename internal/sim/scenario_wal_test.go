package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestWALHoldsTheBlocksCommittedBeforeTheFirstVote(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	survivor, isSyncing := s.nodes[3], true
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if isSyncing && to == survivor && isMessageOfType[*wire.RecoveryReply](from, to, message) {
			return dropped
		}
		return 0
	}})
	survivor.storeStalledUntil = s.now + time.Hour
	cutPower(s.nodes[3:])
	restorePower(s.nodes[3:])
	s.requireCertificate(s.nodes[:3], time.Second)
	s.require(s.runUntil(time.Second, func() bool { return survivor.process.store.Tip().Header == s.checker.getTip().Header }), "a commit without a vote")
	isSyncing = false
	s.requireVoting(s.nodes, 2*time.Second)
	cutPower(s.nodes[2:3]) // every certificate now needs the survivor's vote
	s.requireCertificate(s.nodes[:2], time.Second)
	cutPower(s.nodes)

	local := must(ledger.Open(survivor.disk, dataPath, s.council, s.genesisEntries, ledger.Options{Store: logstore.Options{Layout: s.layout}}))
	signerState, stored, err := signer.ReadStored(survivor.disk, dataPath, local.Store.Tip().Header.Height)
	mustSucceed(err)
	header, _, err := local.ApplyLocked(stored.Blocks, signerState.Lock)
	if expected := s.checker.getTip().Height; err != nil || header.Height < expected {
		t.Errorf("the survivor's disk leads to height %d, expected the certified height %d: %v", header.Height, expected, err)
	}
}
