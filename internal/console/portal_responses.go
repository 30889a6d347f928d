package console

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// responsesLifetime bounds the age of the dry runs for a request that has had no further entry.
const responsesLifetime = 10 * time.Second

// responsesView lists the responses to a pending request that would count if the session's passkey signed them.
type responsesView struct {
	MayApprove bool `json:"may_approve"`
	MayDeny    bool `json:"may_deny"`
	MayCancel  bool `json:"may_cancel"`
	// Note says why the requester cannot cancel, or why another reader cannot approve. It may be empty.
	Note string `json:"note"`
}

// cachedResponses spares most refreshes of an open request the dry runs, each of which asks a quorum.
type cachedResponses struct {
	view       responsesView
	request    certificate.RequestKey
	entryCount int
	madeAt     time.Time
}

// listResponses returns no response unless history is that of a pending action.
func (s *portalSession) listResponses(ctx context.Context, history *client.History) responsesView {
	pending := history.Current.Entry.Request
	switch {
	case !history.Current.IsPending() || pending.Kind != certificate.RequestAction:
		return responsesView{}
	case pending.Principal == s.signer.Principal() && pending.Assertion.IsFromPasskey():
		return responsesView{MayCancel: true}
	case pending.Principal == s.signer.Principal():
		return responsesView{Note: "A passkey cannot cancel a request that another kind of key has signed. Use bulwark cancel with that key."}
	}
	cached := s.responses.Load()
	if cached != nil && cached.request == pending.Key() && cached.entryCount == len(history.Entries) && time.Since(cached.madeAt) < responsesLifetime {
		return cached.view
	}
	hasReviewed := slices.ContainsFunc(history.ListCitations(certificate.RequestReview), func(review *client.Result) bool {
		return review.Entry.Request.Principal == s.signer.Principal()
	})
	var approvalCause, denialCause string
	var group errgroup.Group
	for isApproval, cause := range map[bool]*string{true: &approvalCause, false: &denialCause} {
		group.Go(func() (err error) {
			*cause, err = s.findDenialCause(ctx, certificate.Request{Kind: certificate.RequestReview, Target: pending.AsTarget(), Approve: isApproval})
			return err
		})
	}
	if group.Wait() != nil { // the draft of a response repeats the dry run
		return responsesView{MayApprove: history.AwaitsSigner, MayDeny: history.AwaitsSigner || hasReviewed}
	}
	// A second approval with another key would be accepted, and add nothing.
	view := responsesView{MayApprove: approvalCause == "" && (history.AwaitsSigner || !hasReviewed), MayDeny: denialCause == ""}
	if approvalCause != "" && !hasReviewed {
		view.Note = "An approval with this passkey would not count: " + codec.EscapeText(approvalCause) + "."
		if history.AwaitsSigner {
			view.Note += " Another of your keys can approve it."
		} else if view.MayDeny {
			view.Note += " A denial would."
		}
	}
	s.responses.Store(&cachedResponses{view, pending.Key(), len(history.Entries), time.Now()})
	return view
}

// findDenialCause returns why the council would deny request if the session's passkey signed it, or "".
func (s *portalSession) findDenialCause(ctx context.Context, request certificate.Request) (string, error) {
	explanation, err := s.client.DryRun(ctx, s.signer, request)
	if err != nil || explanation.Decision.Outcome != certificate.OutcomeDenied {
		return "", err
	}
	return cmp.Or(strings.Join(explanation.Diagnostics, "; "), explanation.Decision.Reason.Description()), nil
}
