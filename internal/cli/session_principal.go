package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/keys"
)

// principalUse says what a command does if the council does not name the owner of its key.
type principalUse int

const (
	// principalOptional continues as unknownPrincipal, since the key alone authorizes a read.
	principalOptional principalUse = iota
	// principalRequired fails after --timeout.
	principalRequired
	// principalAwaited asks again, for a service.
	principalAwaited
)

const (
	// unknownPrincipal is for messages only.
	unknownPrincipal   = "(unknown)"
	ownerRetryInterval = time.Second
)

// findPrincipal returns the owner of the key. A key file that is named after
// its comment, as those from init and keygen are, saves asking the council. A
// wrong name is harmless: the council refuses the signature, and explainError names the owner.
func (s *session) findPrincipal() (string, error) {
	if principal := cmp.Or(s.flags.principal, os.Getenv("BULWARK_PRINCIPAL")); principal != "" {
		return principal, nil
	}
	if fileName := strings.TrimSuffix(filepath.Base(s.flags.keyPath), ".pub"); s.key.Comment() == fileName {
		s.isPrincipalUnverified = true
		return fileName, nil
	}
	timeout := s.flags.timeout
	if s.flags.principalUse == principalOptional {
		timeout = min(timeout, hintTimeout)
	}
	for {
		owner, err := s.fetchKeyOwner(timeout)
		switch {
		case err == nil || errors.Is(err, keys.ErrAgent):
			return owner, err
		case s.flags.principalUse == principalOptional:
			return unknownPrincipal, nil // the command's own call reports the outage or the unknown key
		case s.flags.principalUse == principalAwaited:
			s.newLogger().Warn("cannot find the owner of --key; asking again", "key", s.key.Fingerprint(), "error", err)
			if wait.Sleep(s.command.Context(), ownerRetryInterval) == nil {
				continue
			}
		}
		err = fmt.Errorf("ask council %.16s for the owner of key %s: %w", s.client.Council().ID(), s.key.Fingerprint(), err)
		if errors.Is(err, client.ErrUnknownOutcome) {
			return "", &exitError{exitUnknown, fmt.Errorf("%w\nnothing was signed or submitted; try again, or name the owner with --as", err)}
		}
		return "", fmt.Errorf("%w\ncheck --key and --council, or ask an administrator", err)
	}
}

// fetchKeyOwner returns the principal to whom the key is registered, as f + 1 members report it.
func (s *session) fetchKeyOwner(timeout time.Duration) (string, error) {
	ctx, cancel := s.newContextWithTimeout(timeout)
	defer cancel()
	return s.client.GetKeyOwner(ctx, client.NewSigner("", s.timedKey))
}
