package membership

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// fillChangeSet adds changes until the next one would exceed a limit of a proposal.
func fillChangeSet(newChange func(name string) certificate.Change) (changes certificate.ChangeSet) {
	for size, itemCount, keyCount := 1, 0, 0; ; {
		change := newChange(fmt.Sprintf("n%x", len(changes)))
		size += len(require.Value(certificate.ChangeSet{change}.Encode())) - 1
		itemCount, keyCount = itemCount+1+len(change.Roles), keyCount+len(change.Keys)
		if size > certificate.MaxChangeSetSize || itemCount > certificate.MaxProposalItemCount || keyCount > certificate.MaxProposalKeyCount {
			for state.CheckChangeSetCost(changes) != nil {
				changes = changes[:len(changes)*49/50]
			}
			return changes
		}
		changes = append(changes, change)
	}
}

// fillPolicy repeats statement as often as the limits of a policy allow.
func fillPolicy(statement string) certificate.ChangeSet {
	for count := (policy.MaxTextSize - len(examplepolicy.Text)) / len(statement); ; count -= 1 + count/50 {
		text := examplepolicy.Text + strings.Repeat(statement, count)
		changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: text}}
		if policy.CheckNewPolicySize(text) == nil && state.CheckChangeSetCost(changes) == nil {
			return changes
		}
	}
}

func newPrincipalChange(name string) certificate.Change {
	publicKey, _, err := ed25519.GenerateKey(nil)
	key := require.Value(certificate.NewPrincipalKey(require.Value(publicKey, err)))
	return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{"engineer"}, Keys: []certificate.PrincipalKey{key}}
}

func fillResources(attributeSize int) certificate.ChangeSet {
	var attributes certificate.Context
	if attributeSize > 0 {
		attributes = require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", attributeSize)}))
	}
	return fillChangeSet(func(name string) certificate.Change {
		return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: attributes}
	})
}

// BenchmarkLargestProposal reports how the costliest proposals delay other
// requests, from the first upload until the change is in force.
func BenchmarkLargestProposal(b *testing.B) {
	for _, shape := range []struct {
		name  string
		build func() certificate.ChangeSet
	}{
		{"principals", func() certificate.ChangeSet { return fillChangeSet(newPrincipalChange) }},
		{"resources", func() certificate.ChangeSet { return fillResources(0) }},
		{"attributes", func() certificate.ChangeSet { return fillResources(100) }},
		{"policy", func() certificate.ChangeSet {
			return fillPolicy(`permit (principal in Role::"engineer", action == Action::"valve.open", resource in Resource::"valve/north") when { context.percent >= 0 && context has ticket };`)
		}},
		{"operators", func() certificate.ChangeSet {
			return fillPolicy(`permit (principal, action == Action::"sum", resource) when { 0 == 1` + strings.Repeat("+1", 1000) + "};")
		}},
	} {
		b.Run(shape.name, func(b *testing.B) {
			changes := shape.build()
			for b.Loop() {
				measureDelay(b, func(council *counciltest.Council) { applyGovernance(b, council, changes) })
			}
			b.ReportMetric(float64(len(changes)), "changes")
		})
	}
}

func applyGovernance(b *testing.B, council *counciltest.Council, changes certificate.ChangeSet) {
	ctx := counciltest.NewContext(b)
	adminClient, proposer := council.Connect("admin-0")
	_, reviewer := council.Connect("admin-1")
	var proposal *certificate.Request
	for _, request := range require.Value(certificate.NewGovernanceRequests(changes, "")) {
		proposal = require.Value(adminClient.Submit(ctx, proposer, *request)).Entry.Request
	}
	require.Value(adminClient.Submit(ctx, reviewer, certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true}))
	if decision := require.Value(adminClient.Wait(ctx, proposer, proposal.Principal, proposal.ID)).Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		b.Fatalf("the proposal has the reason %s, expected it to be accepted", decision.Reason)
	}
}

// measureDelay calls run on a new council under load.
func measureDelay(b *testing.B, run func(*counciltest.Council)) {
	council := counciltest.Start(b, provision.Options{MemberCount: *memberCount})
	councilClient, engineer := council.Connect("eng-0000")
	requests := startLoad(b, councilClient, engineer, *requestRate)
	run(council)
	time.Sleep(time.Second) // a view change would follow within this time
	requests.finish(b)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Max(requests.latencies).Seconds()*1000, "longest-ms")
	b.ReportMetric(float64(councilClient.Status(counciltest.NewContext(b), engineer)[0].ViewChangeCount), "view-changes")
}

// BenchmarkProposalBurst has one administrator send costly proposals all at once.
func BenchmarkProposalBurst(b *testing.B) {
	const proposalCount = 100
	text := strings.Repeat("permit (principal, action, resource) when { 0 == 1"+strings.Repeat("+1", 1000)+"};", 8)
	proposal := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: text}}, ""))[0]
	for b.Loop() {
		measureDelay(b, func(council *counciltest.Council) {
			adminClient, proposer := council.Connect("admin-0")
			var group sync.WaitGroup
			for range proposalCount {
				group.Go(func() { require.Value(adminClient.Submit(counciltest.NewContext(b), proposer, *proposal)) })
			}
			group.Wait()
		})
	}
}
