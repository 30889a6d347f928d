package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// BenchmarkTransitions measures the start of the block in which the periods of many principals, or of their keys, end together.
func BenchmarkTransitions(b *testing.B) {
	const principalCount = 4000
	for _, subject := range []string{"none", "principals", "keys"} {
		b.Run(subject, func(b *testing.B) {
			period := newHarness(b).newPeriod(0, time.Minute)
			var changes certificate.ChangeSet
			for i := range principalCount {
				name := fmt.Sprintf("contractor-%d", i)
				changes = append(changes, putPrincipal(name, "engineer"), map[string]certificate.Change{
					"none": setPeriod(name, certificate.Period{ExpiresAt: period.ExpiresAt + 1}), "principals": setPeriod(name, period), "keys": setKeyPeriod(name, name, period),
				}[subject])
			}
			h := newHarness(b, changes...)
			for b.Loop() {
				newExecutor(h.leader.Directory(), h.getNextContext(time.Minute), nil)
			}
		})
	}
}

// BenchmarkAssertion measures what assertionCost and the first unit of a request must cover.
func BenchmarkAssertion(b *testing.B) {
	for name, authenticator := range map[string]*authenticatortest.Authenticator{"fido": newVerifiedFIDOKey("ann"), "passkey": newPasskey("ann", northPortal)} {
		b.Run(name, func(b *testing.B) {
			h := newHarness(b, addAuthenticators("ann", authenticator))
			input := h.signWithAuthenticator(authenticator, "ann", newAction("open", gate))
			for b.Loop() {
				require.NoError(b, h.leader.Directory().authenticateInput(input))
			}
		})
	}
}
