package sim

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

const engineerCount = 3

// principal is a certificate.RequestSigner.
type principal struct {
	name  string
	key   ed25519.PrivateKey
	keyID certificate.KeyID
}

func (p principal) Public() crypto.PublicKey { return p.key.Public() }

func (p principal) Sign(message []byte) ([64]byte, error) {
	return certificate.Signature(ed25519.Sign(p.key, message)), nil
}

// clients holds the principals and what they have sent.
type clients struct {
	proposer, reviewer, responder principal
	engineers, colluders          []principal
	requests                      []*certificate.Request
	// shedCount counts refusals for overload. longestWait is that of an admitted request.
	shedCount   int
	longestWait time.Duration
	// These, if not nil, see each member's answers.
	observeCommit  func(*process, *consensus.Commit)
	observeRefusal func(*process, *state.Input, error)
}

// createPrincipals returns the genesis changes that register the principals.
func (s *simulation) createPrincipals(engineerCount, colluderCount int) (changes certificate.ChangeSet) {
	create := func(name, role string) principal {
		created := principal{name: name, key: s.generateKey()}
		publicKey := must(certificate.NewPrincipalKey(created.Public()))
		created.keyID = publicKey.ID()
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{role},
			Keys: []certificate.PrincipalKey{publicKey},
		})
		return created
	}
	s.clients.proposer, s.clients.reviewer = create("admin-0", certificate.RoleAdministrator), create("admin-1", certificate.RoleAdministrator)
	for i := range engineerCount {
		s.clients.engineers = append(s.clients.engineers, create(fmt.Sprintf("eng-%d", i), "engineer"))
	}
	for i := range colluderCount { // A responder's urgent requests use reserved capacity.
		s.clients.colluders = append(s.clients.colluders, create(fmt.Sprint(colluderPrefix, i), certificate.RoleResponder))
	}
	if s.config.hasResponder {
		s.clients.responder = create("responder-0", certificate.RoleResponder)
	}
	return changes
}

func (s *simulation) signRequest(request *certificate.Request, sender principal) *certificate.Request {
	random := s.drawHash()
	request.ID = certificate.MakeRequestID(max(s.getTrueTime(), s.checker.getTip().Time).Time(), [10]byte(random[:]))
	request.Principal = sender.name
	mustSucceed(request.Sign(s.council.ID(), sender))
	s.clients.requests = append(s.clients.requests, request)
	return request
}

// createAction returns a signed request, which the policy denies one time in six.
func (s *simulation) createAction(sender principal) *certificate.Request {
	return s.signRequest(&certificate.Request{
		Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001",
		Context: must(certificate.NewContext(map[string]any{"percent": s.random.Int64N(120)})),
	}, sender)
}

// submitChange has one administrator propose change, and another approve it.
func (s *simulation) submitChange(change certificate.Change, targets []*node) {
	proposal := s.signProposal(change)
	s.submitUntilOrdered(proposal, targets)
	s.repeat(50*time.Millisecond, func() bool {
		if !s.isOrdered(proposal) {
			return true
		}
		approval := s.signApproval(proposal)
		s.submitUntilOrdered(approval, targets)
		if (certificate.ChangeSet{change}).MayDisableRestriction() {
			s.logChecksUntilOrdered(approval, s.nodes)
		}
		return false
	})
}

func (s *simulation) signProposal(change certificate.Change) *certificate.Request {
	return s.signRequest(must(certificate.NewGovernanceRequests(certificate.ChangeSet{change}, ""))[0], s.clients.proposer)
}

func (s *simulation) signApproval(proposal *certificate.Request) *certificate.Request {
	return s.signRequest(&certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true}, s.clients.reviewer)
}

// logChecksUntilOrdered has each running one of members check the proposal of approval and log the result, as its API server would.
// A Byzantine member passes every proposal.
func (s *simulation) logChecksUntilOrdered(approval *certificate.Request, members []*node) {
	s.repeat(100*time.Millisecond, func() bool {
		for _, member := range members {
			if p := member.process; p != nil {
				p.post(0, func() { p.logCheck(approval) })
			}
		}
		return !s.isOrdered(approval)
	})
}

func (p *process) logCheck(approval *certificate.Request) {
	directory := p.machine.Directory()
	pending, isUnchecked := directory.FindUncheckedProposal(approval)
	self, isMember := directory.Membership().Find(p.node.id)
	if !isUnchecked || !isMember || p.node.isHonest() && directory.GetPendingChanges(pending).Check() != nil {
		return
	}
	if statement, isDue := directory.FindDueCheck(self.ID, pending.Index); isDue {
		if signed, err := p.keyring.SignDeclaration(self.SigningKey, statement); err == nil {
			p.replica.Submit(p.readClocks(), []*state.Input{state.NewStatementInput(*signed)})
		}
	}
}

// isOrdered reports that a certificate can exist for request.
func (s *simulation) isOrdered(request *certificate.Request) bool {
	_, found := s.checker.requestIndexes[request.Key()]
	return found
}

func makeInput(request *certificate.Request) *state.Input {
	return must(state.NewRequestInput(request.Encode()))
}

// submit sends request to each of targets that is running.
func (s *simulation) submit(request *certificate.Request, targets ...*node) {
	for _, target := range targets {
		if process := target.process; process != nil {
			process.post(s.drawDuration(0, 2*time.Millisecond), func() {
				process.replica.Submit(process.readClocks(), []*state.Input{makeInput(request)})
			})
		}
	}
}

// submitUntilOrdered retries request at random ones of targets, as a client does.
func (s *simulation) submitUntilOrdered(request *certificate.Request, targets []*node) {
	s.submit(request, choose(s, targets...))
	s.repeat(200*time.Millisecond, func() bool {
		if s.isOrdered(request) {
			return false
		}
		s.submit(request, choose(s, targets...))
		return true
	})
}

// startLoad offers lone requests, bursts that fill the pipeline, batches whose
// blocks are relayed and preverified, and retries of old requests, until the faults end.
func (s *simulation) startLoad() {
	s.repeat(choose(s, 300*time.Millisecond, time.Second), func() bool {
		for i := range choose(s, 1, 1, 1, 2, 5) {
			s.scheduleAfter(time.Duration(i)*12*time.Millisecond, func() {
				s.submit(s.createAction(choose(s, s.clients.engineers...)), choose(s, s.nodes...), choose(s, s.nodes...))
			})
		}
		if s.drawChance(0.1) {
			target := choose(s, s.nodes...)
			for range 12 {
				s.submit(s.createAction(choose(s, s.clients.engineers...)), target)
			}
		}
		if len(s.clients.requests) > 0 {
			s.submit(choose(s, s.clients.requests...), choose(s, s.nodes...))
		}
		return s.isFaulty
	})
}
