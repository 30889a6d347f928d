package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The kinds of failure, for errors.Is. A denial is a Result, not an error.
var (
	// ErrUnknownOutcome means that no certificate came in time. A submitted
	// request may still be decided: ask again with its ID.
	ErrUnknownOutcome = errors.New("no certificate in time; the outcome is unknown")
	// ErrUnrefusedCopy is the Cause of an unknown outcome whose Hint is the refusal of f + 1 members.
	ErrUnrefusedCopy = errors.New("a member that may hold the request has not refused it")
	// ErrFutureID is the Cause of an unknown outcome for an ID that is over 5 minutes ahead of the council's time.
	ErrFutureID = errors.New("the ID is in the future, and a member that keeps the request can have it decided when its time comes")
	// ErrConflict means that the log holds other content under the request's ID.
	ErrConflict = errors.New("request ID was already used for other content")
	// ErrRefused matches every *RefusalError.
	ErrRefused = errors.New("refused")
	// ErrNotFound means that a quorum has no such entry.
	ErrNotFound = errors.New("not found")

	errBacklog = errors.New("the request was not sent, because the client has a backlog")
	errClosed  = errors.New("client is closed")
)

// maxMessageLength bounds the text that is taken from a member, in characters.
const maxMessageLength = 400

// UnknownOutcomeError is ErrUnknownOutcome with its details.
type UnknownOutcomeError struct {
	// ID is zero unless a request was submitted.
	ID certificate.RequestID
	// Cause is the error of the context, ErrUnrefusedCopy, ErrFutureID or ErrTooFewMembers.
	Cause error
	// Hint is the last failure of a member, or nil. It is not verified.
	Hint error
}

func (e *UnknownOutcomeError) Error() string {
	message := fmt.Sprintf("no answer from the council in time (%v)", e.Cause)
	if e.ID != (certificate.RequestID{}) {
		message = fmt.Sprintf("request %s: %v (%v)", e.ID, ErrUnknownOutcome, e.Cause)
	}
	if e.Hint != nil {
		message += "; last error: " + sanitizeMemberText(e.Hint.Error())
	}
	return message
}

// Unwrap returns ErrUnknownOutcome and Cause. It leaves Hint out, so that one
// member's claim never matches ErrRefused.
func (e *UnknownOutcomeError) Unwrap() []error { return []error{ErrUnknownOutcome, e.Cause} }

// RefusalError reports that members refused to handle a request or a read.
// Nothing was logged, and from rules version 5 the request can never be approved.
type RefusalError struct {
	Reason bulwarkv1.Reason
	// Message is one member's explanation, without control characters.
	Message string
	// ID is zero unless a request was submitted. Once the cause has ended, the request needs a new ID.
	ID certificate.RequestID

	// logTime is a certified time after the refusal of an ID that was too old, or 0.
	logTime certificate.Timestamp
}

func newRefusalError(refusal *bulwarkv1.Refusal) *RefusalError {
	return &RefusalError{Reason: refusal.GetReason(), Message: sanitizeMemberText(refusal.GetMessage())}
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("refused (%s): %s", e.Reason.Label(), e.Message)
}

// Is matches ErrRefused, and ErrNotFound for that reason.
func (e *RefusalError) Is(target error) bool {
	return target == ErrRefused || target == ErrNotFound && e.Reason == bulwarkv1.Reason_REASON_NOT_FOUND
}

// findLastingRefusal returns err as a refusal if a retry would not change it.
func findLastingRefusal(err error) (*RefusalError, bool) {
	refusal, ok := errors.AsType[*RefusalError](err)
	if !ok {
		return nil, false
	}
	switch refusal.Reason {
	case bulwarkv1.Reason_REASON_OVERLOADED, bulwarkv1.Reason_REASON_NOT_READY,
		bulwarkv1.Reason_REASON_TIMEOUT, bulwarkv1.Reason_REASON_INTERNAL:
		return nil, false
	}
	return refusal, true
}

func hasReason(err error, reason bulwarkv1.Reason) bool {
	refusal, ok := errors.AsType[*RefusalError](err)
	return ok && refusal.Reason == reason
}

// convertError turns an RPC error that carries a refusal into a *RefusalError.
func convertError(err error) error {
	if refusal, found := bulwarkv1.FindRefusal(err); found {
		return newRefusalError(refusal)
	}
	if err != nil && connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("%w; if the members run an earlier release, use its program until they are upgraded", err)
	}
	return err
}

func wrapMemberError(id certificate.MemberID, err error) error {
	return fmt.Errorf("member %d: %w", id, err)
}

// sanitizeMemberText makes a member's text safe for a terminal.
func sanitizeMemberText(text string) string {
	return codec.EscapeText(fmt.Sprintf("%.*s", maxMessageLength, text))
}

func newConflictError(logged *Result) error {
	return fmt.Errorf("%w: see request %s at index %d", ErrConflict, logged.Entry.Request.ID, logged.Certificate.Index)
}
