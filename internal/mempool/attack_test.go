package mempool

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// principalKey is the certificate.RequestSigner of a statetest principal.
type principalKey ed25519.PrivateKey

func (k principalKey) Public() crypto.PublicKey { return ed25519.PrivateKey(k).Public() }

func (k principalKey) Sign(message []byte) ([64]byte, error) {
	return certificate.Signature(ed25519.Sign(ed25519.PrivateKey(k), message)), nil
}

// makeRefusedFleet returns a signed fleet request whose last resource name is not canonical.
func (h *harness) makeRefusedFleet() []byte {
	var names []string
	for i := range certificate.MaxFleetSize - 1 {
		names = append(names, fmt.Sprintf("%s/%04d", strings.Repeat("é", 100), i))
	}
	request := *h.makeRequests(1, requestSpec{})[0].Request()
	request.Resource, request.Resources = "", require.Value(certificate.NewResourceSet(append(names, "ü//x")))
	seed := sha256.Sum256([]byte(request.Principal))
	require.NoError(h.t, request.Sign(h.council.Council.ID(), principalKey(ed25519.NewKeyFromSeed(seed[:]))))
	return request.Encode()
}

// FinishJob runs on the consensus goroutine, and Job.Run does not.
func TestRefusedFleetsAreNotCheckedOnTheConsensusGoroutine(t *testing.T) {
	h := startHarness(t)
	encoded, message := h.makeRefusedFleet(), &Forward{Mode: wire.ForwardTimedBroadcast}
	const copyCount = 100
	var runTime, finishTime time.Duration
	for range copyCount {
		message.Inputs = []*state.Input{require.Value(state.NewRequestInput(encoded))}
		h.Receive(1, message)
		for job := h.TakeJob(); job != nil; job = h.TakeJob() {
			startedAt := time.Now()
			errs := job.Run(h.machine)
			ranAt := time.Now()
			h.FinishJob(job, errs)
			runTime, finishTime = runTime+ranAt.Sub(startedAt), finishTime+time.Since(ranAt)
		}
	}
	if finishTime > runTime && len(h.penalized) == 0 {
		t.Errorf("each copy of one refused request of %d bytes took %s in FinishJob and %s in Job.Run, and %d peers were penalized; expected the check in Job.Run",
			len(encoded), finishTime/copyCount, runTime/copyCount, len(h.penalized))
	}
}

// Names are checked before the signature, and that error is no forgery.
func TestUnsignedInputsDelayNoOtherPeersInput(t *testing.T) {
	h := startLeader(t)
	template := *h.makeRequests(1, requestSpec{Time: h.getTime().Add(-time.Second)})[0].Request()
	template.Resource, template.Signature = "a//b", certificate.Signature{}
	for range 3 * maxLocalCost {
		template.ID[15]++
		if template.ID[15] == 0 {
			template.ID[14]++
		}
		unsigned := require.Value(state.NewRequestInput(template.Encode()))
		h.Receive(1, &Forward{Mode: wire.ForwardTimed, Inputs: []*state.Input{unsigned}})
	}
	h.Receive(2, &Forward{Mode: wire.ForwardTimed, Inputs: h.makeRequests(1, requestSpec{})})
	jobCount := 0
	for ; h.QueueLen() == 0; jobCount++ {
		job := h.TakeJob()
		h.FinishJob(job, job.Run(h.machine))
	}
	if jobCount > MaxJobCount {
		t.Errorf("the input of peer 2 waited for %d jobs of peer 1's unsigned inputs, and the penalized peers are %v; expected at most %d jobs", jobCount, h.penalized, MaxJobCount)
	}
}

func TestColludersCannotHoldEveryTimer(t *testing.T) {
	h := startHarness(t)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeBroadLoad(colluderCount, maxTimedCount/colluderCount+1)...)
	h.submitAll(h.makeRequests(1, requestSpec{PrincipalIndex: colluderCount})...)
	h.now += rebroadcastTimeout
	require.Equal(t, "the count of honest rebroadcasts", len(h.takeRebroadcasts()), 1)
}
