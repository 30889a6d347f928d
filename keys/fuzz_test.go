package keys

import (
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/pem"
	"math/big"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var fuzzKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// FuzzLoadSigner takes the contents of the PEM block, which base64 would hide from the fuzzer.
func FuzzLoadSigner(f *testing.F) {
	block, _ := pem.Decode(require.Value(EncodePrivateKey(fuzzKey, "eng-0000", nil)))
	f.Add(block.Bytes)
	path := filepath.Join(f.TempDir(), "key")
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = parsePrivateComment(data)
		signer, err := loadSigner(t.Context(), path, pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: data}), Options{})
		if err != nil {
			return
		}
		if _, err := signer.Sign([]byte("message")); err != nil {
			t.Fatalf("a loaded key cannot sign: %v", err)
		}
	})
}

func FuzzParsePublicKey(f *testing.F) {
	f.Add([]byte(require.Value(FormatPublicKey(fuzzKey.Public())) + " eng-0000\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		publicKey, _, err := ParsePublicKey(text)
		if err != nil {
			return
		}
		formatted := require.Value(FormatPublicKey(publicKey))
		if reparsed, _, err := ParsePublicKey([]byte(formatted)); err != nil || require.Value(FormatPublicKey(reparsed)) != formatted {
			t.Fatalf("%q is parsed as %v, with error %v", formatted, reparsed, err)
		}
	})
}

func FuzzConvertECDSASignature(f *testing.F) {
	order := elliptic.P256().Params().N
	f.Add(ssh.Marshal(struct{ R, S *big.Int }{big.NewInt(1), new(big.Int).Sub(order, big.NewInt(1))}))
	f.Fuzz(func(t *testing.T, blob []byte) {
		signature, err := convertECDSASignature(blob)
		if s := new(big.Int).SetBytes(signature[SignatureSize/2:]); err == nil && (s.Sign() == 0 || s.Cmp(new(big.Int).Rsh(order, 1)) > 0) {
			t.Fatalf("s is %x, expected a value in the lower half of the group order", s)
		}
	})
}
