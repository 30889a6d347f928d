package provision_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The refusal is right while no member could store the genesis, but such a registry then has no successor.
func TestGenesisHoldsARegistryOfAnySize(t *testing.T) {
	const noteSize = 1000
	options := provision.GenesisOptions{Name: "council.example", Time: time.Now(), Members: chaintest.New(t, 4).Council.Membership().Members()}
	attributes := require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", noteSize)}))
	for index := range 80 << 20 / noteSize {
		options.Changes = append(options.Changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("pump/", index), Attributes: attributes})
	}
	_, err := provision.AssembleGenesis(t.TempDir(), options)
	require.ExpectFailure(t, "bytes exceed the limit", err)
}
