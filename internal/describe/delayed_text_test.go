package describe

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
)

func TestTextShowsTheStartAndTheKindOfKey(t *testing.T) {
	text := NewText(1, &certificate.Entry{Kind: certificate.EntryRequest, Request: &certificate.Request{
		Kind: certificate.RequestAction, NotBefore: certificate.TimestampOf(time.Date(2027, 3, 6, 2, 0, 0, 0, time.UTC)),
		Assertion: certificate.NewPlaceholderAssertion(authenticatortest.NewPasskey("ann", "https://portal.example").Key),
	}}, nil)
	if text.NotBefore != "2027-03-06 02:00:00" || !text.MatchesAll(FoldTerms([]string{"delayed", "passkey"}), "") {
		t.Errorf("the text is %+v, expected the start, and a match of \"delayed\" and \"passkey\"", text)
	}
}
