package submit

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

var (
	inactiveSignerRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "the principal or its key is outside its period, suspended or revoked")
	// unloggedExpiryRefusal is not final, because a block that the member lacks may have extended the period.
	unloggedExpiryRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "the principal or its key has expired since this member's last block; try another member")
)

// inactiveSubmission identifies a request of a signer that may not read, which may be answered only
// with an entry of the same content and key. The digest omits the key, and content can be guessed.
type inactiveSubmission struct {
	digest certificate.Hash
	keyID  certificate.KeyID
	// refusal replaces any other entry.
	refusal *bulwarkv1.Refusal
}

// newInactiveSubmission returns nil if the signer of request, which has status in directory, may read at councilTime.
func newInactiveSubmission(directory *state.Directory, request *certificate.Request, status state.Status, councilTime certificate.Timestamp) *inactiveSubmission {
	if status != state.StatusActive {
		return &inactiveSubmission{request.Digest(), request.KeyID, inactiveSignerRefusal}
	}
	if directory.IsSignerExpiredAt(request, councilTime) {
		return &inactiveSubmission{request.Digest(), request.KeyID, unloggedExpiryRefusal}
	}
	return nil
}

// checkEntry refuses proved unless it holds the request of i, or i is nil.
func (i *inactiveSubmission) checkEntry(proved *certificate.Certificate) *bulwarkv1.Refusal {
	if i == nil {
		return nil
	}
	if entry, err := certificate.ParseEntry(proved.Entry); err == nil && entry.Request != nil && entry.Request.Digest() == i.digest && entry.Request.KeyID == i.keyID {
		return nil
	}
	return i.refusal
}

// recordInactiveRequest calls RecordAttempt if the signer of request is registered and not active. authenticationErr
// is the result of Machine.Authenticate: anyone can name a key, so only a verified signature counts.
func (s *Service) recordInactiveRequest(current *listener.Call, directory *state.Directory, request *certificate.Request, authenticationErr error) {
	principal, key, err := directory.FindSigner(request)
	if err == nil && authenticationErr == nil && max(principal.Status, key.Status) != state.StatusActive {
		s.inactiveKeys.RecordAttempt(current, request.Kind.String(), principal, key)
	}
}
