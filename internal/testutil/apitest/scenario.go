package apitest

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// The action and resource of NewOpening.
const (
	OpenAction   = "floodgate.open"
	GateResource = "floodgate/north/0001"
)

// NewContext returns a context that ends after a minute, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// NewOpening returns a request that the policy approves for an engineer if
// percent is at most 100.
func NewOpening(percent int64) certificate.Request {
	parameters, err := certificate.NewContext(map[string]any{"percent": percent})
	if err != nil {
		panic(err)
	}
	return certificate.Request{Action: OpenAction, Resource: GateResource, Context: parameters}
}

// NewFirmwarePush returns a request that needs two other engineers.
func NewFirmwarePush() certificate.Request {
	return certificate.Request{Action: "firmware.push", Resource: "rtu/north/0001"}
}

// Submit submits request as principal, and fails the test unless it gets the
// expected outcome.
func Submit(t testing.TB, councilClient *client.Client, principal string, request certificate.Request, expected certificate.Outcome) *client.Result {
	t.Helper()
	result, err := councilClient.Submit(NewContext(t), NewSigner(principal), request)
	if err != nil {
		t.Fatal(err)
	}
	if decision := result.Entry.Decision; decision.Outcome != expected {
		t.Fatalf("outcome is %s (%s), expected %s", decision.Outcome, decision.Reason, expected)
	}
	return result
}

// Govern has the administrators apply changes.
func (c *Council) Govern(changes ...certificate.Change) {
	c.t.Helper()
	requests, err := certificate.NewGovernanceRequests(changes, "")
	c.checkError(err)
	administrators := c.Connect(client.Options{})
	defer administrators.Close()
	for _, upload := range requests[:len(requests)-1] {
		Submit(c.t, administrators, "admin-0", *upload, certificate.OutcomeAccepted)
	}
	proposal := Submit(c.t, administrators, "admin-0", *requests[len(requests)-1], certificate.OutcomePending)
	review := certificate.Request{Kind: certificate.RequestReview, Target: proposal.Entry.Request.AsTarget(), Approve: true}
	Submit(c.t, administrators, "admin-1", review, certificate.OutcomeAccepted)
}

// StartCheck has the last member log a check of the proposal at pendingIndex without making it, and waits for those of the others.
func (c *Council) StartCheck(pendingIndex uint64) {
	member, directory := c.Members[len(c.Members)-1], c.machine.Directory()
	if statement, isDue := directory.FindDueCheck(member.ID, pendingIndex); isDue {
		member.SubmitStatement(directory, statement)
		time.Sleep(time.Second)
	}
}

// RotateKeys replaces every key of every member, and deletes the old transport keys.
func (c *Council) RotateKeys() {
	c.t.Helper()
	previous := c.Latest().Membership()
	c.mutex.Lock()
	next := c.newMembership(previous.Sequence()+1, len(c.Members))
	c.mutex.Unlock()
	installKeys := func(memberships ...*certificate.Membership) {
		for _, member := range c.Members {
			var keys []ed25519.PrivateKey
			for _, membership := range memberships {
				keys = append(keys, c.chain.PrivateKey(membership.Members()[member.ID].TransportKey))
			}
			c.checkError(member.Server.SetKeys(keys))
		}
	}
	installKeys(previous, next)
	c.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: next})
	installKeys(next)
}

// Equivocate returns two conflicting votes of a member.
func (c *Council) Equivocate(id certificate.MemberID) *certificate.Evidence {
	return c.SignConflict(id, certificate.KindPrepare)
}

// SignConflict returns two conflicting statements of a member, of the given kind.
func (c *Council) SignConflict(id certificate.MemberID, kind certificate.StatementKind) *certificate.Evidence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	vote := certificate.Statement{Kind: kind, Epoch: 1, Height: 1}
	first := c.chain.Sign(id, vote)
	vote.Hash[0]++
	return &certificate.Evidence{Key: c.chain.Council.Membership().Members()[id].SigningKey, First: first, Second: c.chain.Sign(id, vote)}
}
