package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// loadCouncil installs the longer of trusted and the stored council. If the
// data directory lacks a membership change of trusted, the first Sync stores it.
func (l *Ledger) loadCouncil(trusted *certificate.Council) error {
	l.council.Store(trusted)
	if trusted.Membership().Sequence() == 0 {
		l.storedCouncil = trusted
	}
	data, err := disk.ReadFile(l.fileSystem, filepath.Join(l.directory, CouncilName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !disk.IsUnreadable(err) {
		return err
	}
	var stored *certificate.Council
	if err == nil {
		stored, err = certificate.ParseCouncil(data)
	}
	switch {
	case err != nil || stored.ID() != trusted.ID():
		l.options.Logger.Warn("stored membership changes are damaged; they will be fetched again", "error", err)
	case stored.Membership().Sequence() > trusted.Membership().Sequence():
		if _, found := stored.FindMembership(trusted.Membership().Hash()); !found {
			return fmt.Errorf("the stored membership changes conflict with membership %d of the trust root; if council.json is right, retired keys have signed them, so move %s away",
				trusted.Membership().Sequence(), l.directory)
		}
		l.council.Store(stored)
		l.storedCouncil = stored
	case stored.Membership().Hash() == trusted.Membership().Hash():
		l.storedCouncil = trusted
	}
	return nil
}

// Council returns the latest verified membership changes, which may be ahead
// of Machine. It is safe for concurrent use.
func (l *Ledger) Council() *certificate.Council { return l.council.Load() }

// CouncilChanged signals one receiver after Council has changed.
func (l *Ledger) CouncilChanged() <-chan struct{} { return l.councilChanged }

// FindNextTransition returns the known membership change that follows the tip
// of Store. If there is one, the membership that extends the tip is retired. It
// is safe for concurrent use.
func (l *Ledger) FindNextTransition() (certificate.Transition, bool) {
	// The tip is read last, so a transition that this member committed is never found.
	transitions := l.Council().Transitions()
	tipHeight := l.Store.Tip().Header.Height
	for _, transition := range transitions {
		if transition.Header.Height > tipHeight {
			return transition, true
		}
	}
	return certificate.Transition{}, false
}

// Adopt verifies membership changes and adds the new ones to Council. It does
// no I/O: the next Sync stores them. It is safe for concurrent use.
func (l *Ledger) Adopt(transitions ...certificate.Transition) error {
	for {
		current := l.Council()
		next, err := current.Follow(transitions...)
		if err != nil || next == current {
			return err
		}
		if l.council.CompareAndSwap(current, next) {
			l.councilChanged.Notify()
			return nil
		}
	}
}

// Follow is Adopt, and then Sync if Council has changed. It is safe for concurrent use.
func (l *Ledger) Follow(transitions ...certificate.Transition) error {
	previous := l.Council()
	if err := l.Adopt(transitions...); err != nil || l.Council() == previous {
		return err
	}
	_, err := l.Sync()
	return err
}

// Sync makes the log durable, then Council, and returns the durable height. In
// that order, a membership change that this member committed is never on its
// disk without its block. It is safe for concurrent use.
func (l *Ledger) Sync() (durableHeight uint64, err error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	council := l.Council() // a change that is adopted during the sync of the log waits for the next call
	if durableHeight, err = l.Store.Sync(); err != nil || council == l.storedCouncil {
		return durableHeight, err
	}
	data, err := council.MarshalJSON()
	if err == nil {
		err = disk.WriteFileAtomically(l.fileSystem, filepath.Join(l.directory, CouncilName), data)
	}
	if err != nil {
		return 0, fmt.Errorf("store membership %d: %w", council.Membership().Sequence(), err)
	}
	l.storedCouncil = council
	return durableHeight, nil
}
