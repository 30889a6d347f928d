package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// The checks that need more than the lab records, each named after the promise that it tests. Package check has the others.
const (
	checkOneHeader     check.Name = "P1 one header per height"
	checkRetry         check.Name = "P2 retry"
	checkRecovery      check.Name = "P6 recovery"
	checkLostVotes     check.Name = "P6 no vote after disk loss"
	checkRead          check.Name = "P6 reads"
	checkAnswered      check.Name = "P6 clients answered"
	checkWaitBound     check.Name = "P7 bounded wait"
	checkCorrectLeader check.Name = "P8 correct leader stays"
	checkAfterOverload check.Name = "P8 latency after an overload"
	checkExit          check.Name = "P6 no member stops by itself"
	checkCoverage      check.Name = "coverage"
	checkRefusal       check.Name = "refusals"
	checkRealTimeOrder check.Name = "real-time order"
	checkDecision      check.Name = "decisions"
	checkMembership    check.Name = "membership changes"
	checkQuery         check.Name = "lists and policy"
)

// requestKey identifies a request.
type requestKey struct {
	principal string
	id        certificate.RequestID
}

func getKey(request *certificate.Request) requestKey {
	return requestKey{request.Principal, request.ID}
}

func (k requestKey) String() string { return k.principal + " " + k.id.String() }

// checker holds a record and the indexes that the checks share.
type checker struct {
	*record
	*report

	// genesis is the first membership. Later ones have the same IDs, which count from 0.
	genesis     *certificate.Membership
	councilID   certificate.Hash
	memberCount int
	ledger      *check.Ledger
	*faultHistory
	// entries is Log, parsed.
	entries []*certificate.Entry
	// indexes lists the entries of each request.
	indexes map[requestKey][]uint64
	// model has the state after the last entry.
	model *model
	// headers is Headers, parsed, with nil for an invalid one. validHeaders also has the valid tips.
	headers, validHeaders []*certificate.CertifiedHeader
}

// checkRecord runs every check.
func checkRecord(recorded *record) (*report, error) {
	council, err := certificate.ParseCouncil(recorded.CouncilFile)
	if err != nil {
		return nil, fmt.Errorf("council file of the record: %w", err)
	}
	changes, err := parseChanges(recorded.ChangesFile)
	if err != nil {
		return nil, err
	}
	genesis := council.Genesis().Membership
	c := &checker{
		record: recorded, report: newReport(), genesis: genesis, councilID: council.ID(), memberCount: len(genesis.Members()),
		ledger: check.NewLedger(council), indexes: map[requestKey][]uint64{},
	}
	c.faultHistory, err = buildFaultHistory(recorded, c.memberCount)
	if err != nil {
		return nil, err
	}
	c.addTotals(recorded)
	c.checkEventLogs()
	if err := c.indexLog(); err != nil {
		return nil, err
	}
	c.checkMemberLogs()
	if len(c.Log) == 0 {
		return c.report, nil // checkMemberLogs has reported why
	}
	c.checkMemberships(changes)
	c.checkSignedRoots()
	c.ledger.CheckConvictions(c.listEquivocators(), true, &c.Report)
	c.checkVotesAfterDiskLoss()
	c.checkDecisions()
	c.checkOperations()
	return c.report, nil
}

func (c *checker) indexLog() error {
	for index, encoded := range c.Log {
		entry, err := c.ledger.Append(encoded, &c.Report)
		if err != nil {
			return fmt.Errorf("a member served a malformed entry at index %d: %w", index, err)
		}
		c.entries = append(c.entries, entry)
		if entry.Request == nil {
			c.Counts["entry "+entry.Kind.String()]++
			continue
		}
		c.indexes[getKey(entry.Request)] = append(c.indexes[getKey(entry.Request)], uint64(index))
		c.Counts["entry "+entry.Request.Kind.String()+" "+entry.Decision.Reason.String()]++
	}
	return nil
}

// hasFault reports whether the schedule ever gives member a fault of this kind.
func (c *checker) hasFault(member int, kind faults.Kind) bool {
	return slices.ContainsFunc(c.Faults, func(fault faults.Fault) bool {
		return fault.Kind == kind && slices.Contains(fault.Target.IDs, member)
	})
}

// hasHonestResponses reports whether the unsigned claims of member, or of the public client, must be true.
func (c *checker) hasHonestResponses(member int) bool {
	return member == viaClient || !c.hasFault(member, faults.CorruptResponses)
}

// runInParallel calls run for each index below count.
func runInParallel(count int, run func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				run(index)
			}
		})
	}
	group.Wait()
}
