package console

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"
	"slices"

	"filippo.io/nistec"

	"github.com/bulwark-council/bulwark/certificate"
)

const scalarSize = 32

// recoverPasskeys returns the two P-256 passkeys of origin under which signature is valid for assertion. One is the signer's.
// An assertion does not hold its public key, and recovering it spares the portal a store of credentials.
func recoverPasskeys(origin string, signature certificate.Signature, assertion *certificate.Assertion) (candidates []certificate.PrincipalKey) {
	order := elliptic.P256().Params().N
	inverseOfR := new(big.Int).ModInverse(new(big.Int).SetBytes(signature[:scalarSize]), order)
	if inverseOfR == nil {
		return nil
	}
	divideByR := func(value *big.Int) []byte {
		return value.Mod(value.Mul(value, inverseOfR), order).FillBytes(make([]byte, scalarSize))
	}
	clientDataHash := sha256.Sum256(assertion.ClientDataJSON)
	hash := sha256.Sum256(slices.Concat(assertion.AuthenticatorData, clientDataHash[:]))
	// The key is (s·R - hash·G) / r, where R is either point whose x coordinate is r.
	hashTerm, _ := nistec.NewP256Point().ScalarBaseMult(divideByR(new(big.Int).Neg(new(big.Int).SetBytes(hash[:])))) // the scalar has the right size
	for _, compressedPrefix := range []byte{2, 3} {
		point, err := nistec.NewP256Point().SetBytes(append([]byte{compressedPrefix}, signature[:scalarSize]...))
		if err != nil {
			return nil
		}
		point, _ = point.ScalarMult(point, divideByR(new(big.Int).SetBytes(signature[scalarSize:]))) // the scalar has the right size
		publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point.Add(point, hashTerm).Bytes())
		if err != nil {
			continue
		}
		if key, err := certificate.NewPasskey(publicKey, origin); err == nil {
			candidates = append(candidates, key)
		}
	}
	return candidates
}
