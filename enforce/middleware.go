package enforce

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// CertificateHeader is the HTTP header that carries a certificate file, in base64.
const CertificateHeader = "Bulwark-Certificate"

// RedemptionHeader is in each response to a request that was passed on, with the log index of its
// redemption. The approval is then used, whatever the status is.
const RedemptionHeader = "Bulwark-Redemption-Index"

const defaultRequestTimeout = 10 * time.Second

type approvalKey struct{}

// FromContext returns the approval that Middleware redeemed for a request.
func FromContext(ctx context.Context) (*Approval, bool) {
	approval, ok := ctx.Value(approvalKey{}).(*Approval)
	return approval, ok
}

// Middleware calls next only after it has redeemed the request's certificate
// for the action and resource that getTarget names. Otherwise it answers 401
// without a certificate, 409 for one that has been used, 410 for an expired one,
// which may have been used, 403 for any other that permits nothing, 429 in a
// flood of forged ones or after ErrBusy, and 503 if the council cannot be asked or the pin is stale.
//
// When next returns, its status goes to QueueResult: a success below 400, and otherwise a failure.
// The statuses 408, 499, 502 to 504 and those above 511 leave the outcome unknown, and report nothing.
// So does any error status that next sets after the request's context has ended.
//
// A disconnect does not end the redemption. If the client has left by then, next gets a context that ends 5 minutes after that.
func (g *Guard) Middleware(getTarget func(*http.Request) (action, resource string), next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		encoded, ok := readCertificateHeader(writer, request)
		if !ok {
			return
		}
		action, resource := getTarget(request)
		if err := request.Context().Err(); err != nil {
			writeRefusal(writer, err) // the client has left, and its approval stays unused
			return
		}
		ctx, cancel := detachContext(request.Context())
		defer cancel()
		approval, ok := g.redeemForRequest(ctx, writer, encoded, action, resource)
		if !ok {
			return
		}
		if request.Context().Err() == nil { // next decides itself what a later disconnect means
			ctx = request.Context()
		}
		reporter := &httpReporter{guard: g, approval: approval}
		reporter.serveAndReport(next, writer, request.WithContext(context.WithValue(ctx, approvalKey{}, approval)))
	})
}

// readCertificateHeader returns the request's certificate file, or answers the request.
func readCertificateHeader(writer http.ResponseWriter, request *http.Request) ([]byte, bool) {
	encoded, err := base64.StdEncoding.DecodeString(request.Header.Get(CertificateHeader))
	if err != nil || len(encoded) == 0 {
		writer.Header().Set("WWW-Authenticate", CertificateHeader)
		http.Error(writer, "expected a base64 certificate in the header "+CertificateHeader, http.StatusUnauthorized)
		return nil, false
	}
	return encoded, true
}

// redeemForRequest is Redeem, and answers the request if that fails.
func (g *Guard) redeemForRequest(ctx context.Context, writer http.ResponseWriter, encoded []byte, action, resource string, checks ...Check) (*Approval, bool) {
	ctx, cancel := context.WithTimeout(ctx, g.RequestTimeout)
	defer cancel()
	approval, err := g.Redeem(ctx, encoded, action, resource, checks...)
	if err != nil {
		writeRefusal(writer, err)
		return nil, false
	}
	writer.Header().Set(RedemptionHeader, strconv.FormatUint(approval.RedemptionIndex, 10))
	return approval, true
}

// requestError is a fault in the query or the body of an HTTP request.
type requestError struct{ error }

func (e *requestError) Unwrap() error { return e.error }

// keyRefusalError is the council's refusal of the guard's own key, with the approval unused.
type keyRefusalError struct{ error }

func (e *keyRefusalError) Unwrap() error { return e.error }

// markKeyRefusal wraps err if it refuses the key. It must not get the error of a call after a redemption.
func markKeyRefusal(err error) error {
	refusal, ok := errors.AsType[*client.RefusalError](err)
	if ok && !errors.Is(err, client.ErrUnknownOutcome) &&
		(refusal.Reason == bulwarkv1.Reason_REASON_REVOKED || refusal.Reason == bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL) {
		return &keyRefusalError{err}
	}
	return err
}

func writeRefusal(writer http.ResponseWriter, err error) {
	http.Error(writer, err.Error(), chooseStatus(err))
}

func chooseStatus(err error) int {
	denied, isDenied := errors.AsType[*DeniedError](err)
	_, isMalformed := errors.AsType[*requestError](err)
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	_, isKeyRefused := errors.AsType[*keyRefusalError](err)
	switch {
	case isMalformed && isTooLarge:
		return http.StatusRequestEntityTooLarge
	case isMalformed:
		return http.StatusBadRequest
	case errors.Is(err, errBodyMemoryFull), errors.Is(err, errUnverifiedMemoryFull), errors.Is(err, ErrBusy):
		return http.StatusTooManyRequests
	case isDenied && denied.Reason == certificate.ReasonApprovalExpired: // the council forgets a use at the expiry
		return http.StatusGone
	case isDenied && denied.Reason == certificate.ReasonAlreadyRedeemed:
		return http.StatusConflict
	case isDenied, isKeyRefused, errors.Is(err, ErrInvalid):
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}
