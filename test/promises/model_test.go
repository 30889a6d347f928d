package main

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// governanceLog orders governance requests and reviews in the product's state machine, one in each block.
type governanceLog struct {
	t       *testing.T
	council *certificate.Council
	machine *state.Machine
	block   state.BlockContext
	entries []*certificate.Entry
}

func newGovernanceLog(t *testing.T) *governanceLog {
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: policyText}}
	for _, signer := range slices.Concat(getSigners()[administratorPrefix], getSigners()[contractorPrefix]) {
		changes = append(changes, newRegistration(signer))
	}
	genesis := mustSucceed(state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: changes, Rules: certificate.LatestRules}))
	chain := chaintest.New(t, 4, genesis...)
	return &governanceLog{
		t: t, council: chain.Council, machine: mustSucceed(state.New(chain.Council, chain.Entries, state.Options{})),
		block: state.BlockContext{Epoch: 1, Time: chaintest.GenesisTime, FirstIndex: chain.Tip.LogSize},
	}
}

// orderRequest requires the given reason of the block's last entry.
func (g *governanceLog) orderRequest(signer client.Signer, request *certificate.Request, expected certificate.Reason) *certificate.Request {
	g.t.Helper()
	g.block.Time = g.block.Time.Add(time.Second)
	request.Principal, request.ID = signer.Principal(), certificate.NewRequestID(g.block.Time.Time())
	require.NoError(g.t, request.Sign(g.council.ID(), signer))
	layer, entries := g.machine.Build(nil, g.block, []*state.Input{mustSucceed(state.NewRequestInput(request.Encode()))})
	g.machine.Commit(layer)
	for _, encoded := range entries {
		g.entries = append(g.entries, mustSucceed(certificate.ParseEntry(encoded)))
	}
	g.block.FirstIndex, g.block.Epoch = g.block.FirstIndex+uint64(len(entries)), 1+g.machine.Membership().Sequence()
	require.Equal(g.t, "the reason", g.entries[len(g.entries)-1].Decision.Reason, expected)
	return request
}

func (g *governanceLog) proposeChange(change certificate.Change, expected certificate.Reason) *certificate.Request {
	g.t.Helper()
	request := &certificate.Request{Kind: certificate.RequestGovernance, Payload: mustSucceed(certificate.ChangeSet{change}.Encode())}
	return g.orderRequest(getSigners()[administratorPrefix][0], request, expected)
}

// proposeMembership proposes the members of the genesis as the membership after changeCount changes.
func (g *governanceLog) proposeMembership(changeCount uint64, expected certificate.Reason) *certificate.Request {
	g.t.Helper()
	genesis := g.council.Genesis().Membership
	next := mustSucceed(certificate.NewMembership(genesis.Sequence()+changeCount, genesis.Members()))
	return g.proposeChange(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: next}, expected)
}

func (g *governanceLog) approveProposal(proposal *certificate.Request, expected certificate.Reason) {
	g.t.Helper()
	g.orderRequest(getSigners()[administratorPrefix][1], &certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true}, expected)
}

func (g *governanceLog) countViolations() int {
	c := &checker{report: newReport(), genesis: g.council.Genesis().Membership, entries: g.entries}
	c.checkDecisions()
	return c.Checks[checkDecision].ViolationCount
}

// A call without an answer may be ordered late or never. The model must expect what the council then decides, and nothing else.
func TestModelPredictsGovernanceAfterUnansweredCalls(t *testing.T) {
	const pending, reviewed, invalid = certificate.ReasonReviewRequired, certificate.ReasonReviewed, certificate.ReasonInvalidChange
	contractors := getSigners()[contractorPrefix]
	resumption := certificate.Change{Kind: certificate.ChangeResume, Name: contractors[0].Principal()}
	suspendContractor := func(g *governanceLog, index int) {
		g.proposeChange(certificate.Change{Kind: certificate.ChangeSuspend, Name: contractors[index].Principal()}, certificate.ReasonPermitted)
	}
	for name, orderRequests := range map[string]func(*governanceLog){
		"lost approval of membership 21 of 43": func(g *governanceLog) {
			for number := uint64(1); number <= 20; number++ {
				g.approveProposal(g.proposeMembership(number, pending), reviewed)
			}
			g.proposeMembership(21, pending)
			for number := uint64(22); number <= 43; number++ {
				g.approveProposal(g.proposeMembership(number, invalid), certificate.ReasonNotPending)
			}
		},
		"repeated membership proposal and approval": func(g *governanceLog) {
			first, second := g.proposeMembership(1, pending), g.proposeMembership(1, pending)
			g.approveProposal(second, reviewed)
			g.approveProposal(second, certificate.ReasonNotPending)
			g.proposeMembership(1, invalid)
			g.approveProposal(first, invalid)
			g.approveProposal(g.proposeMembership(2, pending), reviewed)
		},
		"approval of a resumption after another change of status": func(g *governanceLog) {
			suspendContractor(g, 0)
			first := g.proposeChange(resumption, pending)
			suspendContractor(g, 0)
			g.approveProposal(first, certificate.ReasonStaleProposal)
			second, third := g.proposeChange(resumption, pending), g.proposeChange(resumption, pending)
			suspendContractor(g, 1)
			g.approveProposal(third, reviewed)
			g.approveProposal(second, certificate.ReasonStaleProposal)
			g.approveProposal(g.proposeChange(resumption, pending), reviewed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGovernanceLog(t)
			orderRequests(g)
			require.Equal(t, "the violation count", g.countViolations(), 0)
			outcomes := []certificate.Decision{
				{Outcome: certificate.OutcomeDenied}, {Outcome: certificate.OutcomeAccepted},
				{Outcome: certificate.OutcomePending, ValiditySeconds: uint32(governanceReviewPeriod.Seconds())},
			}
			for index, entry := range g.entries {
				decision := entry.Decision
				for _, entry.Decision = range outcomes {
					if entry.Request != nil && entry.Decision.Outcome != decision.Outcome && g.countViolations() == 0 {
						t.Errorf("the model accepts entry %d as both %v and %v", index, decision.Outcome, entry.Decision.Outcome)
					}
				}
				entry.Decision = decision
			}
		})
	}
}
