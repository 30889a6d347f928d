package certificate

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	genesisDomain        = "bulwark/genesis/v1\x00"
	maxCouncilNameLength = 128
)

var councilNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9 ._/-]*$`)

// Genesis describes the start of a council. Its hash is the council ID.
type Genesis struct {
	Name       string      `json:"name"`
	Time       Timestamp   `json:"time_us"`
	Membership *Membership `json:"membership"`
	// LogSize and Root commit to the entries that install the first principals
	// and the first policy.
	LogSize uint64 `json:"log_size"`
	Root    Hash   `json:"root"`
	// Predecessor is the hash of the last locked header of the council that
	// this one succeeds, or zero.
	Predecessor Hash `json:"predecessor,omitzero"`
}

// CouncilID returns the ID that every signature of this council covers.
func (g *Genesis) CouncilID() Hash {
	membershipHash := g.Membership.Hash()
	return hashWithDomain(genesisDomain, codec.Encode(256, func(builder *cryptobyte.Builder) {
		codec.AddString8(builder, g.Name)
		builder.AddUint64(uint64(g.Time))
		builder.AddBytes(membershipHash[:])
		builder.AddUint64(g.LogSize)
		builder.AddBytes(g.Root[:])
		builder.AddBytes(g.Predecessor[:])
	}))
}

// Header returns the header at height 0. It seals epoch 0 and has no QC.
func (g *Genesis) Header() Header {
	return Header{
		CouncilID:          g.CouncilID(),
		MembershipHash:     g.Membership.Hash(),
		NextMembershipHash: g.Membership.Hash(),
		Parent:             g.Predecessor,
		Proposer:           g.Membership.Members()[0].ID,
		Time:               g.Time,
		LogSize:            g.LogSize,
		Root:               g.Root,
		Sealed:             true,
	}
}

// Council is the trust root: a genesis and the verified membership changes
// since. It is immutable.
type Council struct {
	id          Hash
	genesis     Genesis
	transitions []Transition
	path        string
	// isFromFile is true for the result of ParseCouncil, and for the councils that follow it.
	isFromFile bool
	// sourcePath is the Path of the council that this one follows, or its own.
	sourcePath string
}

// NewCouncil validates genesis and returns the council that it starts.
func NewCouncil(genesis Genesis) (*Council, error) {
	switch {
	case len(genesis.Name) > maxCouncilNameLength || !councilNamePattern.MatchString(genesis.Name):
		return nil, fmt.Errorf("council name %q must match %s and have at most %d bytes", genesis.Name, councilNamePattern, maxCouncilNameLength)
	case genesis.Membership == nil || genesis.Membership.Sequence() != 0:
		return nil, errors.New("genesis needs a membership with sequence 0")
	case genesis.Time < 0:
		return nil, fmt.Errorf("genesis time %d is negative", genesis.Time)
	}
	return &Council{id: genesis.CouncilID(), genesis: genesis}, nil
}

// ID returns the council ID.
func (c *Council) ID() Hash { return c.id }

// Genesis returns the genesis. The caller must not modify it.
func (c *Council) Genesis() *Genesis { return &c.genesis }

// Transitions returns the membership changes in order; the one at index i
// installs sequence i+1. The caller must not modify them.
func (c *Council) Transitions() []Transition { return c.transitions }

// Membership returns the latest membership.
func (c *Council) Membership() *Membership { return c.getMembership(len(c.transitions)) }

func (c *Council) getMembership(sequence int) *Membership {
	if sequence == 0 {
		return c.genesis.Membership
	}
	return c.transitions[sequence-1].Next
}

// FindMembership returns the current or earlier membership with the given hash.
func (c *Council) FindMembership(hash Hash) (*Membership, bool) {
	for sequence := len(c.transitions); sequence >= 0; sequence-- {
		if membership := c.getMembership(sequence); membership.Hash() == hash {
			return membership, true
		}
	}
	return nil, false
}

// Follow verifies transitions, which are in order, and returns the council
// after them. It skips those that c already has, and returns c if none is new.
func (c *Council) Follow(transitions ...Transition) (*Council, error) {
	next := c
	for _, transition := range transitions {
		if _, known := next.FindMembership(transition.Next.Hash()); known {
			continue
		}
		if sequence, latest := transition.Next.Sequence(), next.Membership().Sequence(); sequence > latest+1 {
			return nil, fmt.Errorf("the council file ends at membership %d, and the transition to membership %d is %w", latest, sequence, ErrUnknownMembership)
		}
		if err := transition.Verify(c.id, next.Membership()); err != nil {
			return nil, err
		}
		if next == c {
			next = &Council{id: c.id, genesis: c.genesis, transitions: slices.Clone(c.transitions), isFromFile: c.isFromFile, sourcePath: c.sourcePath}
		}
		next.transitions = append(next.transitions, transition)
	}
	return next, nil
}
