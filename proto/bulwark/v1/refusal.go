// Package bulwarkv1 holds the messages of the client API.
package bulwarkv1

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
)

// Limits that both ends of a stream observe.
const (
	// MaxSubmissionCount bounds the submissions of one SubmitStreamRequest.
	MaxSubmissionCount = 256
	// MaxRequestMessageSize bounds a message to a member, in bytes.
	MaxRequestMessageSize = 256 << 10
	// MaxResponseMessageSize bounds a message from a member, in bytes.
	MaxResponseMessageSize = 16 << 20
)

var codeByReason = map[Reason]connect.Code{
	Reason_REASON_MALFORMED:         connect.CodeInvalidArgument,
	Reason_REASON_TOO_LARGE:         connect.CodeInvalidArgument,
	Reason_REASON_BAD_SIGNATURE:     connect.CodeUnauthenticated,
	Reason_REASON_UNKNOWN_PRINCIPAL: connect.CodeUnauthenticated,
	Reason_REASON_REVOKED:           connect.CodePermissionDenied,
	Reason_REASON_EXPIRED:           connect.CodeFailedPrecondition,
	Reason_REASON_CONFLICT:          connect.CodeAlreadyExists,
	Reason_REASON_OVERLOADED:        connect.CodeResourceExhausted,
	Reason_REASON_NOT_READY:         connect.CodeUnavailable,
	Reason_REASON_TIMEOUT:           connect.CodeDeadlineExceeded,
	Reason_REASON_UNAUTHENTICATED:   connect.CodeUnauthenticated,
	Reason_REASON_PERMISSION_DENIED: connect.CodePermissionDenied,
	Reason_REASON_NOT_FOUND:         connect.CodeNotFound,
}

// Label returns the reason in lower case without its prefix, such as "bad_signature".
func (r Reason) Label() string { return strings.ToLower(strings.TrimPrefix(r.String(), "REASON_")) }

// NewRefusal formats a refusal. It replaces invalid UTF-8, which Protocol
// Buffers cannot encode.
func NewRefusal(reason Reason, format string, arguments ...any) *Refusal {
	return &Refusal{Reason: reason, Message: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")}
}

// AsError returns the Connect error that carries r as a detail.
func (r *Refusal) AsError() error {
	code, found := codeByReason[r.GetReason()]
	if !found {
		code = connect.CodeInternal
	}
	connectError := connect.NewError(code, errors.New(r.GetMessage()))
	if detail, err := connect.NewErrorDetail(r); err == nil {
		connectError.AddDetail(detail)
	}
	return connectError
}

// deletionPhrase tells a deletion from the other causes of REASON_NOT_READY, since released clients know no further reason.
const deletionPhrase = "has deleted the entries before index"

// NewDeletionRefusal is the answer of member for an entry before startIndex, where its log starts.
func NewDeletionRefusal(member int, startIndex uint64) *Refusal {
	return NewRefusal(Reason_REASON_NOT_READY, "member %d %s %d after the council's retention; a mirror may have them", member, deletionPhrase, startIndex)
}

// IsDeletion reports whether r, which may be nil, is from NewDeletionRefusal.
func (r *Refusal) IsDeletion() bool {
	return r.GetReason() == Reason_REASON_NOT_READY && strings.Contains(r.GetMessage(), deletionPhrase)
}

// FindRefusal is the inverse of AsError.
func FindRefusal(err error) (*Refusal, bool) {
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectError.Details() {
			if detail == nil { // JSON null
				continue
			}
			value, _ := detail.Value() // a malformed detail is not a refusal
			if refusal, ok := value.(*Refusal); ok {
				return refusal, true
			}
		}
	}
	return nil, false
}
