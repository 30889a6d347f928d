//go:build ignore

package main

// Checkpoints and audit commands during the faults, and the checks of evidence against the log.

import (
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
)

// servedCheckpoints maps each checkpoint that a member has served to that member's ID.
var servedCheckpoints sync.Map

func pollCheckpoints(isStopped *atomic.Bool) {
	for ; !isStopped.Load(); time.Sleep(100 * time.Millisecond) {
		member := drawItem(operator.Council().Membership().Members())
		go func() {
			response, err := logClient.Get("https://" + member.APIAddress + "/log/checkpoint")
			if err != nil {
				return
			}
			defer response.Body.Close()
			if note, err := io.ReadAll(response.Body); err == nil && response.StatusCode == 200 {
				servedCheckpoints.Store(string(note), int(member.ID))
			}
		}()
	}
}

// repeatAudit runs an audit command until isStopped. Exit code 4 means that no source answered.
func repeatAudit(isStopped *atomic.Bool, arguments ...string) {
	for ; !isStopped.Load(); time.Sleep(*auditInterval) {
		begin := getTime()
		output, code := runBulwark(append([]string{"audit"}, arguments...)...)
		checkCase("U2,U16,U18 audit "+arguments[0]+" during faults", code == 0 || code == 4, "from %.1f to %.1f: exit code %d: %s", begin, getTime(), code, output[max(0, len(output)-500):])
	}
}

func startAudits(isStopped *atomic.Bool) {
	flows.Go(func() { pollCheckpoints(isStopped) })
	flows.Go(func() { repeatAudit(isStopped, "monitor", "--state", "monitor.json") })
	flows.Go(func() { repeatAudit(isStopped, "replay", "--cursor", "cursor.json", "--key", "admin-2") })
	flows.Go(func() { repeatAudit(isStopped, "mirror", "--out", "mirror", "--key", "admin-3") })
}

// checkEvidence compares the proofs that members reported, and the proposers of certified blocks, with the log.
func checkEvidence() {
	convictions := map[cert.PublicKey]int{}
	for index, entry := range model.entries {
		if proof := findEvidence(entry); proof != nil {
			checkCase("E6 evidence is logged once for each key", convictions[proof.Key] == 0, "index %d", index)
			convictions[proof.Key] = index
		}
	}
	pattern := regexp.MustCompile(`holding evidence of conflicting statements.*evidence"?[=:]"?([A-Za-z0-9+/=]+)`)
	for _, path := range requireValue(filepath.Glob(filepath.Join(*outputDirectory, "m*.log"))) {
		for _, match := range pattern.FindAllSubmatch(requireValue(os.ReadFile(path)), -1) {
			proof := requireValue(cert.ParseEvidence(requireValue(base64.StdEncoding.DecodeString(string(match[1])))))
			checkCase("B5,E3 a proof that a member held is logged", convictions[proof.Key] > 0, "%s: member %d", filepath.Base(path), proof.Member())
		}
	}
	for _, encoded := range headers {
		header := requireValue(cert.ParseCertifiedHeader(encoded)).Header
		membership, _ := operator.Council().FindMembership(header.MembershipHash)
		proposer, _ := membership.Find(header.Proposer)
		if index := convictions[proposer.SigningKey]; index > 0 {
			delay := header.Time.Sub(model.entries[index].Time)
			checkCase("E6 a convicted key stops leading within 5 s", delay < 5*time.Second, "member %d proposed height %d, %s after its conviction at %.1f", proposer.ID, header.Height, delay, getEntryTime(uint64(index)))
		}
	}
}
