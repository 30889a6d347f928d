package signer

import (
	"fmt"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/experiments/bls"
)

func (k *Keyring) sign(key certificate.PublicKey, statement certificate.Statement) (*certificate.SignedStatement, error) {
	privateKey := k.find(key)
	if privateKey == nil {
		return nil, fmt.Errorf("member %d does not hold the signing key %s", k.self, key)
	}
	signed := &certificate.SignedStatement{Statement: statement, Signer: k.self}
	if message := statement.SigningBytes(k.councilID); statement.IsVote() {
		signed.Signature = certificate.PadSignature(bls.SignMessage(key, message))
	} else {
		signed.Signature = certificate.Signature(voi.Sign(voi.PrivateKey(privateKey), message))
	}
	return signed, nil
}
