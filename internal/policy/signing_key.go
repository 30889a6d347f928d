package policy

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

// From Rules5, Request::"current" has these attributes of the key that signs the request, the review or the use.
const (
	keyClassAttribute     = "key_class"
	keyAttestedAttribute  = "key_attested"
	userVerifiedAttribute = "user_verified"
)

const passkeysAnnotation = "passkeys"

var passkeysPattern = regexp.MustCompile(`^(\d{1,2}) per portal$`)

// SigningKey is what policies can read of a key and its signature.
type SigningKey struct {
	// Class is certificate.KeyClassFile if it is 0.
	Class      certificate.KeyClass `json:"key_class"`
	IsAttested bool                 `json:"key_attested"`
	// IsUserVerified says that the signature proves a check of a PIN or a biometric.
	IsUserVerified bool `json:"user_verified"`
}

func isKeyAttribute(name types.String) bool {
	return name == keyClassAttribute || name == keyAttestedAttribute || name == userVerifiedAttribute
}

func (k SigningKey) addAttributes(attributes types.RecordMap) {
	attributes[keyClassAttribute] = types.String(max(k.Class, certificate.KeyClassFile).String())
	attributes[keyAttestedAttribute] = types.Boolean(k.IsAttested)
	attributes[userVerifiedAttribute] = types.Boolean(k.IsUserVerified)
}

// parsePasskeyLimit parses the value of @passkeys.
func parsePasskeyLimit(text string) (int, error) {
	if text == "" || text == "true" {
		return 1, nil
	}
	// A portal can supply the request and each of its reviews.
	const maxLimit = 1 + certificate.MaxReviewerCount
	if match := passkeysPattern.FindStringSubmatch(text); match != nil {
		if limit, _ := strconv.Atoi(match[1]); limit >= 1 && limit <= maxLimit { // the pattern allows only digits
			return limit, nil
		}
	}
	return 0, fmt.Errorf(`expected "true", which is "1 per portal", or "COUNT per portal" with a count of 1 to %d`, maxLimit)
}

// findPasskeyLimit returns the lowest limit of permits, or 0 if there is no permit.
func findPasskeyLimit(permits []*rule) int {
	if len(permits) == 0 {
		return 0
	}
	return slices.MinFunc(permits, func(a, b *rule) int { return a.passkeyLimit - b.passkeyLimit }).passkeyLimit
}

// denyPasskey returns the result for a request that a passkey has signed, and that one of permits does not allow to.
func denyPasskey(permits []*rule) Result {
	denial := Result{Reason: certificate.ReasonNoPermit}
	for _, permit := range permits {
		if permit.passkeyLimit == 0 {
			denial.PolicyIDs = append(denial.PolicyIDs, permit.id)
			denial.Errors = append(denial.Errors, fmt.Sprintf("policy %q: the permit lacks @%s, so a passkey cannot sign this request", permit.id, passkeysAnnotation))
		}
	}
	return denial
}
