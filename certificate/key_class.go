package certificate

import (
	"fmt"
	"slices"
)

// KeyClass says where a principal's private key is stored. It is registered under review, and policies can read it.
type KeyClass uint8

// The classes of key.
const (
	// KeyClassFile is a key that can be copied.
	KeyClassFile KeyClass = iota + 1
	// KeyClassHardware is a key in a FIDO authenticator, a smart card or a TPM.
	KeyClassHardware
	// KeyClassPasskey is a WebAuthn credential, which signs whatever the page of its origin asks for.
	KeyClassPasskey
)

var keyClassNames = []string{"", "file", "hardware", "passkey"}

func (c KeyClass) String() string { return formatEnum(keyClassNames, c) }

// MarshalText implements encoding.TextMarshaler.
func (c KeyClass) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// DefaultClass returns the class of k until a ChangeSetKeyClass sets one.
func (k PrincipalKey) DefaultClass() KeyClass {
	switch {
	case k.IsPasskey():
		return KeyClassPasskey
	case k.NeedsAssertion():
		return KeyClassHardware
	}
	return KeyClassFile
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *KeyClass) UnmarshalText(text []byte) error {
	index := slices.Index(keyClassNames, string(text))
	if index < 1 {
		return fmt.Errorf("key class %.40q is not one of %q", text, keyClassNames[1:])
	}
	*c = KeyClass(index)
	return nil
}
