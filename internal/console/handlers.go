package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/keys"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func serveJSON(newContext func(context.Context) (context.Context, context.CancelFunc), read func(*http.Request) (any, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := newContext(request.Context())
		defer cancel()
		value, err := read(request.WithContext(ctx))
		if err != nil {
			status := http.StatusBadRequest
			if errors.Is(err, client.ErrUnknownOutcome) {
				status = http.StatusGatewayTimeout
			}
			http.Error(writer, explainError(err), status)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value) // fails only if the browser is gone
	})
}

// readerRefusals explain the refusals that concern the reader, and say nothing about the council's health.
var readerRefusals = map[bulwarkv1.Reason]string{
	bulwarkv1.Reason_REASON_REVOKED:           "Your key or your principal is suspended or revoked. Ask an administrator.",
	bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL: "Your key is not registered with this council.",
	bulwarkv1.Reason_REASON_UNAUTHENTICATED:   "The council does not accept your read token. Restart bulwark console.",
	bulwarkv1.Reason_REASON_EXPIRED:           "This machine's clock is too far from the council's.",
}

// explainReaderError returns "" unless err is a failure of the reader's key.
func explainReaderError(err error) string {
	if errors.Is(err, keys.ErrAgent) {
		return "ssh-agent did not sign with your key. Unlock it, or restart bulwark console."
	}
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok {
		return readerRefusals[refusal.Reason]
	}
	return ""
}

// explainError returns a sentence for the page.
func explainError(err error) string {
	refusal, isRefusal := errors.AsType[*client.RefusalError](err)
	switch {
	case explainReaderError(err) != "":
		return explainReaderError(err)
	case errors.Is(err, errSignInUnconfirmed):
		return "The portal reaches too few members to sign you in. If the council has lost its quorum, nothing can be requested, reviewed or redeemed " +
			"until it is back, and only a device that verifies offline accepts an earlier approval. If another site's portal or the command line works, the fault is this portal's."
	case errors.Is(err, client.ErrUnknownOutcome):
		return "Too few members answered in time. The council may have lost its quorum, or this machine its network."
	case errors.Is(err, client.ErrNotFound):
		return "The log has no such entry."
	case isRefusal && refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED:
		return "You may not read this: " + codec.EscapeText(refusal.Message) + "."
	}
	return "Error: " + codec.EscapeText(err.Error()) + "."
}

func parseIndex(text string) (uint64, error) {
	index, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("index %.40q is not a non-negative integer", text)
	}
	return index, nil
}
