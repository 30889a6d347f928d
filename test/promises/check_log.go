package main

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

const (
	// clockTolerance covers the offsets between the machines' clocks.
	clockTolerance = 500 * time.Millisecond
	// maxBlockSkew is how far a block's time may be from a voter's clock.
	maxBlockSkew = 3*time.Second + clockTolerance
	// voteDelay bounds the time from a block's time to a vote for it, on a council that is not stalled.
	voteDelay = 2 * time.Second
)

func (c *checker) checkMemberLogs() {
	for member, log := range c.MemberLogs {
		if c.Expect(checkRecovery, log.Error == "", "member %d: %s", member, log.Error) {
			c.Expect(check.EqualLogs, c.ledger.HasRoot(uint64(len(c.Log)), log.Root), "member %d has another log of %d entries", member, len(c.Log))
		}
	}
}

// checkEventLogs requires that each machine kept to its schedule until the load ended, and that no member stopped by itself.
func (c *checker) checkEventLogs() {
	for _, events := range c.EventLogs {
		end := certificate.TimestampOf(events[len(events)-1].Time).Sub(c.StartAt)
		c.Expect(checkCoverage, end+time.Second >= time.Duration(len(c.LoadLags))*time.Second, "the event log of members %v ends at %v, before the load", events[0].Members, end)
		for _, event := range events {
			if event.Kind == faults.EventFailure {
				c.Addf(checkCoverage, "the machine of members %v gave up its schedule: %s", events[0].Members, event.Error)
			}
		}
	}
	for member := range c.memberCount {
		c.Expect(checkExit, c.exits[member] == "", "member %d: %s", member, c.exits[member])
	}
}

// checkSignedRoots compares the log with every header and checkpoint that a quorum signed.
func (c *checker) checkSignedRoots() {
	logSize, root, err := c.ledger.VerifyCheckpoint(c.FinalCheckpoint)
	c.Expect(check.SignedRoot, err == nil && logSize == uint64(len(c.Log)) && c.ledger.HasRoot(logSize, root), "the final checkpoint does not cover the log: %v", err)

	c.headers = make([]*certificate.CertifiedHeader, len(c.Headers))
	runInParallel(len(c.Headers), func(i int) {
		c.headers[i], _ = c.ledger.VerifyHeader(c.Headers[i]) // reported for each operation that got it
	})
	tips := make([]*certificate.CertifiedHeader, len(c.Samples))
	runInParallel(len(c.Samples), func(i int) { tips[i] = c.checkSample(c.Samples[i]) })
	c.validHeaders = slices.DeleteFunc(slices.Concat(c.headers, tips), func(header *certificate.CertifiedHeader) bool { return header == nil })

	headerAtHeight := map[uint64]*certificate.Header{}
	for _, certified := range c.validHeaders {
		header := &certified.Header
		c.Expect(check.SignedRoot, c.ledger.HasRoot(header.LogSize, header.Root), "the header of height %d certifies another log of %d entries", header.Height, header.LogSize)
		if other := headerAtHeight[header.Height]; other != nil {
			c.Expect(checkOneHeader, *other == *header, "two headers are certified at height %d", header.Height)
		}
		headerAtHeight[header.Height] = header
	}
}

// checkSample returns the sample's tip if it is valid.
func (c *checker) checkSample(s sample) *certificate.CertifiedHeader {
	if len(s.Checkpoint) > 0 {
		if logSize, root, err := c.ledger.VerifyCheckpoint(s.Checkpoint); err == nil || c.hasHonestResponses(s.Member) {
			c.Expect(check.SignedRoot, err == nil && c.ledger.HasRoot(logSize, root), "member %d served a wrong checkpoint of %d entries: %v", s.Member, logSize, err)
		}
	}
	if len(s.Tip) == 0 {
		return nil
	}
	tip, err := c.ledger.VerifyHeader(s.Tip)
	c.Expect(check.SignedRoot, err == nil || !c.hasHonestResponses(s.Member), "member %d served an invalid tip: %v", s.Member, err)
	return tip
}

func (c *checker) listEquivocators() (ids []certificate.MemberID) {
	for member := range c.memberCount {
		if c.hasFault(member, faults.Equivocation) {
			ids = append(ids, certificate.MemberID(member))
		}
	}
	return ids
}

// checkVotesAfterDiskLoss requires that a member which lost its votes of an epoch signs no later block of that epoch.
func (c *checker) checkVotesAfterDiskLoss() {
	for _, fault := range c.injected {
		// A power loss may have undone the damage of a fault that it interrupted.
		if fault.kind != faults.DiskWipe && fault.kind != faults.StaleDisk || fault.isInterrupted {
			continue
		}
		for _, member := range fault.listLocalMembers() {
			lostFrom, lostUntil := fault.copiedAt.Add(voteDelay), fault.possible.start
			var lostEpoch uint64
			for _, certified := range c.validHeaders {
				if header := &certified.Header; header.Time > lostFrom && header.Time < lostUntil && hasSigner(certified, member) {
					lostEpoch = max(lostEpoch, header.Epoch)
				}
			}
			for _, certified := range c.validHeaders {
				if header := &certified.Header; header.Time > fault.certain.start.Add(voteDelay) && header.Epoch <= lostEpoch {
					c.Expect(checkLostVotes, !hasSigner(certified, member), "member %d signed height %d of epoch %d after its %s", member, header.Height, header.Epoch, fault.kind)
				}
			}
		}
	}
}

func hasSigner(certified *certificate.CertifiedHeader, member int) bool {
	return slices.Contains(certified.QC.Signers, certificate.MemberID(member))
}
