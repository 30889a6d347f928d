//go:build ignore

package main

// Downloads every member's log, and compares the record with it.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// The downloaded log is verified against certified roots, so the connection needs no pin.
var logClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// confirmationTimes holds, for each index, the first time at which a client had a certified header that covers it.
var confirmationTimes []float64

// earliestTimes holds, for each index, the time by which every request up to it had been sent. It does not depend on members' clocks.
var earliestTimes []float64

// computeEarliestTimes needs operations sorted by Start.
func computeEarliestTimes() {
	sendTimes, earliest := map[Hash]float64{}, 0.0
	for _, o := range slices.Backward(operations) {
		sendTimes[o.digest] = o.Start
	}
	for _, entry := range model.entries {
		if entry.Request != nil {
			earliest = max(earliest, sendTimes[entry.Request.Digest()])
		}
		earliestTimes = append(earliestTimes, earliest)
	}
}

func getConfirmationTime(index uint64) float64 { return confirmationTimes[index] }
func getEntryTime(index uint64) float64 {
	return model.entries[index].Time.Time().Sub(startTime).Seconds()
}

func (m *Machine) fetchLogPath(path string) (body []byte, err error) {
	key, councilID := deriveKey("aud-0", 0), council.ID()
	for range 100 {
		now := encodeUint(8, uint64(time.Now().UnixMicro()))
		token := joinBytes([]byte{1, 1, 32}, key[32:], key[32:], now)
		token = joinBytes(token, ed25519.Sign(key, joinBytes([]byte("bulwark/read-grant/v1\x00"), councilID[:], token)), []byte{byte(m.id)}, now)
		token = joinBytes(token, ed25519.Sign(key, joinBytes([]byte("bulwark/read-token/v1\x00"), councilID[:], token)))
		request := requireValue(http.NewRequest("GET", "https://"+m.formatAddress(1)+"/log/"+path, nil))
		request.Header.Set("Authorization", "Bearer "+base64.RawURLEncoding.EncodeToString(token))
		response, requestErr := logClient.Do(request)
		if requestErr != nil {
			return nil, requestErr
		}
		body, err = io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode == 200 {
			return body, err
		}
		err = fmt.Errorf("%s: status %d: %s", path, response.StatusCode, body)
		time.Sleep(100 * time.Millisecond)
	}
	return nil, err
}

func (m *Machine) downloadLog(size uint64) (entries [][]byte, err error) {
	for uint64(len(entries)) < size {
		number := len(entries) / 256
		path := fmt.Sprintf("tile/entries/%03d", number)
		if number >= 1000 {
			path = fmt.Sprintf("tile/entries/x%03d/%03d", number/1000, number%1000)
		}
		if width := size - uint64(len(entries)); width < 256 {
			path += fmt.Sprint(".p/", width)
		}
		data, err := m.fetchLogPath(path)
		if err != nil || len(data) == 0 {
			return entries, fmt.Errorf("%s has %d bytes: %w", path, len(data), err)
		}
		for r := (&Reader{data: data}); len(r.data) > 0; {
			entries = append(entries, r.readBytes(2))
		}
	}
	return entries, nil
}

func countGenesisMachines() int {
	return len(slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return m.slot >= *memberCount }))
}

func checkRecord() {
	time.Sleep(2 * time.Second)
	var log [][]byte
	var checkpoints []string
	var group sync.WaitGroup
	var mutex sync.Mutex
	semaphore, confirmedSize := make(chan struct{}, 16), latestHeader.Load().Header.LogSize
	for _, m := range machines {
		group.Go(func() {
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			checkpoint, _ := m.fetchLogPath("checkpoint")
			tip, err := m.fetchLogPath("tip")
			var entries [][]byte
			if err == nil {
				entries, err = m.downloadLog((&Reader{data: tip}).readHeader().LogSize)
			}
			checkCase("B2,S1 every member serves every confirmed entry", err == nil && uint64(len(entries)) >= confirmedSize, "member %d has %d of %d entries: %v", m.id, len(entries), confirmedSize, err)
			mutex.Lock()
			defer mutex.Unlock()
			size := min(len(log), len(entries))
			checkCase("B3,B10 logs are prefixes of one another", slices.EqualFunc(log[:size], entries[:size], bytes.Equal), "member %d", m.id)
			if checkpoints = append(checkpoints, string(checkpoint)); len(entries) > len(log) {
				log = entries
			}
		})
	}
	group.Wait()
	group.Go(func() {
		output, code := runBulwark("audit", "replay", "--full", "--council", "council.json", "--key", "admin-0")
		if code == 4 && strings.Contains(output, "if most were replaced") && countGenesisMachines() <= getFaultLimit(*memberCount) {
			output, code = runBulwark("audit", "replay", "--full", "--key", "admin-0")
		}
		checkCase("U8,U16,G18,B6 audit replay --full with the council file of the genesis", code == 0, "exit code %d: %s", code, output)
	})
	defer group.Wait()
	checkRounds()
	if *plantsViolation {
		log = plantViolations(log)
	}
	verifier := requireValue(parseCouncil(requireValue(os.ReadFile("council.json"))))
	transitions := encodeUint(2, uint64(len(operator.Council().Transitions())))
	for _, transition := range operator.Council().Transitions() {
		transitions = append(transitions, transition.Encode()...)
	}
	chain, roots := requireValue(verifier.followTransitions(transitions)), computeRoots(log)
	hasRoot := func(size uint64, root Hash) bool { return size < uint64(len(roots)) && roots[size] == root }
	for _, checkpoint := range checkpoints {
		size, root, err := verifier.verifyCheckpoint(checkpoint, chain)
		checkCase("B3,U19 a quorum-signed checkpoint covers every confirmed entry", err == nil && hasRoot(size, root) && size >= confirmedSize, "size %d of %d: %v", size, confirmedSize, err)
	}
	for note, id := range servedCheckpoints.Range {
		size, root, err := verifier.verifyCheckpoint(note.(string), chain)
		checkCase("B3 a checkpoint served during faults is a quorum-signed prefix", err == nil && (hasRoot(size, root) || size >= uint64(len(roots))) || corruptingMembers[id.(int)], "member %d, size %d: %v", id, size, err)
	}
	byHeight := map[uint64]*Header{}
	for _, encoded := range headers {
		h := (&Reader{data: encoded}).readHeader()
		checkCase("B1 one certified header for each height", byHeight[h.Height] == nil, "height %d", h.Height)
		checkCase("B2,B6 a certified root is a prefix of the final log", hasRoot(h.LogSize, h.Root), "height %d", h.Height)
		byHeight[h.Height] = h
		group.Go(func() {
			index := slices.IndexFunc(chain.Seals, func(seal *Header) bool { return seal.Height >= h.Height })
			if index < 0 {
				index = len(chain.Seals)
			}
			err := verifier.verifyHeader(h, chain.Memberships[index])
			checkCase("B1,C1,C19,G16 a QC has a quorum of the membership at its height", err == nil, "%v", err)
		})
	}
	for height, h := range byHeight {
		if parent := byHeight[height-1]; parent != nil {
			checkCase("B6,C14 headers are chained and times increase", h.Parent == parent.Hash && h.TimeUs > parent.TimeUs, "height %d", height)
		}
	}
	for index, leaf := range certifiedLeaves {
		checkCase("B2,C6,C7 a certified entry keeps its index", index < uint64(len(log)) && hashLeaf(log[index]) == leaf, "index %d", index)
	}
	model.replayLog(log)
	checkEvidence()
	confirmationTimes = slices.Repeat([]float64{math.Inf(1)}, len(log)+1)
	for _, o := range operations {
		if o.logSize > 0 && o.logSize <= uint64(len(log)) {
			confirmationTimes[o.logSize-1] = min(confirmationTimes[o.logSize-1], o.End)
		}
	}
	for index := len(log) - 1; index >= 0; index-- {
		confirmationTimes[index] = min(confirmationTimes[index], confirmationTimes[index+1])
	}
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	computeEarliestTimes()
	sentDigests := map[Hash]bool{}
	for _, o := range operations {
		if o.isSubmission {
			sentDigests[o.digest] = true
			checkSubmission(o)
			continue
		}
		checkCase("A6,A12 a permitted read does not fail", o.err == nil || o.isUnanswered() || o.Method == "Get" && errors.Is(o.err, client.ErrNotFound), "%s", o)
		if o.verify != nil {
			o.verify(o)
		}
	}
	for index, entry := range model.entries {
		if request := entry.Request; request != nil && request.Kind != cert.RequestGovernance {
			checkCase("B10 every logged request was sent", sentDigests[request.Digest()], "index %d", index)
		}
	}
}

func checkSubmission(o *Operation) {
	indexes := model.indexes[o.Key]
	isLogged := len(indexes) > 0 && model.entries[indexes[0]].Request.Digest() == o.digest
	switch {
	case o.err == nil:
		if checkCase("D3,A2 a submission gets its own entry", isLogged && slices.Contains(indexes, o.Index), "%s", o) && len(indexes) > 1 {
			checkFreshness("D3,A13 retry of a pending request", o, indexes[1], o.Index == indexes[1])
		}
		if o.Method == "retry" && o.Start-o.EntryTime > 300 {
			checkCase("D3 a retry after over 5 minutes gets its entry", isLogged, "%s", o)
		}
	case errors.Is(o.err, client.ErrConflict):
		checkCase("D3,A5 a conflict means other content in the log", len(indexes) > 0 && !isLogged, "%s", o)
	case errors.Is(o.err, client.ErrRefused):
		checkCase("A5,A16,D3 a refused request was not logged before", !isLogged || getConfirmationTime(indexes[0]) > o.Start, "indexes %v: %s", indexes, o)
		checkCase("A5,A16 a refused request is not logged later (LIM33)", !isLogged || getConfirmationTime(indexes[0]) <= o.Start, "indexes %v: %s", indexes, o)
	default:
		checkCase("A6 any other error is ErrUnknownOutcome", o.isUnanswered(), "%s", o)
	}
}

// plantViolations turns one denial of each reason into a success, and repeats the last request.
func plantViolations(log [][]byte) [][]byte {
	isPlanted := map[cert.Reason]bool{}
	var repeated []byte
	for index, encoded := range log {
		entry := requireValue(cert.ParseEntry(encoded))
		if entry.Kind != cert.EntryRequest {
			continue
		}
		if repeated = encoded; entry.Decision.Outcome == cert.OutcomeDenied && !isPlanted[entry.Decision.Reason] {
			isPlanted[entry.Decision.Reason] = true
			if entry.Decision.Outcome, entry.Decision.Reason = cert.OutcomeAccepted, cert.ReasonPermitted; entry.Request.Kind == cert.RequestAction {
				entry.Decision.Outcome = cert.OutcomeApproved
			}
			log[index] = entry.Encode()
		}
	}
	fmt.Println("PLANTED", isPlanted)
	return append(log, repeated)
}
