package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// historyTimeout leaves time to show an entry without its history, which a halted council may not give.
const historyTimeout = readTimeout / 2

// listPending lists first the requests that wait for the reader. In both groups the urgent ones come first.
func (c *Console) listPending(request *http.Request) (any, error) {
	histories, err := c.client.ListPendingHistories(request.Context(), c.signer)
	slices.SortStableFunc(histories, func(a, b *client.History) int {
		return describe.CompareUrgency(a.Current.Entry.Request, b.Current.Entry.Request)
	})
	waiting, others := []entryView{}, []entryView{}
	for _, history := range histories {
		if view := c.newCurrentView(history.Current, history); view.ReviewCommand != "" {
			waiting = append(waiting, view)
		} else {
			others = append(others, view)
		}
	}
	return append(waiting, others...), err
}

// detailsView is one entry with its proof, and the history of the request that it holds or cites.
type detailsView struct {
	entryView
	History []stepView       `json:"history"`
	Fleet   *client.FleetUse `json:"fleet"`
	Diff    string           `json:"diff"`
	// Errors explain the parts that are missing.
	Errors []string `json:"errors"`
	// Certificate is that of the decision once a pending entry has one, since a device needs that file.
	Certificate certificateView `json:"certificate"`
	Responses   responsesView   `json:"responses"`
}

// stepView is an entry in a history.
type stepView struct {
	describe.Text
	Step string `json:"step"`
	// IsUnreadable means that the members have not confirmed that the reader may open the entry by itself.
	IsUnreadable bool `json:"is_unreadable"`
}

// newStepViews describes history and shown, which the history lacks if it was denied or uses one resource of a fleet.
func (c *Console) newStepViews(ctx context.Context, history *client.History, shown *client.Result) (steps []stepView) {
	compareIndexes := func(a, b *client.Result) int { return cmp.Compare(a.Certificate.Index, b.Certificate.Index) }
	results := history.Entries
	if position, isListed := slices.BinarySearchFunc(results, shown, compareIndexes); !isListed {
		results = slices.Insert(slices.Clone(results), position, shown)
	}
	// The members decide what the reader may open. If they do not answer, no step has a link until the next refresh.
	histories, err := c.client.GetHistories(ctx, c.signer, results)
	for i, result := range results {
		step := describe.FormatStep(result.Entry)
		if cause := history.ExplainUncountedReview(result); cause != nil {
			step += "; not counted: " + codec.EscapeText(cause.DescribeUncountedReview())
		}
		steps = append(steps, stepView{newPageText(result, nil), step, err != nil || histories[i] == nil})
	}
	return steps
}

// certificateView holds the file with its fields: a second proof of the entry could have other signers.
type certificateView struct {
	// Index and Outcome are those of the entry that the file proves.
	Index   string             `json:"index"`
	Outcome string             `json:"outcome"`
	Signers []int              `json:"signers"`
	Height  uint64             `json:"height"`
	LogSize uint64             `json:"log_size"`
	Root    certificate.Hash   `json:"root"`
	Proof   []certificate.Hash `json:"proof"`
	File    []byte             `json:"file"`
}

func newCertificateView(result *client.Result) certificateView {
	proved := result.Certificate
	view := certificateView{Height: proved.Header.Height, LogSize: proved.Header.LogSize, Root: proved.Header.Root, Proof: proved.Proof, File: proved.Encode()}
	view.Index, view.Outcome = strconv.FormatUint(proved.Index, 10), newEntryView(result).Outcome
	for _, id := range proved.QC.Signers {
		view.Signers = append(view.Signers, int(id))
	}
	return view
}

func (c *Console) describeEntry(request *http.Request) (any, error) {
	ctx := request.Context()
	index, err := parseIndex(request.PathValue("index"))
	if err != nil {
		return nil, err
	}
	result, err := c.client.Prove(ctx, c.signer, index)
	if err != nil {
		return nil, err
	}
	view := &detailsView{entryView: newEntryView(result), Certificate: newCertificateView(result)}
	if result.Entry.Request == nil {
		return view, nil
	}
	historyCtx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	view.entryView = c.newLinkedView(historyCtx, result)
	history, err := c.fetchHistory(historyCtx, result)
	if err != nil {
		view.Errors = append(view.Errors, "The history is unknown. "+explainError(err))
	} else {
		view.History = c.newStepViews(historyCtx, history, result)
		if history.Current.Entry.Request.Key() == result.Entry.Request.Key() {
			view.entryView = c.newCurrentView(result, history)
			if view.FleetUse != "" {
				view.Fleet = history.Fleet
			}
			if view.decision != nil {
				view.Certificate = newCertificateView(view.decision)
			}
			if c.findResponses != nil {
				view.Responses = c.findResponses(historyCtx, history)
			}
		} else if view.Resources != "" { // the entry cites a whole fleet, and may have affected only a part
			view.Fleet = history.Fleet
		}
	}
	if result.Entry.Request.Kind.HasTarget() && describe.HasUnloggedCause(result.Entry) { // the history above is that of the cited request
		if own, err := c.client.GetHistory(historyCtx, c.signer, result); err == nil {
			_, sentence := own.DescribeStatus()
			view.Explanation = codec.EscapeText(sentence)
		}
	}
	if result.Entry.Request.Kind == certificate.RequestGovernance {
		view.Diff, err = c.fetchDiff(ctx, result, view.Outcome == certificate.OutcomePending.String())
		if err != nil {
			view.Errors = append(view.Errors, "The changes cannot be shown. "+explainError(err))
		}
	}
	return view, nil
}

// fetchHistory returns the history of the request that result cites, if the reader
// may read that, and otherwise that of its own request.
func (c *Console) fetchHistory(ctx context.Context, result *client.Result) (*client.History, error) {
	if request := result.Entry.Request; request.Kind.HasTarget() {
		if cited, err := c.fetchCited(ctx, request); err == nil {
			result = cited
		}
	}
	return c.client.GetHistory(ctx, c.signer, result)
}

// cachedDiff spares a refresh the download of a governance request's parts.
type cachedDiff struct {
	text   string
	isOpen bool
	madeAt time.Time
}

// openDiffLifetime bounds the age of a diff that may be against the current state.
const openDiffLifetime = 10 * time.Second

// fetchDiff returns the text that `bulwark review` shows for input in result.
func (c *Console) fetchDiff(ctx context.Context, result *client.Result, isOpen bool) (string, error) {
	index := result.Certificate.Index
	if cached, found := c.diffs.Get(index); found && cached.isOpen == isOpen && (!isOpen || time.Since(cached.madeAt) < openDiffLifetime) {
		return cached.text, nil
	}
	reader := changeset.Reader{Client: c.client, Signer: c.signer, NewContext: func() (context.Context, context.CancelFunc) { return context.WithCancel(ctx) }}
	changes, err := reader.FetchChanges(result.Entry.Request)
	if err != nil {
		return "", err
	}
	text := reader.Describe(result.Entry, changes, isOpen).Text
	c.diffs.Add(index, cachedDiff{text, isOpen, time.Now()})
	return text, nil
}
