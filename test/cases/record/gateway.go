//go:build ignore

// Command gateway runs groups of calls through one Go client. Its argument is the directory of `bulwark init`.
// Each line of standard input is a JSON group, and is answered with the statistics of all groups so far.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/keys"
)

// group describes Count calls, for which Principals take turns. Durations are in seconds.
type group struct {
	Name       string
	Principals []string
	Count      int
	// JustificationSize is in bytes.
	JustificationSize int
	// ID is that of all requests, unless it is empty.
	ID string
	// Interval separates the starts of the calls, and Age is that of a request's ID at the start of its call.
	Interval, Timeout, Age float64
}

type statistics struct {
	Outcomes    map[string]int `json:"outcomes"`
	OpenCount   int            `json:"open_count"`
	LongestWait float64        `json:"longest_wait"`
	LastError   string         `json:"last_error,omitempty"`
}

var mutex sync.Mutex

func requireValue[T any](value T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(3)
	}
	return value
}

func convertSeconds(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

func runCall(c *client.Client, signer client.Signer, calls group, totals *statistics) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), convertSeconds(calls.Timeout))
	defer cancel()
	request := certificate.Request{Action: "pump.start", Resource: "pump/east/0001", Justification: strings.Repeat("x", calls.JustificationSize)}
	if calls.Age != 0 {
		request.ID = certificate.NewRequestID(startedAt.Add(-convertSeconds(calls.Age)))
	}
	if calls.ID != "" {
		request.ID = requireValue(certificate.ParseRequestID(calls.ID))
	}
	result, err := c.Submit(ctx, signer, request)
	mutex.Lock()
	defer mutex.Unlock()
	totals.OpenCount--
	totals.LongestWait = max(totals.LongestWait, time.Since(startedAt).Round(time.Millisecond).Seconds())
	if refusal, isRefused := errors.AsType[*client.RefusalError](err); isRefused && !errors.Is(err, client.ErrUnknownOutcome) {
		totals.Outcomes[refusal.Reason.String()]++
	} else if err != nil {
		totals.Outcomes["unknown"]++
		totals.LastError = err.Error()
	} else {
		totals.Outcomes[result.Entry.Decision.Outcome.String()]++
	}
}

func main() {
	c := client.New(requireValue(certificate.LoadCouncil(os.Args[1]+"/council.json")), client.Options{})
	signers, groups := map[string]client.Signer{}, map[string]*statistics{}
	for decoder := json.NewDecoder(os.Stdin); ; {
		var calls group
		if decoder.Decode(&calls) != nil {
			return
		}
		var groupSigners []client.Signer
		for _, name := range calls.Principals {
			if signers[name] == nil {
				signers[name] = client.NewSigner(name, requireValue(keys.Load(os.Args[1]+"/keys/"+name, keys.Options{})))
			}
			groupSigners = append(groupSigners, signers[name])
		}
		if calls.Count > 0 {
			totals := &statistics{Outcomes: map[string]int{}, OpenCount: calls.Count}
			groups[calls.Name] = totals
			go func() {
				startedAt := time.Now()
				for index := range calls.Count {
					time.Sleep(time.Until(startedAt.Add(convertSeconds(float64(index) * calls.Interval))))
					go runCall(c, groupSigners[index%len(groupSigners)], calls, totals)
				}
			}()
		}
		mutex.Lock()
		fmt.Println(string(requireValue(json.Marshal(groups))))
		mutex.Unlock()
	}
}
