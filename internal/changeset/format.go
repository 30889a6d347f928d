package changeset

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/safetext"
)

// Print shows every field of every change. A new membership is shown as
// its difference from current, if it follows it. current may be nil.
func Print(output io.Writer, changes certificate.ChangeSet, current *certificate.Membership) {
	fmt.Fprintf(output, "Changes (%d):\n", len(changes))
	for _, change := range changes {
		fmt.Fprintf(output, "  %s\n", FormatChange(&change))
		switch change.Kind {
		case certificate.ChangeSetPolicy:
			for line := range strings.Lines(change.Policy) {
				fmt.Fprintf(output, "    | %s\n", safetext.EscapeLines(line))
			}
		case certificate.ChangeSetMembership:
			printMembershipChange(output, current, change.Membership)
		}
	}
}

// Summarize describes a governance request on one line, without fetching its parts.
func Summarize(proposal *certificate.Request) string {
	if len(proposal.Parts) > 0 {
		return fmt.Sprintf("changes in %d uploaded parts", len(proposal.Parts))
	}
	changes, err := certificate.ParseChangeSet(proposal.Payload)
	switch {
	case err != nil || len(changes) == 0:
		return "malformed change set"
	case len(changes) == 1:
		return FormatChange(&changes[0])
	}
	return fmt.Sprintf("%d changes, starting with %s", len(changes), FormatChange(&changes[0]))
}

// FormatChange shows change on one line, without a policy's text or a membership's members.
func FormatChange(change *certificate.Change) string {
	return safetext.Escape(change.Kind.String() + " " + formatFields(change))
}

func formatFields(change *certificate.Change) string {
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		return fmt.Sprintf("with SHA-256 %x", sha256.Sum256([]byte(change.Policy)))
	case certificate.ChangeSetThreshold:
		return fmt.Sprintf("to %d administrators", change.Value)
	case certificate.ChangeSetSnapshotPeriod:
		return fmt.Sprintf("to %v", time.Duration(change.Value)*time.Millisecond)
	case certificate.ChangeSetMembership:
		membership := change.Membership
		return fmt.Sprintf("%d, of %d members with a quorum of %d", membership.Sequence(), len(membership.Members()), membership.QuorumSize())
	}
	text := strconv.Quote(change.Name)
	if change.Kind == certificate.ChangePutPrincipal {
		text += fmt.Sprintf(" roles %q", change.Roles)
	}
	if change.Kind == certificate.ChangePutPrincipal || change.Kind == certificate.ChangePutResource {
		text += " attributes " + change.Attributes.String()
	}
	for _, key := range change.Keys {
		text += " key " + key.Fingerprint()
	}
	return text
}

func printMembershipChange(output io.Writer, current, next *certificate.Membership) {
	if current == nil || next.Sequence() != current.Sequence()+1 {
		for _, member := range next.Members() {
			fmt.Fprintf(output, "    + %s\n", FormatMember(member))
		}
		return
	}
	for _, member := range current.Members() {
		if kept, ok := next.Find(member.ID); !ok || *kept != member {
			fmt.Fprintf(output, "    - %s\n", FormatMember(member))
		}
	}
	for _, member := range next.Members() {
		if kept, ok := current.Find(member.ID); !ok || *kept != member {
			fmt.Fprintf(output, "    + %s\n", FormatMember(member))
		}
	}
}

// FormatMember shows every field of member on one line.
func FormatMember(member certificate.Member) string {
	return fmt.Sprintf("member %d site %s peer %s api %s signing key %s transport key %s",
		member.ID, member.Site, member.PeerAddress, member.APIAddress, member.SigningKey, member.TransportKey)
}
