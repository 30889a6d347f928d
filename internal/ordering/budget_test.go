package ordering

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const maxBurstCount = int(requestBurst / requestInterval)

func requireRequestCount(t *testing.T, actual, maxCount int) {
	t.Helper()
	if actual == 0 || actual > maxCount {
		t.Errorf("the member has sent the peer %d requests, expected 1 to %d", actual, maxCount)
	}
}

// makeWithheldManifest returns a manifest of the most batches, none of which exists.
func (h *harness) makeWithheldManifest(origin certificate.MemberID, sequence uint64) *wire.Manifest {
	manifest := &wire.Manifest{ViewID: h.view.id, Origin: origin, Sequence: sequence}
	for index := range byte(wire.MaxBatchCount) {
		manifest.Batches = append(manifest.Batches, wire.BatchID{Hash: certificate.Hash{byte(sequence), index}, Size: 1})
	}
	return manifest
}

func TestFloodOfRemindersCausesFewRequests(t *testing.T) {
	h := startHarness(t, 0)
	for range 1000 {
		h.deliver(3, &wire.CutRequest{ViewID: h.view.id, Timed: []wire.Entry{{Origin: 2, Sequence: 1}}})
	}
	requireRequestCount(t, len(takeSent[*wire.ManifestRequest](h, 3)), maxBurstCount)
}

func TestRepeatedManifestCausesFewRequests(t *testing.T) {
	h := startFollower(t)
	for range 100 {
		h.deliver(3, h.makeWithheldManifest(3, 1))
	}
	requireRequestCount(t, len(takeSent[*wire.BatchRequest](h, 3)), maxBurstCount)
}

// An honest peer would otherwise stop reading this member.
func TestCutsThatNameWhatNobodySendsCauseFewRequestsToAPeer(t *testing.T) {
	const maxCount = maxBurstCount + int(4*late/requestInterval)
	t.Run("batches", func(t *testing.T) {
		h := startFollower(t)
		for sequence := range uint64(CutWindow) {
			manifest := h.makeWithheldManifest(3, sequence+1)
			h.deliver(3, manifest)
			h.sendCut(manifest.GetEntry())
		}
		h.runFor(4 * late)
		requireRequestCount(t, len(takeSent[*wire.BatchRequest](h, 2)), maxCount)
	})
	t.Run("manifests", func(t *testing.T) {
		h := startFollower(t)
		for sequence := range uint64(acceptWindow) {
			var entries []wire.Entry
			for origin := range certificate.MemberID(memberCount) {
				entries = append(entries, wire.Entry{Origin: origin, Sequence: sequence + 1})
			}
			h.sendCut(entries...)
		}
		h.runFor(4 * late)
		requireRequestCount(t, len(takeSent[*wire.ManifestRequest](h, 2)), maxCount)
	})
}
