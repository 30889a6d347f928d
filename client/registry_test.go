package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestListPrincipalsSpansPagesAndIgnoresACorruptMember(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		initial, err := c.ListPrincipals(apitest.NewContext(t), auditor)
		if err != nil {
			t.Fatal(err)
		}
		const addedCount = 600
		changes := []certificate.Change{{Kind: certificate.ChangeSuspend, Name: reviewer.Principal()}}
		for i := range addedCount {
			changes = append(changes, certificate.Change{Kind: certificate.ChangePutPrincipal, Name: fmt.Sprintf("added-%03d", i)})
		}
		council.Govern(changes...)
		council.Members[0].SetFault(apitest.Fault{CorruptsResponses: true})

		principals, err := c.ListPrincipals(apitest.NewContext(t), auditor)
		if err != nil || len(principals) != len(initial)+addedCount {
			t.Fatalf("got %d principals and %v, expected %d", len(principals), err, len(initial)+addedCount)
		}
		if !slices.IsSortedFunc(principals, func(a, b client.Principal) int { return strings.Compare(a.Name, b.Name) }) {
			t.Error("the principals are not sorted by name")
		}
		suspended, err := c.GetPrincipal(apitest.NewContext(t), auditor, reviewer.Principal())
		if err != nil || suspended.Status != client.PrincipalSuspended || len(suspended.Keys) != 1 || suspended.Keys[0].Status != client.PrincipalActive {
			t.Errorf("got %+v and %v, expected a suspended principal with one active key", suspended, err)
		}
		for _, name := range []string{"added", "zzz"} {
			if _, err := c.GetPrincipal(apitest.NewContext(t), auditor, name); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("GetPrincipal(%q) returned %v, expected ErrNotFound", name, err)
			}
		}
		_, err = c.ListPrincipals(apitest.NewContext(t), engineer)
		checkRefusal(t, "an engineer's list", err, bulwarkv1.Reason_REASON_PERMISSION_DENIED)
	})
}

func TestListResourcesSpansPagesAndEndsWithThePrefix(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const addedCount = 600
		changes := []certificate.Change{{Kind: certificate.ChangePutResource, Name: "a"}, {Kind: certificate.ChangePutResource, Name: "z"}}
		for i := range addedCount {
			changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprintf("added/%03d", i)})
		}
		council.Govern(changes...)
		council.Members[0].SetFault(apitest.Fault{CorruptsResponses: true})

		resources, err := council.Connect(client.Options{}).ListResources(apitest.NewContext(t), auditor, "added/")
		if err != nil || len(resources) != addedCount || resources[addedCount-1].Name != "added/599" {
			t.Fatalf("got %d resources and %v, expected added/000 to added/599", len(resources), err)
		}
	})
}
