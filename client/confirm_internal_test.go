package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

func TestRetirementDoesNotReplaceAnAgreedRefusal(t *testing.T) {
	council := chaintest.New(t, 4).Council
	c := New(council, Options{Confirmation: Confirmation{council.Membership().Hash(), time.Now()}})
	defer c.Close()
	c.markRetired(council.Membership())
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that the client asks no member
	for cause, keepsRefusal := range map[error]bool{ErrUnrefusedCopy: true, ErrFutureID: true, context.Canceled: false} {
		_, err := runConfirmed(ctx, c, nil, func() (any, error) { return nil, &UnknownOutcomeError{Cause: cause, Hint: new(RefusalError)} })
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); !ok || errors.Is(unknown.Hint, ErrRefused) != keepsRefusal {
			t.Errorf("got %v for the cause %q, expected the refusal as its hint: %t", err, cause, keepsRefusal)
		}
	}
}
