package signer

import (
	"crypto/ed25519"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestWALOfAnotherMemberMakesAnObserver(t *testing.T) {
	block, id := makeChild(testSeal, 0)
	for name, sign := range map[string]func(*Signer) error{
		"prepare":     func(s *Signer) error { return s.SignPrepare(block, nil) },
		"commit":      func(s *Signer) error { return s.SignCommit(makePrepareQC(0, id)) },
		"view change": func(s *Signer) error { return s.SignViewChange(1) },
	} {
		fileSystem := memdisk.New(1)
		openAs := func(self certificate.MemberID, isObserver bool) *Signer {
			t.Helper()
			opened, _, err := Open(fileSystem, testDataPath, NewKeyring(certificate.Hash{}, self, []ed25519.PrivateKey{testKey}), 0, testWALOptions)
			require.NoError(t, err)
			if opened.Current().Observer != isObserver {
				t.Fatalf("%s: member %d has the state %+v, expected Observer = %t", name, self, opened.Current(), isObserver)
			}
			opened.StorePeerWatermarks(nil)
			releaseStatements(t, opened)
			return opened
		}
		owner := createSigner(t, fileSystem)
		require.NoError(t, sign(owner))
		releaseStatements(t, owner)
		openAs(1, true)
		openAs(0, false) // the disk can return to its owner until the rejoin
		other := openAs(1, true)
		require.NoError(t, other.Rejoin(2, testSeal))
		releaseStatements(t, other)
		openAs(1, false)
	}
}
