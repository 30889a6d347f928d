package notify

import (
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStopMessageNamesTheOwnerOfTheKey(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{}
		notifier := newNotifier(t, council, "auditor-0", transport)
		notifier.Signer = client.NewSigner("(unknown)", notifier.Signer)
		startNotifier(t, notifier)()
		for i, principal := range []string{"auditor-0", "eng-0000"} {
			suspendPrincipal(t, council, principal)
			if runNotifier(t, notifier) == nil {
				t.Fatalf("the notifier ran with the suspended key of %s", principal)
			}
			require.Equal(t, "the principal", transport.messages[i].Data.Principal, principal)
			notifier.Signer = apitest.NewSigner("eng-0000")
		}
	})
}
