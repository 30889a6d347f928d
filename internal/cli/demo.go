package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
)

const (
	demoAction   = "floodgate.open"
	demoResource = "floodgate/north/0001"
	// demoTimeout allows for 31 members on two busy cores.
	demoTimeout = 3 * time.Minute
)

func newDemoCommand() *cobra.Command {
	var memberCount int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show an approval, a denial, a verification and a leader failover",
		Long: `Start a council of member processes in a temporary directory, show an approval, a
denial, a verification and a leader failover, then stop the members and delete
the directory.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			directory, err := os.MkdirTemp("", "bulwark-demo-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
			ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
			defer cancel()
			return runDemo(ctx, command.OutOrStdout(), provision.Options{Directory: directory, MemberCount: memberCount})
		},
	}
	addMemberCountFlag(command.Flags(), &memberCount)
	return command
}

type demo struct {
	output    io.Writer
	directory string
	processes *localcouncil.Council
	client    *client.Client
	signer    client.Signer
}

func runDemo(ctx context.Context, output io.Writer, options provision.Options) error {
	if err := options.Validate(); err != nil {
		return &exitError{exitUsage, err}
	}
	council, err := provision.Init(options)
	if err != nil {
		return err
	}
	ids, err := provision.ListMembers(options.Directory)
	if err != nil {
		return err
	}
	membership := council.Membership()
	fmt.Fprintf(output, "Starting %d member processes. A decision needs %d signatures, and %d members may be down or Byzantine.\n",
		len(ids), membership.QuorumSize(), membership.FaultLimit())
	d := &demo{output: output, directory: options.Directory}
	d.processes, err = startMembers(ctx, d.directory, ids, nil)
	if err != nil {
		return err
	}
	defer d.processes.Close()
	d.client, d.signer, err = provision.Connect(d.directory, provision.GetEngineerName(0))
	if err != nil {
		return err
	}
	defer d.client.Close()
	if err := d.runSteps(ctx); err != nil {
		return err
	}
	d.processes.Close()
	fmt.Fprintln(output, "\nAll members have stopped. To keep a council running: bulwark dev --dir council")
	return nil
}

func (d *demo) runSteps(ctx context.Context) error {
	fmt.Fprintln(d.output, "\n1. An engineer asks to open a floodgate by 20%.")
	approval, err := d.requestOpening(ctx, 20, certificate.OutcomeApproved)
	if err != nil {
		return err
	}
	fmt.Fprintln(d.output, "\n2. The engineer asks for 120%. The denial is logged and certified too.")
	if _, err := d.requestOpening(ctx, 120, certificate.OutcomeDenied); err != nil {
		return err
	}
	fmt.Fprintln(d.output, "\n3. The gate's controller verifies the first certificate offline, with only council.json.")
	if err := d.verifyApproval(approval.Certificate); err != nil {
		return err
	}
	leader, err := d.processes.FindLeader(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "\n4. The leader, member %d at site %s, is killed with SIGKILL, and the engineer asks for 30%%.\n", leader.ID, leader.Site)
	d.processes.Kill(leader.ID)
	if _, err := d.requestOpening(ctx, 30, certificate.OutcomeApproved); err != nil {
		return err
	}
	if leader, err = d.processes.FindLeader(ctx); err != nil {
		return err
	}
	fmt.Fprintf(d.output, "The new leader is member %d at site %s.\n", leader.ID, leader.Site)
	return nil
}

func (d *demo) requestOpening(ctx context.Context, percent int, expected certificate.Outcome) (*client.Result, error) {
	parameters, err := certificate.NewContext(map[string]any{"percent": percent})
	if err != nil {
		return nil, err
	}
	start := time.Now()
	result, err := d.client.Submit(ctx, d.signer, certificate.Request{Kind: certificate.RequestAction, Action: demoAction, Resource: demoResource, Context: parameters})
	if err != nil {
		return nil, err
	}
	report := newDecisionReport(result.Entry, result.Certificate)
	report.Notes = []string{fmt.Sprintf("The verified certificate took %v.", time.Since(start).Round(time.Millisecond))}
	report.print(d.output)
	if report.Outcome != expected {
		return nil, fmt.Errorf("outcome for percent=%d is %s, expected %s", percent, report.Outcome, expected)
	}
	return result, nil
}

// verifyApproval verifies approval from files, and then a copy with one bit changed.
func (d *demo) verifyApproval(approval *certificate.Certificate) error {
	council, err := certificate.LoadCouncil(provision.GetCouncilPath(d.directory))
	if err != nil {
		return err
	}
	path := filepath.Join(d.directory, "approval.cert")
	if err := writeOutputFile(path, approval.Encode()); err != nil {
		return err
	}
	stored, err := readCertificate(path)
	if err != nil {
		return err
	}
	report, err := verifyDecision(council, stored, path, demoAction, demoResource, nil)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "VALID: %d bytes prove that %d members approved entry %d. %s\n", len(approval.Encode()), report.SignerCount, report.Index, report.Notes[0])

	altered := *approval
	altered.Entry = slices.Clone(approval.Entry)
	altered.Entry[len(altered.Entry)/2] ^= 1
	if err = certificate.NewVerifier(council).Verify(&altered); err == nil {
		return errors.New("a certificate with an altered entry was accepted")
	}
	fmt.Fprintf(d.output, "With one bit changed it is rejected: %v.\n", err)
	return nil
}
