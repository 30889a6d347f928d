package enforce

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// Anyone can send a certificate, so this file bounds what one costs before a QC authenticates it.

const (
	// maxOtherHeaderSize bounds a request's target and its headers besides the certificate, in bytes of memory.
	maxOtherHeaderSize = 64 << 10
	// headerOverhead is the memory of a header besides its text.
	headerOverhead = 100
	// maxUnverifiedSize bounds the requests that wait for the council to verify their certificates.
	maxUnverifiedSize = 64 << 20
)

var errUnverifiedMemoryFull = errors.New("too many certificates of unknown memberships wait for the council; the approval is unused, so retry")

// unverifiedQueue holds the certificates of memberships that the client does not know. They take
// turns, because the members charge each proof to the device, and a genuine one ends the wait of all others.
type unverifiedQueue struct{ freeBytes, turn *semaphore.Weighted }

func newUnverifiedQueue() unverifiedQueue {
	return unverifiedQueue{semaphore.NewWeighted(maxUnverifiedSize), semaphore.NewWeighted(1)}
}

// authenticateApproval is refreshApproval for a certificate of encodedSize bytes from outside.
func (g *Guard) authenticateApproval(ctx context.Context, approval *certificate.Certificate, encodedSize int) (*certificate.Certificate, error) {
	isKnown := func() bool {
		_, found := g.client.Council().FindMembership(approval.Header.MembershipHash)
		return found
	}
	if !isKnown() {
		size := int64(encodedSize + maxOtherHeaderSize)
		if !g.unverified.freeBytes.TryAcquire(size) {
			return nil, errUnverifiedMemoryFull
		}
		defer g.unverified.freeBytes.Release(size)
		if err := g.unverified.turn.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("wait to verify a certificate of an unknown membership: %w (%w)", client.ErrUnknownOutcome, err)
		}
		if !isKnown() {
			defer g.unverified.turn.Release(1)
			return g.refreshApproval(ctx, approval)
		}
		g.unverified.turn.Release(1)
	}
	if council := g.client.Council(); approval.Header.MembershipHash != council.Membership().Hash() {
		if err := errors.Join(approval.VerifyInclusion(), council.VerifyQC(&approval.CertifiedHeader)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return g.refreshApproval(ctx, approval)
}

// checkHeaderSize reports whether request is within maxOtherHeaderSize, and otherwise answers it.
func checkHeaderSize(writer http.ResponseWriter, request *http.Request) bool {
	size := len(request.RequestURI) + len(request.Host) - len(request.Header.Get(CertificateHeader))
	for name, values := range request.Header {
		for _, value := range values {
			size += headerOverhead + len(name) + len(value)
		}
	}
	if size > maxOtherHeaderSize {
		message := fmt.Sprintf("the target and the headers besides %s take %d bytes, and the limit is %d", CertificateHeader, size, maxOtherHeaderSize)
		http.Error(writer, message, http.StatusRequestHeaderFieldsTooLarge)
	}
	return size <= maxOtherHeaderSize
}
