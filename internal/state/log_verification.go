package state

import (
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A membership change can take away disks that hold the last intact copy of a segment. So after each change
// the members read their logs back and log that they did. Until enough have, the machines of the earlier
// memberships are retiring: they have no vote, but are sources of the log, and their disks must be kept.

// logVerification is immutable.
type logVerification struct {
	// verifiedSequence is that of the latest membership whose members have logged enough statements.
	verifiedSequence uint64
	// verifiers holds, by ascending ID, the members whose statement for the current membership is logged.
	verifiers []logVerifier
}

type logVerifier struct {
	id      certificate.MemberID
	isWhole bool
}

// logVerificationSection has the body verified_sequence: u64 ‖ list<member: u8 ‖ is_whole: bool>.
var logVerificationSection = snapshotSection{
	name: "log_verification",
	countRows: func(d *Directory) int {
		if d.members == nil { // in a switchRecord
			return 0
		}
		return len(d.members.verification.verifiers) + int(min(d.members.verification.verifiedSequence, 1))
	},
	write: func(d *Directory, builder *cryptobyte.Builder) {
		builder.AddUint64(d.members.verification.verifiedSequence)
		codec.AddList(builder, d.members.verification.verifiers, func(verifier *logVerifier, builder *cryptobyte.Builder) {
			builder.AddUint8(uint8(verifier.id))
			codec.AddBool(builder, verifier.isWhole)
		})
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		return input.ReadUint64(&d.members.verification.verifiedSequence) &&
			codec.ReadList(input, &d.members.verification.verifiers, certificate.MaxMemberCount, func(verifier *logVerifier, input *cryptobyte.String) bool {
				return codec.ReadByte(input, &verifier.id) && codec.ReadBool(input, &verifier.isWhole)
			})
	},
}

// GetVerifiedSequence returns the sequence number of the latest membership whose members have verified
// an honest copy of every segment. It is 0, that of the genesis, before certificate.Rules5.
func (d *Directory) GetVerifiedSequence() uint64 { return d.members.verification.verifiedSequence }

// ListLogVerifiers returns, sorted, the members whose verification for the current membership is in the log.
func (d *Directory) ListLogVerifiers() (ids []certificate.MemberID) {
	for _, verifier := range d.members.verification.verifiers {
		ids = append(ids, verifier.id)
	}
	return ids
}

// IsLogVerificationDue reports whether the member id has yet to get its verification logged.
// It stays due once the others have verified the membership, because they cannot evict the member's segments without it.
func (d *Directory) IsLogVerificationDue(id certificate.MemberID) bool {
	_, isMember := d.Membership().Find(id)
	return isMember && d.Rules() >= certificate.Rules5 && d.Membership().Sequence() > 0 && !slices.Contains(d.ListLogVerifiers(), id)
}

// MakeLogVerification returns the statement of the member id that it has verified its log for the current membership.
// It names the member's last rejoin, so that nobody can repeat a statement about a disk that has been lost since.
func (d *Directory) MakeLogVerification(id certificate.MemberID, isWhole bool) certificate.Statement {
	var rejoinedEpoch uint64
	if rejoin, hasRejoined := d.members.rejoins[id]; hasRejoined {
		rejoinedEpoch = rejoin.sealedEpoch + 1
	}
	return certificate.LogVerificationStatement(d.Membership(), rejoinedEpoch, isWhole)
}

func (d *Directory) checkLogVerification(statement *certificate.SignedStatement) error {
	if !d.IsLogVerificationDue(statement.Signer) || statement.Statement != d.MakeLogVerification(statement.Signer, statement.CoversWholeLog()) {
		return fmt.Errorf("%w: no verification of member %d is due for membership %s and epoch %d", ErrObsolete, statement.Signer, statement.Hash, statement.Epoch)
	}
	return nil
}

func (e *executor) applyLogVerification(statement *certificate.SignedStatement) {
	members := *e.members
	verification := &members.verification
	verification.verifiers = append(slices.Clone(verification.verifiers), logVerifier{statement.Signer, statement.CoversWholeLog()})
	slices.SortFunc(verification.verifiers, func(a, b logVerifier) int { return int(a.id) - int(b.id) })
	if verification.coversEverySegment(members.membership) {
		verification.verifiedSequence = members.membership.Sequence()
	}
	e.members = &members
}

// coversEverySegment reports whether a quorum has stated, of which f + 1 vouch for each segment. A member with
// a retention vouches only for the segments assigned to it. Each has just f + 1 holders, of which f may lie,
// so then no statement can be missing.
func (v *logVerification) coversEverySegment(membership *certificate.Membership) bool {
	wholeCount := 0
	for _, verifier := range v.verifiers {
		if verifier.isWhole {
			wholeCount++
		}
	}
	return len(v.verifiers) == len(membership.Members()) || len(v.verifiers) >= membership.QuorumSize() && wholeCount > membership.FaultLimit()
}

func (r *memberState) isVerified() bool {
	return r.verification.verifiedSequence == r.membership.Sequence()
}

// listVerifiersAfterRejoin drops the statement of the member id, which may have lost its disk, unless the membership is verified.
func (r *memberState) listVerifiersAfterRejoin(id certificate.MemberID) []logVerifier {
	return slices.DeleteFunc(slices.Clone(r.verification.verifiers), func(verifier logVerifier) bool { return verifier.id == id && !r.isVerified() })
}
