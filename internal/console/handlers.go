package console

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/safetext"
)

const (
	// One search ends with enough results to fill the table, or after maxScanCount scans.
	minResultCount = 20
	maxScanCount   = 8
)

func serveJSON(read func(*http.Request) (any, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		value, err := read(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value) // fails only if the browser is gone
	})
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusBadRequest
	if errors.Is(err, client.ErrUnknownOutcome) {
		status = http.StatusGatewayTimeout
	}
	http.Error(writer, safetext.Escape(err.Error()), status)
}

func (c *Console) listPending(request *http.Request) (any, error) {
	results, err := c.client.ListPending(request.Context(), c.signer)
	return newEntryViews(results), err
}

type searchView struct {
	Entries []entryView `json:"entries"`
	// NextIndex continues the search, and is 0 at its end.
	NextIndex uint64 `json:"next_index"`
}

// searchEntries takes "#INDEX" and "PRINCIPAL ID", which find one entry of any age, or
// terms to scan for.
func (c *Console) searchEntries(request *http.Request) (any, error) {
	ctx, terms := request.Context(), strings.Fields(request.FormValue("query"))
	if len(terms) == 1 && strings.HasPrefix(terms[0], "#") {
		index, err := parseIndex(terms[0][1:])
		if err != nil {
			return nil, err
		}
		return newSingleView(c.client.Prove(ctx, c.signer, index))
	}
	if len(terms) == 2 {
		if id, err := certificate.ParseRequestID(terms[1]); err == nil {
			return newSingleView(c.client.Get(ctx, c.signer, terms[0], id))
		}
	}
	endIndex, err := parseIndex(cmp.Or(request.FormValue("end_index"), "0"))
	if err != nil {
		return nil, err
	}
	var results []*client.Result
	for range maxScanCount {
		page, err := c.client.Search(ctx, c.signer, terms, endIndex)
		if err != nil {
			return nil, err
		}
		results, endIndex = append(results, page.Results...), page.NextIndex
		if endIndex == 0 || len(results) >= minResultCount {
			break
		}
	}
	return searchView{newEntryViews(results), endIndex}, nil
}

func parseIndex(text string) (uint64, error) {
	index, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("index %.40q is not a non-negative integer", text)
	}
	return index, nil
}

func newSingleView(result *client.Result, err error) (searchView, error) {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return searchView{Entries: []entryView{}}, nil
	case err != nil:
		return searchView{}, err
	}
	return searchView{Entries: []entryView{newEntryView(result)}}, nil
}

func (c *Console) proveEntry(request *http.Request) (*client.Result, error) {
	index, err := parseIndex(request.PathValue("index"))
	if err != nil {
		return nil, err
	}
	return c.client.Prove(request.Context(), c.signer, index)
}

// describeChanges returns the text that `bulwark review` shows for a governance request.
func (c *Console) describeChanges(request *http.Request) (any, error) {
	result, err := c.proveEntry(request)
	if err != nil {
		return nil, err
	}
	proposal := result.Entry.Request
	if proposal == nil || proposal.Kind != certificate.RequestGovernance {
		return nil, fmt.Errorf("entry %d holds no governance request", result.Certificate.Index)
	}
	changes, err := changeset.Fetch(proposal, func(id certificate.RequestID) (*client.Result, error) {
		return c.client.Get(request.Context(), c.signer, proposal.Principal, id)
	})
	if err != nil {
		return nil, err
	}
	return changeset.NewDiff(changes, c.client.Council()).Text, nil
}

func (c *Console) serveCertificate(writer http.ResponseWriter, request *http.Request) {
	result, err := c.proveEntry(request)
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="entry-%d.cert"`, result.Certificate.Index))
	_, _ = writer.Write(result.Certificate.Encode()) // fails only if the browser is gone
}
