package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	testTime   certificate.Timestamp = 1_798_761_600_000_000
	testMember certificate.MemberID  = 7
)

var testCouncil = certificate.Hash{1}

func newTestSession(t testing.TB, key crypto.Signer) *Session {
	t.Helper()
	signer, err := keys.NewSigner(key)
	if err != nil {
		t.Fatal(err)
	}
	session, err := NewSession(testCouncil, signer, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func verifyHeader(header string, councilID certificate.Hash, member certificate.MemberID, now certificate.Timestamp) error {
	token, err := ParseToken(header)
	if err != nil {
		return err
	}
	return errors.Join(token.Verify(councilID, member), token.CheckTime(now))
}

func TestTokenIsBoundToCouncilMemberAndTime(t *testing.T) {
	p256Key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []crypto.Signer{ed25519.NewKeyFromSeed(make([]byte, 32)), p256Key} {
		session := newTestSession(t, key)
		header, late := session.IssueToken(testMember, testTime).String(), testTime.Add(grantLifetime+time.Second)
		if err := verifyHeader(header, testCouncil, testMember, testTime.Add(TokenWindow)); err != nil {
			t.Errorf("%T: valid token: %v", key, err)
		}
		for name, err := range map[string]error{
			"other council": verifyHeader(header, certificate.Hash{2}, testMember, testTime),
			"other member":  verifyHeader(header, testCouncil, testMember+1, testTime),
			"too old":       verifyHeader(header, testCouncil, testMember, testTime.Add(TokenWindow+time.Second)),
			"too new":       verifyHeader(header, testCouncil, testMember, testTime.Add(-TokenWindow-time.Second)),
			"expired grant": verifyHeader(session.IssueToken(testMember, late).String(), testCouncil, testMember, late),
		} {
			if err == nil {
				t.Errorf("%T: %s: the token was accepted", key, name)
			}
		}
	}
}

func readFixture(t testing.TB) string {
	t.Helper()
	data, err := os.ReadFile("testdata/token-v1.txt")
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(data))
}

func TestFixtureVerifiesUntilAnyByteChanges(t *testing.T) {
	header := readFixture(t)
	if err := verifyHeader(header, testCouncil, testMember, testTime); err != nil {
		t.Fatal(err)
	}
	data, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(header, scheme))
	if err != nil {
		t.Fatal(err)
	}
	for offset := range data {
		altered := slices.Clone(data)
		altered[offset] ^= 1
		if verifyHeader(scheme+base64.RawURLEncoding.EncodeToString(altered), testCouncil, testMember, testTime) == nil {
			t.Errorf("the token was accepted with byte %d altered", offset)
		}
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(readFixture(f))
	f.Fuzz(func(t *testing.T, header string) {
		if token, err := ParseToken(header); err == nil && token.String() != header {
			t.Errorf("token encodes as %q, expected %q", token, header)
		}
	})
}
