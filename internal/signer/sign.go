package signer

import (
	"fmt"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
)

func (k *Keyring) sign(key certificate.PublicKey, statement certificate.Statement) (*certificate.SignedStatement, error) {
	privateKey := k.find(key)
	if privateKey == nil {
		return nil, fmt.Errorf("member %d does not hold the signing key %s", k.self, key)
	}
	signature := voi.Sign(voi.PrivateKey(privateKey), statement.SigningBytes(k.councilID))
	return &certificate.SignedStatement{Statement: statement, Signer: k.self, Signature: certificate.Signature(signature)}, nil
}
