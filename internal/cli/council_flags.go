package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

// councilFlags are the flags of a command that needs the trust root.
type councilFlags struct {
	councilPath string
	maxPinAge   time.Duration
	// membershipHash, unless zero, names the membership that the user knows to be the latest.
	membershipHash certificate.Hash
	// mayFollowToMembership is set by a command that itself checks a membershipHash which the council file lacks.
	mayFollowToMembership bool

	// pinned is the council file, and pin is that with its age. loadCouncil sets both.
	pinned *certificate.Council
	pin    pinfile.Pin
}

// hashValue is a flag that holds a hash.
type hashValue certificate.Hash

func (v *hashValue) Set(text string) error { return (*certificate.Hash)(v).UnmarshalText([]byte(text)) }

func (v *hashValue) Type() string { return "hash" }

func (v *hashValue) String() string {
	if *v == (hashValue{}) {
		return ""
	}
	return certificate.Hash(*v).String()
}

func (f *councilFlags) addTo(command *cobra.Command) {
	f.addPathFlag(command)
	command.Flags().DurationVar(&f.maxPinAge, "max-pin-age", pinfile.DefaultMaxAge, "refuse a council.json that the members have not confirmed for this long")
	command.Flags().Var((*hashValue)(&f.membershipHash), "membership", "the `hash` of the latest membership, from the administrators; for a stale council.json, or an audit of a halted council")
}

func (f *councilFlags) addPathFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.councilPath, "council", "", "council.json `file`, the trust root (default $BULWARK_COUNCIL)")
	addJSONFlag(command)
}

func (f *councilFlags) hasMembershipHash() bool { return f.membershipHash != certificate.Hash{} }

// readCouncilFile returns the council file at any age.
func (f *councilFlags) readCouncilFile() (*certificate.Council, error) {
	f.councilPath = cmp.Or(f.councilPath, os.Getenv("BULWARK_COUNCIL"))
	if f.councilPath == "" {
		return nil, newUsageError("--council is required, unless BULWARK_COUNCIL is set")
	}
	return certificate.LoadCouncil(f.councilPath)
}

// loadCouncil returns the trust root, unless it is older than --max-pin-age and --membership does not name its membership.
func (f *councilFlags) loadCouncil() (*certificate.Council, error) {
	return f.loadCouncilWithTransitions(nil)
}

// loadCouncilWithTransitions is loadCouncil, and uses transitions if the council file ends before --membership.
func (f *councilFlags) loadCouncilWithTransitions(transitions []certificate.Transition) (*certificate.Council, error) {
	return f.loadNamedCouncil(func() *certificate.Council { return trustroot.FollowToHash(f.pinned, f.membershipHash, transitions) })
}

// loadCouncilOnline is loadCouncil, and asks the members for up to timeout if the council file ends before --membership.
func (f *councilFlags) loadCouncilOnline(ctx context.Context, timeout time.Duration) (*certificate.Council, error) {
	return f.loadNamedCouncil(func() *certificate.Council { return f.fetchNamedCouncil(ctx, f.pinned, timeout) })
}

// fetchNamedCouncil returns pinned with the changes up to --membership, or nil if no member has them.
func (f *councilFlags) fetchNamedCouncil(ctx context.Context, pinned *certificate.Council, timeout time.Duration) *certificate.Council {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return trustroot.FetchToHash(ctx, pinned, f.membershipHash, dialMember)
}

func dialMember(ctx context.Context, member certificate.Member) (net.Conn, error) {
	return resolver.DialTCP(ctx, member.APIAddress)
}

// loadNamedCouncil is loadCouncil. findNamed returns f.pinned with the changes up to a --membership that it lacks, or nil.
func (f *councilFlags) loadNamedCouncil(findNamed func() *certificate.Council) (_ *certificate.Council, err error) {
	if f.maxPinAge <= 0 {
		return nil, newUsageError("--max-pin-age must be positive, not %v", f.maxPinAge)
	}
	f.pinned, err = f.readCouncilFile()
	if err != nil {
		return nil, err
	}
	if f.hasMembershipHash() {
		named := f.pinned
		if _, isKnown := named.FindMembership(f.membershipHash); !isKnown {
			named = findNamed()
		}
		if named != nil || !f.mayFollowToMembership {
			f.pin = pinfile.Pin{Council: cmp.Or(named, f.pinned), ConfirmedAt: time.Now()}
			return f.pin.Council, f.checkMembershipHash(f.pin.Council)
		}
	}
	f.pin = pinfile.LoadClientPin(f.pinned, f.maxPinAge)
	if err := f.pin.CheckAge(f.maxPinAge); err != nil {
		return nil, fmt.Errorf("%s: %w; an offline command takes --membership too", f.councilPath, err)
	}
	return f.pin.Council, nil
}

// loadCouncilToFollow is loadCouncil for a caller that follows the membership changes, and then calls checkMembershipHash.
// A file of any age is enough for that, since no retired key can forge the named membership.
func (f *councilFlags) loadCouncilToFollow() (*certificate.Council, error) {
	if f.hasMembershipHash() {
		return f.readCouncilFile()
	}
	return f.loadCouncil()
}

// checkMembershipHash fails if --membership names another membership than the latest of council.
func (f *councilFlags) checkMembershipHash(council *certificate.Council) error {
	latest := council.Membership()
	if !f.hasMembershipHash() || latest.Hash() == f.membershipHash {
		return nil
	}
	if named, found := council.FindMembership(f.membershipHash); found {
		return fmt.Errorf("--membership names membership %d, which is retired: the latest known one is %d", named.Sequence(), latest.Sequence())
	}
	return fmt.Errorf("--membership %s names none of the known memberships, which end at number %d; check the hash, or get a current council.json",
		f.membershipHash, latest.Sequence())
}

// newClient returns a client of the council that loadCouncil has returned.
func (f *councilFlags) newClient(options client.Options) *client.Client {
	options.MaxPinAge = f.maxPinAge
	councilClient := client.New(f.pinned, options)
	_ = councilClient.FollowUntil(f.pin.Council, f.pin.ConfirmedAt.Add(f.maxPinAge)) // the pin extends pinned
	return councilClient
}
