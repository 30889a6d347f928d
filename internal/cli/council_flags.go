package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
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
func (f *councilFlags) loadCouncil() (_ *certificate.Council, err error) {
	if f.maxPinAge <= 0 {
		return nil, newUsageError("--max-pin-age must be positive, not %v", f.maxPinAge)
	}
	f.pinned, err = f.readCouncilFile()
	if err != nil {
		return nil, err
	}
	_, isKnown := f.pinned.FindMembership(f.membershipHash)
	if f.hasMembershipHash() && (isKnown || !f.mayFollowToMembership) {
		f.pin = pinfile.Pin{Council: f.pinned, ConfirmedAt: time.Now()}
		return f.pinned, f.checkMembershipHash(f.pinned)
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
