package cli

import (
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/console"
	"github.com/bulwark-council/bulwark/internal/resolver"
)

type portalFlags struct {
	councilFlags
	address, origin, site       string
	certificatePath, tlsKeyPath string
	allowsPlainHTTP             bool
}

func newPortalCommand() *cobra.Command {
	var flags portalFlags
	command := &cobra.Command{
		Use:   "portal --listen ADDRESS --origin URL",
		Short: "Serve the console to people who sign with passkeys",
		Long: `Serve a web page on which people enroll a passkey, sign in, make requests and review them.
The portal has no key and stores nothing. It holds only the read sessions that people
grant by signing in, and every member verifies each passkey's signature.

A passkey works only at its origin, so do not change --origin. Run one portal for each
site, under a host name of its own: a policy limits the signatures from one host.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.servePortal(command) },
	}
	flags.addTo(command)
	command.Flags().StringVar(&flags.address, "listen", "", "the `address` and port to serve")
	command.Flags().StringVar(&flags.origin, "origin", "", "the `URL` at which browsers reach the portal, such as https://north.bulwark.example")
	command.Flags().StringVar(&flags.site, "site", "", "prefer the members of this `site`")
	command.Flags().StringVar(&flags.certificatePath, "tls-certificate", "", "serve HTTPS with the certificate chain in this PEM `file`")
	command.Flags().StringVar(&flags.tlsKeyPath, "tls-key", "", "the PEM `file` with its private key")
	command.Flags().BoolVar(&flags.allowsPlainHTTP, "allow-plain-http", false, "serve without TLS outside loopback, behind a load balancer that adds it")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	requireFlags(command, "listen", "origin")
	return command
}

func (f *portalFlags) validate() error {
	f.origin = strings.TrimSuffix(f.origin, "/")
	if err := certificate.ValidateOrigin(f.origin); err != nil {
		return newUsageError("--origin: %v", err)
	}
	if f.certificatePath != "" && !strings.HasPrefix(f.origin, "https:") {
		return newUsageError("--tls-certificate needs an --origin with https, not %s", f.origin)
	}
	if host, _, err := net.SplitHostPort(f.address); err == nil && f.certificatePath == "" && !f.allowsPlainHTTP && !resolver.IsLoopbackHost(host) {
		return newUsageError("--listen %s is not a loopback address, and whoever changes the page on the network can have a passkey sign anything; "+
			"add --tls-certificate and --tls-key, or --allow-plain-http if the network is encrypted in another way", f.address)
	}
	return nil
}

func (f *portalFlags) servePortal(command *cobra.Command) error {
	if err := f.validate(); err != nil {
		return err
	}
	if _, err := f.loadCouncilOnline(command.Context(), defaultTimeout); err != nil {
		return err
	}
	listener, err := openListener(command.Context(), f.address, f.certificatePath, f.tlsKeyPath)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }() // the server may have closed it
	logger := newQueuedLogger(command, newTextHandler)
	portal := console.NewPortal(f.origin, func() *client.Client { return f.newClient(client.Options{Site: f.site, Logger: logger}) }, logger)
	defer portal.Close()
	if err := printResult(command, map[string]string{"address": listener.Addr().String(), "url": f.origin + "/"}, func(output io.Writer) {
		fmt.Fprintf(output, "Listening on %s\nOpen %s/\n", listener.Addr(), f.origin)
	}); err != nil {
		return err
	}
	return serveProxy(command.Context(), listener, portal, logger)
}
