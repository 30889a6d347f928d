package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
)

func newSignCommand() *cobra.Command {
	return newParentCommand("sign", "Sign a request or a read token for another HTTP client, such as curl", newSignRequestCommand(), newSignTokenCommand())
}

func newSignRequestCommand() *cobra.Command {
	flags := sessionFlags{principalUse: principalRequired}
	var labels labelFlags
	var action actionFlags
	command := &cobra.Command{
		Use:   "request --action ACTION (--resource RESOURCE | --resources-file FILE)",
		Short: "Print the JSON body of a Submit call, without submitting it",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			request, err := action.buildRequest(s.command, labels)
			if err != nil {
				return err
			}
			if request.ID == (certificate.RequestID{}) {
				s.checkClock()
			}
			signed, err := s.client.Sign(s.signer, request)
			if err != nil {
				return err
			}
			return printJSON(s.command, map[string][]byte{"request": signed.Encode()})
		}),
	}
	flags.addTo(command)
	labels.addIDFlag(command)
	labels.addReasonFlag(command)
	action.addTo(command)
	return command
}

func newSignTokenCommand() *cobra.Command {
	var flags sessionFlags
	var memberID uint8
	command := &cobra.Command{
		Use:   "token --member ID",
		Short: "Print an Authorization header value that reads at one member for two minutes",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			s.checkClock()
			token, err := s.client.IssueReadToken(s.signer, certificate.MemberID(memberID))
			if err != nil {
				return err
			}
			return printResult(s.command, map[string]string{"authorization": token}, func(output io.Writer) { fmt.Fprintln(output, token) })
		}),
	}
	flags.addTo(command)
	command.Flags().Uint8Var(&memberID, "member", 0, "`ID` of the member that will get the token")
	requireFlags(command, "member")
	return command
}

// checkClock corrects the time of a signature that no retry can follow. Signing also works without a network.
func (s *session) checkClock() {
	if s.correctClock("signing with") {
		s.renewPin()
	}
}
