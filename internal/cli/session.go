package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	defaultTimeout = 10 * time.Second
	// hintTimeout bounds a call without which the command can go on.
	hintTimeout = 3 * time.Second
)

// sessionFlags are the flags of a command that calls the council as a principal.
type sessionFlags struct {
	councilFlags
	keyPath   string
	principal string
	site      string
	timeout   time.Duration
	// cachesMemberships has the command use a confirmationCache, and cachesConfirmation also take the confirmation from it.
	cachesMemberships  bool
	cachesConfirmation bool
	principalUse       principalUse
	// keyOutlastsSignal lets a key in ssh-agent sign after the first signal, as for the result of an action.
	keyOutlastsSignal bool
}

func (f *sessionFlags) getSite() string { return cmp.Or(f.site, os.Getenv("BULWARK_SITE")) }

func (f *sessionFlags) addTo(command *cobra.Command) {
	f.councilFlags.addTo(command)
	flags := command.Flags()
	flags.StringVar(&f.keyPath, "key", "", "OpenSSH private key `file`, or the public key of a key in ssh-agent (default $BULWARK_KEY)")
	flags.StringVar(&f.principal, "as", "", "the `principal` who owns --key (default $BULWARK_PRINCIPAL, or the name given to keygen, or the key's registered owner)")
	flags.StringVar(&f.site, "site", "", "prefer the members of this `site` (default $BULWARK_SITE)")
	flags.DurationVar(&f.timeout, "timeout", cmp.Or(f.timeout, defaultTimeout), "how long to wait for the council")
}

// session is a connection to the council as one principal.
type session struct {
	command  *cobra.Command
	flags    *sessionFlags
	client   *client.Client
	signer   client.Signer
	key      *keys.Signer
	timedKey *timedKey
	// isPrincipalUnverified is true if the signer's principal is the name of the key file.
	isPrincipalUnverified bool
	confirmationCache     confirmationCache
}

// openSession loads the trust root and the key. The caller must close the session.
func (f *sessionFlags) openSession(command *cobra.Command) (*session, error) {
	deferFirstCollection()
	precomputeTables()
	if f.timeout <= 0 {
		return nil, newUsageError("--timeout must be positive, not %v", f.timeout)
	}
	f.keyPath = cmp.Or(f.keyPath, os.Getenv("BULWARK_KEY"))
	if f.keyPath == "" {
		return nil, newUsageError("--key is required, unless BULWARK_KEY is set")
	}
	council, err := f.loadCouncilOnline(command.Context(), f.timeout)
	if err != nil {
		return nil, err
	}
	keyLifetime := command.Context()
	if f.keyOutlastsSignal {
		keyLifetime = context.WithoutCancel(keyLifetime)
	}
	key, err := keys.LoadContext(keyLifetime, f.keyPath, keys.Options{
		AgentSocket: os.Getenv("SSH_AUTH_SOCK"),
		Passphrase: func(path string) ([]byte, error) {
			return readPassphrase(command, "Passphrase for "+codec.EscapeText(path), "use ssh-agent")
		},
		NotifyWaiting: func() {
			fmt.Fprintln(command.ErrOrStderr(), "Waiting for ssh-agent to sign: confirm the use of the key.")
		},
	})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(command.Context(), key.InterruptSignatures)() // for findPrincipal
	options := client.Options{Site: f.getSite(), Logger: newCommandLogger(command)}
	if command.Name() == "proxy" { // other commands make few requests, and their user sees the wait
		options.SlowRequestLogger = options.Logger
	}
	if sites := council.Membership().ListSites(); options.Site != "" && !slices.Contains(sites, options.Site) {
		fmt.Fprintf(command.ErrOrStderr(), "warning: no member is at the site %.80q, so none is preferred; the sites are %q\n", options.Site, sites)
	}
	s := &session{command: command, flags: f, key: key, timedKey: &timedKey{RequestSigner: key}}
	if f.cachesMemberships {
		s.confirmationCache.omitsConfirmation = !f.cachesConfirmation
		s.client = s.confirmationCache.newClient(&f.councilFlags, options)
	} else {
		s.client = f.newClient(options)
	}
	principal, err := s.findPrincipal()
	if err != nil {
		s.close()
		return nil, err
	}
	s.signer = client.NewSigner(principal, s.timedKey)
	return s, nil
}

// wrapRun returns a RunE function that calls run with an open session.
func (f *sessionFlags) wrapRun(run func(s *session, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		s, err := f.openSession(command)
		if err != nil {
			return err
		}
		defer s.close()
		return run(s, arguments)
	}
}

func (s *session) close() {
	s.client.Close()
	s.confirmationCache.storeConfirmation(s.client)
	_ = s.key.Close() // every signature has been received
}

// newLogger returns a logger that writes to standard error, and queues all further output to that stream.
func (s *session) newLogger() *slog.Logger { return newQueuedLogger(s.command, newTextHandler) }

func newCommandLogger(command *cobra.Command) *slog.Logger {
	return slog.New(newTextHandler(commandErrorWriter{command}))
}

// newContext returns the context of one call, which ends after --timeout.
func (s *session) newContext() (context.Context, context.CancelFunc) {
	return s.newContextWithTimeout(s.flags.timeout)
}

// newListingContext returns the context of a read of several pages, in which --timeout applies to each page.
func (s *session) newListingContext() (context.Context, context.CancelFunc) {
	return wait.WithProgressTimeout(s.command.Context(), s.newContext)
}

// newContextWithTimeout returns a context that ends after timeout, not counting the time of signatures.
func (s *session) newContextWithTimeout(timeout time.Duration) (context.Context, context.CancelFunc) {
	return s.timedKey.newContext(s.command.Context(), timeout)
}

// updateCouncil returns the trust root with the latest membership.
func (s *session) updateCouncil() (*certificate.Council, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	council, err := s.client.UpdateCouncil(ctx)
	return council, s.explainError(err)
}
