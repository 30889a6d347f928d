package auth_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPasskeySignsAGrantForEightHours(t *testing.T) {
	councilID, now := certificate.Hash{1}, certificate.TimestampOf(time.Unix(1e9, 0))
	passkey, other := authenticatortest.NewPasskey("ann", "https://portal.example"), authenticatortest.NewPasskey("bob", "https://portal.example")
	unsigned := require.Value(auth.NewUnsignedSession(councilID, now))
	assertion, encoded := passkey.GetAssertion(unsigned.Challenge())
	signature := require.Value(passkey.Key.ParseWebAuthnSignature(encoded))
	if _, err := unsigned.Complete(other.Key, signature, assertion); err == nil {
		t.Error("Complete accepted the signature for another key")
	}
	session := require.Value(unsigned.Complete(passkey.Key, signature, assertion))
	for age, isValid := range map[time.Duration]bool{0: true, 8 * time.Hour: true, 8*time.Hour + time.Second: false} {
		token := require.Value(auth.ParseToken(session.IssueToken(1, now.Add(age)).String()))
		require.Equal(t, "key", token.Key, passkey.Key)
		require.Equal(t, "is valid after "+age.String(), token.Verify(councilID, 1) == nil, isValid)
		require.Equal(t, "is valid for another council", token.Verify(certificate.Hash{2}, 1) == nil, false)
		token.Key = other.Key
		require.Equal(t, "is valid for another key", token.Verify(councilID, 1) == nil, false)
	}
}

func TestFIDOKeySignsAGrant(t *testing.T) {
	councilID, now := certificate.Hash{1}, certificate.TimestampOf(time.Unix(1e9, 0))
	session := require.Value(auth.NewSession(councilID, authenticatortest.NewFIDOKey("ann"), now))
	require.NoError(t, require.Value(auth.ParseToken(session.IssueToken(1, now).String())).Verify(councilID, 1))
	require.Equal(t, "covers two hours", session.Covers(now.Add(2*time.Hour)), false)
}
