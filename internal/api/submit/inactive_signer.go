package submit

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// inactiveSubmission identifies a request of a suspended or revoked signer, which may be answered only
// with an entry of the same content and key. The digest omits the key, and content can be guessed.
type inactiveSubmission struct {
	digest certificate.Hash
	keyID  certificate.KeyID
}

func newInactiveSubmission(request *certificate.Request) *inactiveSubmission {
	return &inactiveSubmission{request.Digest(), request.KeyID}
}

// checkEntry refuses proved unless it holds the request of i, or i is nil.
func (i *inactiveSubmission) checkEntry(proved *certificate.Certificate) *bulwarkv1.Refusal {
	if i == nil {
		return nil
	}
	if entry, err := certificate.ParseEntry(proved.Entry); err == nil && entry.Request != nil && *newInactiveSubmission(entry.Request) == *i {
		return nil
	}
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "the principal or its key is suspended or revoked")
}

// recordInactiveRequest calls RecordAttempt if the signer of request is registered and not active. authenticationErr
// is the result of Machine.Authenticate: anyone can name a key, so only a verified signature counts.
func (s *Service) recordInactiveRequest(current *listener.Call, directory *state.Directory, request *certificate.Request, authenticationErr error) {
	principal, key, err := directory.FindSigner(request)
	if err == nil && authenticationErr == nil && max(principal.Status, key.Status) != state.StatusActive {
		s.inactiveKeys.RecordAttempt(current, request.Kind.String(), principal, key)
	}
}
