package state

import (
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// floodAttempts returns an executor in which a device has opened two attempts, before and after a flood that fills the table of open attempts.
func floodAttempts(t *testing.T, rules certificate.RulesVersion, flooders ...string) (e *executor, deviceIndexes []uint64) {
	h := newHarnessWithRules(t, rules)
	e = newExecutor(h.leader.Directory(), h.getNextContext(blockInterval), nil)
	open := func(redeemer string, count int) {
		for range count {
			e.addOpenAttempt(redeemer, 1, certificate.Hash{1})
			e.logSize++
		}
	}
	for _, count := range []int{maxOpenAttemptCount, 0} {
		deviceIndexes = append(deviceIndexes, e.logSize)
		open("device", 1)
		open(flooders[0], count)
		for _, flooder := range flooders {
			open(flooder, maxOverflowCount+1)
		}
	}
	return e, deviceIndexes
}

func TestFloodDisplacesOnlyItsOwnOpenAttempts(t *testing.T) {
	t.Parallel()
	e, deviceIndexes := floodAttempts(t, certificate.Rules5, "flooder")
	_, isOpen := e.findOpenAttempt("device", deviceIndexes[0])
	require.Equal(t, "whether the attempt is open under rules version 5", isOpen, false)

	flooders := listNumbered(sharedOverflowCount/maxOverflowCount+2, getUserName)
	e, deviceIndexes = floodAttempts(t, certificate.Rules6, flooders...)
	if count := e.overflowAttempts.countRows(); count < sharedOverflowCount || count > sharedOverflowCount+3*guaranteedOverflowCount {
		t.Errorf("%d attempts overflow, expected %d and a few guaranteed ones", count, sharedOverflowCount)
	}
	restored := new(Directory)
	require.NoError(t, codec.Parse("section", encodeStream(func(stream *codec.Stream) { overflowAttemptSection.writeRows(e.Directory, stream) }),
		func(input *cryptobyte.String) bool { return overflowAttemptSection.read(restored, input) }))
	restoredCount, _ := restored.overflowAttempts.trees.reservedCounts.Get(flooders[0])
	require.Equal(t, "the restored rows of a flooder", restoredCount, maxOverflowCount)
	for _, index := range deviceIndexes {
		attempt, isOpen := e.findOpenAttempt("device", index)
		require.Equal(t, "whether the attempt is open", isOpen && attempt.hash == certificate.Hash{1}, true)
		e.removeOpenAttempt("device", index)
		_, isOpen = e.findOpenAttempt("device", index)
		require.Equal(t, "whether the attempt is open after its result", isOpen, false)
	}
}
