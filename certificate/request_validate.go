package certificate

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Size limits of requests, in bytes.
const (
	// MaxRequestSize bounds an encoded request, not counting its Certificate or Resources.
	MaxRequestSize = 32 << 10
	// MaxEncodedRequestSize bounds an encoded request with its Certificate or Resources.
	MaxEncodedRequestSize = 56 << 10
	// MaxNameSize bounds the name of a principal, a role or a policy.
	MaxNameSize = 64
	// MaxActionSize bounds Request.Action.
	MaxActionSize = 128
	// MaxResourceSize bounds Request.Resource.
	MaxResourceSize = 255
	// MaxJustificationSize bounds Request.Justification.
	MaxJustificationSize = 1024
)

// ValidateName checks the name of a principal or a role. subject is the term
// that the error uses for it.
func ValidateName(subject, name string) error {
	isInvalid := func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && !strings.ContainsRune("-._@+", c)
	}
	if name == "" || len(name) > MaxNameSize || strings.ContainsFunc(name, isInvalid) {
		return fmt.Errorf("%s %.80q must be 1 to %d ASCII letters, digits or characters of \"-._@+\"", subject, name, MaxNameSize)
	}
	return nil
}

// ValidateResource checks the name of a resource.
func ValidateResource(name string) error { return validateLabel("resource", name, MaxResourceSize) }

// validateLabel relies on the set of control characters, U+0000 to U+001F and
// U+007F to U+009F, being the same in every Unicode version.
func validateLabel(subject, label string, maxSize int) error {
	if label == "" || len(label) > maxSize || !codec.IsPrintableASCII(label) && (!utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl)) {
		return fmt.Errorf("%s %.80q must be 1 to %d bytes of UTF-8 without control characters", subject, label, maxSize)
	}
	return nil
}

// checkSize checks the size of the encoding of r.
func (r *Request) checkSize(size int) error {
	if ownSize := size - len(r.Certificate) - len(r.Resources.encoded); ownSize > MaxRequestSize {
		return fmt.Errorf("%w: %d bytes, the limit is %d", ErrRequestTooLarge, ownSize, MaxRequestSize)
	}
	if size > MaxEncodedRequestSize && r.IsFleet() {
		return fmt.Errorf("%w: %d bytes with its %d resources, the limit is %d; split the resources between several requests",
			ErrRequestTooLarge, size, r.Resources.Len(), MaxEncodedRequestSize)
	}
	if size > MaxEncodedRequestSize {
		return fmt.Errorf("%w: %d bytes with the certificate, the limit is %d", ErrRequestTooLarge, size, MaxEncodedRequestSize)
	}
	return nil
}

// Validate checks that ParseRequest would accept the encoding of r.
func (r *Request) Validate() error {
	if err := r.validateFields(); err != nil {
		return err
	}
	switch size := r.estimateSize(); {
	case size <= MaxRequestSize:
		return nil
	case size > MaxEntrySize: // a field may not fit its length prefix
		return r.checkSize(size)
	}
	return r.checkSize(len(r.Encode()))
}

func (r *Request) validateFields() error {
	if !isEnumKnown(requestKindNames, r.Kind) {
		return fmt.Errorf("request kind %d is unknown", r.Kind)
	}
	if len(r.Justification) > MaxJustificationSize || !utf8.ValidString(r.Justification) {
		return fmt.Errorf("justification of %d bytes must be at most %d bytes of UTF-8", len(r.Justification), MaxJustificationSize)
	}
	if r.BreakGlass && r.Kind != RequestAction {
		return fmt.Errorf("a %s request cannot use break-glass", r.Kind)
	}
	if r.NotBefore != 0 && (r.Kind != RequestAction || r.BreakGlass) {
		return errors.New("only an action without break-glass can have a start of its use window")
	}
	if r.BreakGlass && strings.Trim(r.Justification, " \t\r\n") == "" {
		return errors.New("a break-glass request needs a justification")
	}
	return errors.Join(r.ID.Validate(), ValidateName("principal", r.Principal), r.validateBody(), r.Assertion.Validate(), Period{StartsAt: r.NotBefore}.Validate())
}

func (r *Request) validateBody() error {
	switch {
	case r.IsFleet() && r.Resource == "":
		return validateLabel("action", r.Action, MaxActionSize)
	case !r.Resources.IsZero():
		return errors.New("only an action without a single resource can have a set of resources")
	case r.Kind == RequestAction:
		return errors.Join(validateLabel("action", r.Action, MaxActionSize), ValidateResource(r.Resource))
	case r.Kind == RequestResult:
		return r.validateResult()
	case r.IsFleetUse():
		return errors.Join(r.validateTarget(), r.validateFleetUse())
	case r.Kind.HasCertificate() && len(r.Certificate) == 0:
		return fmt.Errorf("a %s request needs the approval's certificate", r.Kind)
	case r.Kind.HasTarget():
		return r.validateTarget()
	case r.Kind == RequestGovernance:
		if (len(r.Payload) == 0) == (len(r.Parts) == 0) || len(r.Parts) > MaxPartCount {
			return fmt.Errorf("a governance request needs either a payload or 1 to %d parts, and has %d bytes and %d parts", MaxPartCount, len(r.Payload), len(r.Parts))
		}
	case len(r.Payload) == 0:
		return fmt.Errorf("the %s request has no payload", r.Kind)
	}
	return nil
}

func (r *Request) validateTarget() error {
	return errors.Join(r.Target.ID.Validate(), ValidateName("target principal", r.Target.Principal))
}
