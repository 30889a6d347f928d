package main

import (
	"bytes"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

const (
	// requestWindow is the longest time between the time in an ID and its entry.
	requestWindow = 5 * time.Minute
	// clockTolerance covers the offsets between the machines' clocks.
	clockTolerance = 500 * time.Millisecond
	// maxBlockSkew is how far a block's time may be from a voter's clock.
	maxBlockSkew = 3*time.Second + clockTolerance
	// injectionDelay is how long after its scheduled start a fault must be in force.
	injectionDelay = 2 * time.Second
)

func (c *checker) checkMemberLogs() {
	for member, log := range c.MemberLogs {
		if c.expect(checkRecovery, log.Error == "", "member %d: %s", member, log.Error) {
			c.expect(checkMemberLog, c.isRootOfLog(uint64(len(c.Log)), log.Root), "member %d has another log of %d entries", member, len(c.Log))
		}
	}
}

// checkSignedRoots compares the log with every header and checkpoint that a quorum signed.
func (c *checker) checkSignedRoots() {
	logSize, root, err := c.verifyCheckpoint(c.FinalCheckpoint)
	c.expect(checkSignedRoot, err == nil && logSize == uint64(len(c.Log)) && c.isRootOfLog(logSize, root), "the final checkpoint does not cover the log: %v", err)

	c.headers = make([]*certificate.CertifiedHeader, len(c.Headers))
	runInParallel(len(c.Headers), func(i int) {
		c.headers[i], _ = c.verifyHeader(c.Headers[i]) // reported for each operation that got it
	})
	tips := make([]*certificate.CertifiedHeader, len(c.Samples))
	runInParallel(len(c.Samples), func(i int) { tips[i] = c.checkSample(c.Samples[i]) })
	c.validHeaders = slices.DeleteFunc(slices.Concat(c.headers, tips), func(header *certificate.CertifiedHeader) bool { return header == nil })

	headerAtHeight := map[uint64]*certificate.Header{}
	for _, certified := range c.validHeaders {
		header := &certified.Header
		c.expect(checkSignedRoot, c.isRootOfLog(header.LogSize, header.Root), "the header of height %d certifies another log of %d entries", header.Height, header.LogSize)
		if other := headerAtHeight[header.Height]; other != nil {
			c.expect(checkOneHeader, *other == *header, "two headers are certified at height %d", header.Height)
		}
		headerAtHeight[header.Height] = header
	}
}

// checkSample returns the sample's tip if it is valid.
func (c *checker) checkSample(s sample) *certificate.CertifiedHeader {
	if len(s.Checkpoint) > 0 {
		if logSize, root, err := c.verifyCheckpoint(s.Checkpoint); err == nil || c.hasHonestResponses(s.Member) {
			c.expect(checkSignedRoot, err == nil && c.isRootOfLog(logSize, root), "member %d served a wrong checkpoint of %d entries: %v", s.Member, logSize, err)
		}
	}
	if len(s.Tip) == 0 {
		return nil
	}
	tip, err := c.verifyHeader(s.Tip)
	c.expect(checkSignedRoot, err == nil || !c.hasHonestResponses(s.Member), "member %d served an invalid tip: %v", s.Member, err)
	return tip
}

func (c *checker) checkLogEntries() {
	for index, entry := range c.entries {
		c.expect(checkEntryTime, index == 0 || entry.Time >= c.entries[index-1].Time, "entry %d is older than its predecessor", index)
		if entry.Kind == certificate.EntryRequest {
			age := entry.Time.Sub(entry.Request.ID.Time())
			c.expect(checkEntryTime, age.Abs() <= requestWindow, "entry %d was ordered %v after the time in its ID", index, age)
		}
	}
	for key, indexes := range c.indexes {
		first, last := c.entries[indexes[0]], c.entries[indexes[len(indexes)-1]]
		isDecidedLater := len(indexes) == 2 && first.Decision.Outcome == certificate.OutcomePending &&
			last.Kind == certificate.EntryDecision && bytes.Equal(first.Request.Encode(), last.Request.Encode())
		c.expect(checkOneDecision, first.Kind == certificate.EntryRequest && (len(indexes) == 1 || isDecidedLater), "request %v has the entries %v", key, indexes)
	}
}

func (c *checker) checkConvictions() {
	isConvicted := map[int]bool{}
	for index, entry := range c.entries {
		if entry.Evidence == nil {
			continue
		}
		member, err := int(entry.Evidence.First.Signer), c.verifyDoubleVote(entry)
		c.expect(checkEvidence, err == nil, "entry %d: %v", index, err)
		c.expect(checkEvidence, c.hasFault(member, faults.Equivocation), "entry %d convicts the honest member %d", index, member)
		c.expect(checkEvidence, !isConvicted[member], "entry %d convicts member %d again", index, member)
		isConvicted[member] = true
	}
	for member := range c.memberCount {
		if c.hasFault(member, faults.Equivocation) {
			c.expect(checkConviction, isConvicted[member], "member %d equivocated and is not convicted", member)
		}
	}
}

// checkVotesAfterDiskLoss requires that a member which lost its votes of an epoch signs no later block of that epoch.
func (c *checker) checkVotesAfterDiskLoss() {
	for _, fault := range c.Faults {
		if fault.Kind != faults.DiskWipe && fault.Kind != faults.StaleDisk {
			continue
		}
		for _, member := range fault.Target.IDs {
			// The lab copies a stale disk at half the fault's start time.
			lostFrom, lostUntil := c.getFaultTime(fault.Start()/2+injectionDelay), c.getFaultTime(fault.Start())
			var lostEpoch uint64
			for _, certified := range c.validHeaders {
				if header := &certified.Header; header.Time > lostFrom && header.Time < lostUntil && hasSigner(certified, member) {
					lostEpoch = max(lostEpoch, header.Epoch)
				}
			}
			for _, certified := range c.validHeaders {
				if header := &certified.Header; header.Time > lostUntil.Add(injectionDelay) && header.Epoch <= lostEpoch {
					c.expect(checkLostVotes, !hasSigner(certified, member), "member %d signed height %d of epoch %d after its %s", member, header.Height, header.Epoch, fault.Kind)
				}
			}
		}
	}
}

func hasSigner(certified *certificate.CertifiedHeader, member int) bool {
	return slices.Contains(certified.QC.Signers, certificate.MemberID(member))
}
