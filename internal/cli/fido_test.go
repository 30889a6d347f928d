package cli_test

import (
	"os"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
)

// findSecurityKeyProvider returns OpenSSH's software authenticator, from Debian's package openssh-tests, or "".
func findSecurityKeyProvider() string {
	if path := os.Getenv("BULWARK_TEST_SK_PROVIDER"); path != "" {
		return path
	}
	const installedPath = "/usr/lib/openssh/regress/misc/sk-dummy/sk-dummy.so"
	if _, err := os.Stat(installedPath); err != nil {
		return ""
	}
	return installedPath
}

// writeAttestation stands in for an authenticator's maker, since the software authenticator attests nothing.
func writeAttestation(ts *testscript.TestScript, _ bool, arguments []string) {
	maker, name := authenticatortest.NewMaker("Example Maker"), arguments[0]
	ts.Check(os.WriteFile(ts.MkAbs(name+".attestation"), maker.Attest(ts.ReadFile(name+".pub"), []byte(ts.ReadFile("challenge"))), 0o600))
	ts.Check(os.WriteFile(ts.MkAbs(name+".pem"), maker.RootPEM, 0o600))
}
