package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// The names of the checks, each after the promise that it tests.
const (
	checkCertificate   = "P1 certificate"
	checkOneHeader     = "P1 one header per height"
	checkOneDecision   = "P1 one decision per ID"
	checkProvenance    = "P1 only signed requests"
	checkDurability    = "P2 entry keeps its index"
	checkRetry         = "P2 retry"
	checkMemberLog     = "P3 equal logs"
	checkSignedRoot    = "P3 signed roots"
	checkNoQuorum      = "P4 no quorum"
	checkConviction    = "P5 equivocators convicted"
	checkEvidence      = "P5 evidence"
	checkRecovery      = "P6 recovery"
	checkLostVotes     = "P6 no vote after disk loss"
	checkRead          = "P6 reads"
	checkAnswered      = "P6 clients answered"
	checkWaitBound     = "P7 bounded wait"
	checkRefusal       = "refusals"
	checkRealTimeOrder = "real-time order"
	checkEntryTime     = "entry time"
	checkDecision      = "decisions"
	checkMembership    = "membership changes"
	checkQuery         = "lists and policy"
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
	*verifier

	// entries is Log, parsed; treeHashes is its Merkle tree in the layout of package tlog.
	entries    []*certificate.Entry
	treeHashes []tlog.Hash
	// indexes lists the entries of each request.
	indexes map[requestKey][]uint64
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
	c := &checker{record: recorded, report: newReport(), verifier: newVerifier(council), indexes: map[requestKey][]uint64{}}
	c.addTotals(recorded)
	if err := c.indexLog(); err != nil {
		return nil, err
	}
	c.checkMemberLogs()
	if len(c.Log) == 0 {
		return c.report, nil // checkMemberLogs has reported why
	}
	c.followMemberships(changes)
	c.checkSignedRoots()
	c.checkLogEntries()
	c.checkConvictions()
	c.checkVotesAfterDiskLoss()
	c.checkOperations()
	c.checkDecisions()
	return c.report, nil
}

func (c *checker) indexLog() error {
	for index, encoded := range c.Log {
		entry, err := certificate.ParseEntry(encoded)
		if err != nil {
			return fmt.Errorf("a member served a malformed entry at index %d: %w", index, err)
		}
		c.entries = append(c.entries, entry)
		c.treeHashes = append(c.treeHashes, mustSucceed(tlog.StoredHashes(int64(index), encoded, c))...)
		if entry.Request == nil {
			c.Counts["entry "+entry.Kind.String()]++
			continue
		}
		c.indexes[getKey(entry.Request)] = append(c.indexes[getKey(entry.Request)], uint64(index))
		c.Counts["entry "+entry.Request.Kind.String()+" "+entry.Decision.Reason.String()]++
	}
	return nil
}

// ReadHashes implements tlog.HashReader.
func (c *checker) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, c.treeHashes[index])
	}
	return hashes, nil
}

// isRootOfLog reports whether root is that of the log's first logSize entries.
func (c *checker) isRootOfLog(logSize uint64, root certificate.Hash) bool {
	return logSize <= uint64(len(c.Log)) && mustSucceed(tlog.TreeHash(int64(logSize), c)) == tlog.Hash(root)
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
