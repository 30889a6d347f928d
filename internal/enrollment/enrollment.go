// Package enrollment defines the file with which a person asks the help desk to register a key.
package enrollment

import (
	"encoding/json"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/keys"
)

const fileVersion = 1

// Enrollment holds nothing secret, and proves nothing: the help desk compares the key's fingerprint with its owner.
type Enrollment struct {
	CouncilID certificate.Hash
	Principal string
	Key       certificate.PrincipalKey
}

type file struct {
	Version   int              `json:"version"`
	CouncilID certificate.Hash `json:"council_id"`
	Principal string           `json:"principal"`
	PublicKey string           `json:"public_key"`
}

// Encode returns one line of JSON.
func (e Enrollment) Encode() []byte {
	data, _ := json.Marshal(file{fileVersion, e.CouncilID, e.Principal, e.Key.String()}) // every field has a JSON form
	return append(data, '\n')
}

// Parse is the inverse of Encode.
func Parse(text string) (Enrollment, error) {
	var parsed file
	if err := codec.ParseVersionedJSON([]byte(text), fileVersion, &parsed); err != nil {
		return Enrollment{}, fmt.Errorf("expected an enrollment from `bulwark enroll` or the portal: %w", err)
	}
	if err := certificate.ValidateName("principal", parsed.Principal); err != nil {
		return Enrollment{}, err
	}
	publicKey, _, err := keys.ParsePublicKey([]byte(parsed.PublicKey))
	if err != nil {
		return Enrollment{}, err
	}
	key, err := certificate.NewPrincipalKey(publicKey)
	return Enrollment{parsed.CouncilID, parsed.Principal, key}, err
}
