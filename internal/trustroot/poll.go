package trustroot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// gracePeriod is how long a poll that has f + 1 equal answers waits for members that could contradict them.
	gracePeriod = 2 * time.Second
	// queryTimeout bounds one query of one member.
	queryTimeout = 10 * time.Second
)

var queryBackoff = wait.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}

// ErrConflictingSuccessors means that two successors of one membership have f + 1 supporters each.
var ErrConflictingSuccessors = errors.New("its keys have leaked, so get a current council.json from the council's administrators")

// Answer is one member's report on a membership.
type Answer struct {
	// Next is the council with one more valid transition. It is nil if the member knows of
	// none, and the member must then have authenticated with its key of that membership.
	Next *certificate.Council
	// IsCurrent reports that the member votes and has just committed a block.
	IsCurrent bool
	// Time is the later of the member's wall clock and its council time. It is 0 beside Next, and from early releases.
	Time certificate.Timestamp
	// later holds the encoded transitions after Next, unverified.
	later [][]byte
}

// ReadAnswer verifies the first transition of a response to NewRequest(council).
func ReadAnswer(council *certificate.Council, response *bulwarkv1.GetCouncilResponse) (Answer, error) {
	if len(response.GetTransitions()) == 0 {
		return Answer{IsCurrent: IsCurrent(response), Time: certificate.Timestamp(max(response.GetWallTimeUs(), response.GetCouncilTimeUs()))}, nil
	}
	next, err := extendCouncil(council, response.GetTransitions()[0])
	return Answer{Next: next, later: response.GetTransitions()[1:]}, err
}

// IsCurrent is Answer.IsCurrent for a response without transitions.
func IsCurrent(response *bulwarkv1.GetCouncilResponse) bool {
	return response.GetIsVoting() && (response.GetHasRecentHeader() || len(response.GetCertifiedHeader()) > 0)
}

// Poll asks the members of one membership for its successor. It holds the rule by which
// clients, tools and members trust a membership. A signature cannot decide that, because
// retired keys may have leaked, and can sign both new blocks and another successor.
type Poll struct {
	// Council ends with the membership in question.
	Council *certificate.Council
	// Members are asked, all at once. If they are fewer than f + 1, all must agree.
	Members []certificate.Member
	// Query must return when its context ends.
	Query func(context.Context, certificate.Member) (Answer, error)
	// Logger gets the successors that are ignored.
	Logger *slog.Logger
	// Reports, if set, has the answers to the polls of the preceding memberships, and gets those to this one.
	Reports *Reports
	// IsRetired reports that the caller has already seen a valid successor.
	IsRetired bool
	// IsMember reports that the caller is the one member that Members omits.
	IsMember bool
	// IsTrusted, if set, reports whether one supporter is enough for a transition, unless another has f + 1.
	IsTrusted func(*certificate.Transition) bool
	// OnHalted, if set, is called while f + 1 members know of no successor, but too few are current to confirm that.
	// Either the council is halted, or f of them are faulty and the others have missed a change. The poll continues.
	OnHalted func()
}

// queryResult is the outcome of the latest query of Poll.Members[index].
type queryResult struct {
	Answer
	index int
	err   error
}

// successor is a transition with the members that report it.
type successor struct {
	council    *certificate.Council
	supporters []certificate.MemberID
	// addresses is the set of the supporters' API addresses, which alone identify a member whose TLS key has changed.
	addresses map[string]bool
}

// Run returns Council with the next transition, or Council itself if its membership is
// the latest. It repeats its queries until the answers decide that, or ctx ends.
func (p *Poll) Run(ctx context.Context) (*certificate.Council, error) {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received, results, isGraceOver := make(chan *queryResult), p.Reports.listResults(p.Council, p.Members), false
	defer func() { p.Reports.addResults(p.Members, results, isGraceOver) }()
	startQueries := sync.OnceFunc(func() {
		for index, result := range results {
			if !result.hasSuccessor() {
				queries.Go(func() { p.repeatQuery(ctx, index, received) })
			}
		}
	})
	graceTimer := time.NewTimer(gracePeriod)
	defer graceTimer.Stop()
	for {
		if next, err := p.evaluateResults(results, isGraceOver); next != nil || err != nil {
			return next, err
		}
		startQueries()
		select {
		case result := <-received:
			results[result.index] = result
		case <-graceTimer.C:
			isGraceOver = true
		case <-ctx.Done():
			isRetired := p.IsRetired || len(p.listSuccessors(results)) > 0
			return nil, fmt.Errorf("%w (%w)", NewUnconfirmedError(p.Council.Membership(), isRetired), context.Cause(ctx))
		}
	}
}

// NewUnconfirmedError says why a poll of membership has no result yet.
func NewUnconfirmedError(membership *certificate.Membership, isRetired bool) error {
	if isRetired {
		return fmt.Errorf("membership %d is retired, and fewer than %d of its members report the same successor; if most were replaced, get a current council.json",
			membership.Sequence(), membership.FaultLimit()+1)
	}
	return fmt.Errorf("fewer than %d members confirm that membership %d is the latest and have a recent block, and fewer than %d answer",
		membership.FaultLimit()+1, membership.Sequence(), membership.QuorumSize())
}

// repeatQuery asks one member until it reports a successor, since it may be about to learn of one.
func (p *Poll) repeatQuery(ctx context.Context, index int, results chan<- *queryResult) {
	for attemptCount := 0; ; attemptCount++ {
		queryCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		result := &queryResult{index: index}
		result.Answer, result.err = p.Query(queryCtx, p.Members[index])
		cancel()
		select {
		case results <- result:
		case <-ctx.Done():
		}
		if result.hasSuccessor() || wait.Sleep(ctx, queryBackoff.DrawDelay(attemptCount)) != nil {
			return
		}
	}
}

func (r *queryResult) hasSuccessor() bool { return r != nil && r.err == nil && r.Next != nil }

// evaluateResults returns the result of Run, or nil and no error if that needs more answers.
func (p *Poll) evaluateResults(results []*queryResult, isGraceOver bool) (*certificate.Council, error) {
	var pendingCount, unchangedCount, currentCount int
	for _, result := range results {
		switch {
		case result == nil && !isGraceOver:
			pendingCount++
		case result != nil && result.err == nil && result.Next == nil:
			if unchangedCount++; result.IsCurrent {
				currentCount++
			}
		}
	}
	successors := p.listSuccessors(results)
	if slices.ContainsFunc(successors, p.isSupported) {
		return p.chooseSuccessor(successors, p.isSupported, pendingCount)
	}
	if pendingCount == 0 && slices.ContainsFunc(successors, p.isTrusted) {
		return p.chooseSuccessor(successors, p.isTrusted, 0)
	}
	quorumSize := p.Council.Membership().QuorumSize()
	hasQuorum := unchangedCount >= quorumSize || p.IsMember && unchangedCount+1 >= quorumSize
	var isLatest bool
	switch {
	case unchangedCount < p.countRequiredAnswers():
	case p.IsRetired || len(successors) > 0:
		// A faulty leader may have shown the seal's QC to nobody else. The quorum then needs this member's vote to commit it again.
		isLatest = p.IsMember && hasQuorum && pendingCount == 0
	default:
		// An honest member without a recent block may have missed a change, so it counts only towards a quorum.
		isLatest = currentCount >= p.countRequiredAnswers() || hasQuorum
		if !isLatest && pendingCount == 0 && p.OnHalted != nil {
			p.OnHalted()
		}
	}
	if isLatest {
		return p.Council, nil
	}
	return nil, nil
}

// chooseSuccessor returns the only eligible successor, or nil while pendingCount more answers could support another.
func (p *Poll) chooseSuccessor(successors []*successor, isEligible func(*successor) bool, pendingCount int) (*certificate.Council, error) {
	index, sequence := slices.IndexFunc(successors, isEligible), p.Council.Membership().Sequence()
	chosen := successors[index]
	rivals, maxRivalCount := slices.Delete(successors, index, index+1), 0
	for _, rival := range rivals {
		if isEligible(rival) {
			return nil, fmt.Errorf("members %d and members %d report different successors of membership %d: %w", chosen.supporters, rival.supporters, sequence, ErrConflictingSuccessors)
		}
		maxRivalCount = max(maxRivalCount, len(rival.supporters))
	}
	if maxRivalCount+pendingCount >= p.countRequiredAnswers() {
		return nil, nil
	}
	for _, rival := range rivals {
		p.Logger.Warn("ignoring a forged membership change; the keys of the retired membership have leaked", "retired_sequence", sequence, "reported_by", fmt.Sprintf("%d", rival.supporters))
	}
	return chosen.council, nil
}

func (p *Poll) countRequiredAnswers() int {
	return min(p.Council.Membership().FaultLimit()+1, len(p.Members))
}

func (p *Poll) isSupported(s *successor) bool {
	return len(s.addresses) >= p.countRequiredAnswers()
}

func (p *Poll) isTrusted(s *successor) bool {
	return p.IsTrusted != nil && p.IsTrusted(&s.council.Transitions()[len(p.Council.Transitions())])
}

// listSuccessors groups the reported transitions by their seal: retired keys can also
// sign another seal that installs the real successor, and so pin a forged history.
func (p *Poll) listSuccessors(results []*queryResult) (successors []*successor) {
	getSeal := func(next *certificate.Council) certificate.Header {
		return next.Transitions()[len(p.Council.Transitions())].Header
	}
	for _, result := range results {
		if !result.hasSuccessor() {
			continue
		}
		index := slices.IndexFunc(successors, func(s *successor) bool { return getSeal(s.council) == getSeal(result.Next) })
		if index < 0 {
			index, successors = len(successors), append(successors, &successor{council: result.Next, addresses: map[string]bool{}})
		}
		member, found := p.Members[result.index], successors[index]
		found.supporters, found.addresses[member.APIAddress] = append(found.supporters, member.ID), true
	}
	return successors
}
