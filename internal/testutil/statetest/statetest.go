// Package statetest gives tests a council with a policy and principals, so that they
// can build valid inputs and blocks without running consensus. Every result is deterministic.
package statetest

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Council is a chain at genesis whose policy permits every action. Its principals are responders and administrators.
type Council struct {
	*chaintest.Chain
	principals   []principal
	requestCount uint64
}

// principal is a certificate.RequestSigner.
type principal struct {
	name string
	key  ed25519.PrivateKey
}

func (p principal) Public() crypto.PublicKey { return p.key.Public() }

func (p principal) Sign(message []byte) ([64]byte, error) {
	return certificate.Signature(ed25519.Sign(p.key, message)), nil
}

// New returns a council whose principals have the indexes 0 to principalCount-1.
func New(t testing.TB, memberCount, principalCount int, rules certificate.RulesVersion) *Council {
	t.Helper()
	council := new(Council)
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: `@id("all") permit (principal, action, resource);`}}
	for index := range max(principalCount, 2) { // governance needs two administrators
		name := fmt.Sprintf("eng-%d", index)
		seed := sha256.Sum256([]byte(name))
		added := principal{name, ed25519.NewKeyFromSeed(seed[:])}
		council.principals = append(council.principals, added)
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{certificate.RoleAdministrator, certificate.RoleResponder},
			Keys: []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(added.Public()))},
		})
	}
	entries, err := state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: changes, Rules: rules})
	require.NoError(t, err)
	council.Chain = chaintest.New(t, memberCount, entries...)
	return council
}

// NewMachine returns a state machine at genesis.
func (c *Council) NewMachine() *state.Machine {
	return require.Value(state.New(c.Council, c.Entries, state.Options{}))
}

// RequestSpec describes an action request.
type RequestSpec struct {
	PrincipalIndex int
	Time           certificate.Timestamp
	PaddingSize    int
	IsUrgent       bool
}

// NewRequest returns a signed action request.
func (c *Council) NewRequest(spec RequestSpec) *state.Input {
	return c.SignRequest(spec.PrincipalIndex, spec.Time, &certificate.Request{
		Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", Urgent: spec.IsUrgent,
		Context: require.Value(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", spec.PaddingSize)})),
	})
}

// SignRequest gives request an ID and a signature. Among requests of equal idTime, later ones have higher IDs.
func (c *Council) SignRequest(principalIndex int, idTime certificate.Timestamp, request *certificate.Request) *state.Input {
	c.requestCount++
	var random [10]byte
	binary.BigEndian.PutUint64(random[2:], c.requestCount)
	author := c.principals[principalIndex]
	request.ID, request.Principal = certificate.MakeRequestID(idTime.Time(), random), author.name
	if err := request.Sign(c.Council.ID(), author); err != nil {
		panic(err)
	}
	return require.Value(state.NewRequestInput(request.Encode()))
}

// NewRejoin returns a member's request to seal epoch.
func (c *Council) NewRejoin(id certificate.MemberID, epoch uint64, nonce certificate.Hash) *state.Input {
	return state.NewRejoinInput(c.Sign(id, certificate.Statement{Kind: certificate.KindRejoin, Epoch: epoch, Hash: nonce}))
}

// PrependChecks returns inputs after the statements of f + 1 members that the approvals of proposals among them need in directory.
func PrependChecks(chain *chaintest.Chain, directory *state.Directory, inputs []*state.Input) []*state.Input {
	var checks []*state.Input
	for _, input := range inputs {
		if input.Request() == nil {
			continue
		}
		if pending, isUnchecked := directory.FindUncheckedProposal(input.Request()); isUnchecked {
			for _, member := range directory.Membership().Members()[:directory.Membership().FaultLimit()+1] {
				statement, _ := directory.FindDueCheck(member.ID, pending.Index)
				checks = append(checks, state.NewStatementInput(chain.Sign(member.ID, statement)))
			}
		}
	}
	return append(checks, inputs...)
}
