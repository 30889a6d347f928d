package cli

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/notify"
	"github.com/bulwark-council/bulwark/internal/resolver"
)

const webhookSecretSize = 32

func newNotifyCommand() *cobra.Command {
	var flags sessionFlags
	var address, cursorPath, secretPath string
	var portals []string
	var allowsPlainHTTP bool
	command := &cobra.Command{
		Use:   "notify --webhook URL --cursor FILE",
		Short: "Post reviews, decisions, break-glass uses, suspensions and convictions to a webhook",
		Long: `Until interrupted, post each review that starts waiting, each decision on one, each
break-glass use, each suspension and each conviction that the key may read, as a signed
Standard Webhook with a text field for chat tools. An auditor's key reads all of them.
If it cannot continue, as when its key is suspended, it posts that and exits 1.

Events are delivered in log order and at least once, also across outages. A request that
the key can review only later, as after a new role, is posted within a minute of that.
The cursor file records the progress; a new one starts at the oldest review that still waits.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			if address = cmp.Or(address, os.Getenv("BULWARK_WEBHOOK")); address == "" {
				return newUsageError("--webhook is required, unless BULWARK_WEBHOOK is set")
			}
			if err := notify.ValidateURL(address); err != nil {
				return newUsageError("%v", err)
			}
			if receiver, err := url.Parse(address); err == nil && receiver.Scheme == "http" && !allowsPlainHTTP && !resolver.IsLoopbackHost(receiver.Hostname()) {
				return newUsageError("the webhook is not on loopback, and http would send its URL and the events in plain text; " +
					"use https, or --allow-plain-http if the network is encrypted in another way")
			}
			for i := range portals {
				portals[i] = strings.TrimSuffix(portals[i], "/")
				if err := certificate.ValidateOrigin(portals[i]); err != nil {
					return newUsageError("--portal: %v", err)
				}
			}
			if err := checkFilePath("--cursor", cursorPath); err != nil {
				return err
			}
			if secretPath == "" {
				secretPath = cursorPath + ".secret"
				if err := createWebhookSecret(secretPath, cursorPath); err != nil {
					return err
				}
			}
			webhook, err := parseTextFile(secretPath, func(text string) (*notify.Webhook, error) { return notify.NewWebhook(address, text) })
			if err != nil {
				return err
			}
			defer cacheMemberships(s.command, s.client, cursorPath)()
			notifier := notify.Notifier{Client: s.client, Signer: s.signer, Webhook: webhook, CursorPath: cursorPath, Portals: portals, Timeout: flags.timeout, Logger: s.newLogger()}
			err = notifier.Run(s.command.Context(), func(index uint64) error {
				return printResult(s.command, map[string]any{"next_index": index, "secret_file": secretPath}, func(output io.Writer) {
					fmt.Fprintf(output, "Posting events from index %d, signed with the secret in %s\n", index, secretPath)
				})
			})
			if s.command.Context().Err() != nil {
				return nil
			}
			return s.explainError(err)
		}),
	}
	flags.addTo(command)
	command.Flags().StringVar(&address, "webhook", "", "the `URL` of the receiver (default $BULWARK_WEBHOOK, which other users cannot see)")
	command.Flags().StringVar(&cursorPath, "cursor", "", "the `file` that records the progress")
	command.Flags().StringVar(&secretPath, "secret-file", "", "the `file` with the whsec_ signing secret of 24 to 64 bytes (default: the cursor's path and .secret, created with a new cursor)")
	command.Flags().BoolVar(&allowsPlainHTTP, "allow-plain-http", false, "post to an http URL outside loopback, where the network can read the events")
	command.Flags().StringSliceVar(&portals, "portal", nil, "link each request to the portal with this `origin` (repeatable)")
	requireFlags(command, "cursor")
	return command
}

// createWebhookSecret does nothing if path exists. It fails if cursorPath exists, since the receiver then has another secret.
func createWebhookSecret(path, cursorPath string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(cursorPath); err == nil {
		return fmt.Errorf("%s is missing although the cursor exists; restore it, give --secret-file, or write the output of `openssl rand -base64 32` there and give that to the receiver", path)
	}
	secret := make([]byte, webhookSecretSize)
	rand.Read(secret)
	return disk.WriteFileAtomically(disk.OS{FileMode: 0o600}, path, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)+"\n"))
}
