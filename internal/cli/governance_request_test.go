package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

func TestUploadTimeoutNamesOnlyProposal(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		s := &session{
			command: &cobra.Command{}, flags: &sessionFlags{timeout: defaultTimeout}, timedKey: &timedKey{},
			client: council.Connect(client.Options{}), signer: apitest.NewSigner("admin-0"),
		}
		s.command.SetContext(t.Context())
		council.IsHalted.Store(true)
		id := s.client.NewRequestID()
		err := s.uploadParts(id, []*certificate.Request{{Kind: certificate.RequestUpload, Payload: []byte("part")}})
		if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != exitUnknown ||
			!strings.Contains(err.Error(), "--id "+id.String()) || strings.Contains(err.Error(), changeset.DeriveUploadID(id, 0).String()) {
			t.Errorf("got %v, expected an unknown outcome that names only the ID %s", err, id)
		}
	})
}
