package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Callers of release 263f522 may have an interface with this method.
type releasedEventLister interface {
	ListEvents(ctx context.Context, signer client.Signer, startIndex, endIndex uint64) ([]*client.Result, error)
}

func TestListEventsKeepsItsReleasedSignatureAndRequiresNoRole(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		lister, isImplemented := any(c).(releasedEventLister)
		if !isImplemented {
			t.Fatal("Client.ListEvents has another signature than in release 263f522")
		}
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		events := require.Value(lister.ListEvents(ctx, engineer, 0, council.LogSize()))
		if len(events) != 1 || events[0].Certificate.Index != pending.Certificate.Index {
			t.Errorf("ListEvents = %v, expected only entry %d", events, pending.Certificate.Index)
		}
		events = require.Value(c.ListEventsWithRoles(ctx, auditor, 0, council.LogSize(), certificate.RoleAuditor))
		require.Equal(t, "event count of an auditor", len(events), 1)
		if _, err := c.ListEventsWithRoles(ctx, engineer, 0, council.LogSize(), certificate.RoleAuditor); !errors.Is(err, client.ErrRefused) {
			t.Errorf("ListEventsWithRoles without the role returned %v, expected ErrRefused", err)
		}
	})
}
