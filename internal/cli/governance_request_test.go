package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newAdminSession(t *testing.T, council *apitest.Council) *session {
	s := &session{
		command: &cobra.Command{}, flags: &sessionFlags{timeout: defaultTimeout}, timedKey: &timedKey{},
		client: council.Connect(client.Options{}), signer: apitest.NewSigner("admin-0"),
	}
	s.command.SetContext(t.Context())
	return s
}

func TestCauseOfADenialIsAwaitedUntilTheTimeout(t *testing.T) {
	for responseDelay, expected := range map[time.Duration]string{4 * time.Second: "nobody", time.Minute: "cannot read the cause"} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			s := newAdminSession(t, council)
			request := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeResume, Name: "nobody"}}, ""))[0]
			denial := apitest.Submit(t, s.client, "admin-0", *request, certificate.OutcomeDenied)
			for _, member := range council.Members {
				member.SetFault(apitest.Fault{ResponseDelay: responseDelay})
			}
			if notes := s.fetchDiagnostics(denial.Entry); !strings.Contains(strings.Join(notes, "\n"), expected) {
				t.Errorf("with a response delay of %s the notes are %q, expected %q", responseDelay, notes, expected)
			}
		})
	}
}

func TestUploadTimeoutNamesOnlyProposal(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		s := newAdminSession(t, council)
		council.IsHalted.Store(true)
		id := s.client.NewRequestID()
		err := s.uploadParts(id, []*certificate.Request{{Kind: certificate.RequestUpload, Payload: []byte("part")}})
		if exit, ok := errors.AsType[*exitError](err); !ok || exit.code != exitUnknown ||
			!strings.Contains(err.Error(), "--id "+id.String()) || strings.Contains(err.Error(), changeset.DeriveUploadID(id, 0).String()) {
			t.Errorf("got %v, expected an unknown outcome that names only the ID %s", err, id)
		}
	})
}

// queuedKey confirms one signature at a time, as ssh-agent does, and fails one that has waited for a minute.
type queuedKey struct {
	client.Signer
	queue chan struct{}
}

func (k queuedKey) Sign(message []byte) ([64]byte, error) {
	select {
	case k.queue <- struct{}{}:
		defer func() { <-k.queue }()
	case <-time.After(time.Minute):
		return [64]byte{}, errors.New("no answer from the agent")
	}
	time.Sleep(9 * time.Second)
	return k.Signer.Sign(message)
}

func TestUploadsWaitForEachConfirmation(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		s := newAdminSession(t, council)
		s.timedKey.RequestSigner = queuedKey{s.signer, make(chan struct{}, 1)}
		s.signer = client.NewSigner("admin-0", s.timedKey)
		var uploads []*certificate.Request
		for i := range byte(12) {
			uploads = append(uploads, &certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{i}})
		}
		require.NoError(t, s.uploadParts(s.client.NewRequestID(), uploads))
	})
}
