package keys_test

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

// faultyAgent is an ssh-agent whose connections go to handler, unless that is nil.
type faultyAgent struct {
	keyring      agent.Agent
	socket, path string
	handler      atomic.Pointer[func(net.Conn)]
}

func startFaultyAgent(t *testing.T) *faultyAgent {
	t.Helper()
	directory, key := t.TempDir(), generateKeys(t)["ed25519"]
	a := &faultyAgent{keyring: agent.NewKeyring(), socket: filepath.Join(directory, "a"), path: filepath.Join(directory, "key")}
	require.NoError(t, keys.WriteKeyPair(a.path, key, "card", []byte("secret")))
	require.NoError(t, a.keyring.Add(agent.AddedKey{PrivateKey: key}))
	listener, err := net.Listen("unix", a.socket)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			handler := a.handler.Load()
			go func() {
				defer connection.Close()
				if handler != nil {
					(*handler)(connection)
				} else {
					_ = agent.ServeAgent(a.keyring, connection)
				}
			}()
		}
	}()
	return a
}

func discardInput(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) }

// otherMessageAgent signs another message than it is given.
type otherMessageAgent struct{ agent.Agent }

func (a otherMessageAgent) Sign(key ssh.PublicKey, _ []byte) (*ssh.Signature, error) {
	return a.Agent.Sign(key, []byte("other"))
}

func TestAgentFaultFailsOneSignature(t *testing.T) {
	t.Parallel()
	a := startFaultyAgent(t)
	var noticeCount atomic.Int32
	signer, err := keys.Load(a.path+".pub", keys.Options{AgentSocket: a.socket, ConfirmationTimeout: 2 * time.Second, NotifyWaiting: func() { noticeCount.Add(1) }})
	require.NoError(t, err)
	defer signer.Close()
	for name, handler := range map[string]func(net.Conn){
		"stalls": discardInput,
		"exits":  func(net.Conn) {},
		"replies with success": func(connection net.Conn) {
			_, _ = connection.Write([]byte{0, 0, 0, 1, 6})
			discardInput(connection)
		},
		"signs another message": func(connection net.Conn) { _ = agent.ServeAgent(otherMessageAgent{a.keyring}, connection) },
	} {
		a.handler.Store(&handler)
		if _, err := signer.Sign([]byte(name)); !errors.Is(err, keys.ErrAgent) {
			t.Errorf("agent %s: got %v, expected ErrAgent", name, err)
		}
		a.handler.Store(nil)
		if _, err := signer.Sign([]byte(name)); err != nil {
			t.Errorf("agent %s and recovers: %v", name, err)
		}
	}
	if noticeCount.Load() == 0 {
		t.Error("NotifyWaiting was not called for the stalled agent")
	}
}

func TestStalledAgentFailsLoad(t *testing.T) {
	t.Parallel()
	a := startFaultyAgent(t)
	a.handler.Store(new(discardInput))
	if _, err := keys.Load(a.path, keys.Options{AgentSocket: a.socket}); !errors.Is(err, keys.ErrPassphraseRequired) || !strings.Contains(err.Error(), "no answer") {
		t.Errorf("got %v, expected ErrPassphraseRequired with the agent's timeout", err)
	}
}

func TestCancellationInterruptsAgent(t *testing.T) {
	a := startFaultyAgent(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	signer, err := keys.LoadContext(ctx, a.path+".pub", keys.Options{AgentSocket: a.socket})
	require.NoError(t, err)
	a.handler.Store(new(func(connection net.Conn) {
		cancel()
		discardInput(connection)
	}))
	if _, err := signer.Sign(nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, expected context.Canceled", err)
	}
}

func TestPublicKeyOptionsAreRefused(t *testing.T) {
	text, err := keys.FormatPublicKey(generateKeys(t)["ed25519"].Public())
	require.NoError(t, err)
	for _, option := range []string{`expiry-time="20200101"`, `from="192.0.2.1"`, "cert-authority", "restrict,pty"} {
		name, _, _ := strings.Cut(option, "=")
		if _, _, err := keys.ParsePublicKey([]byte(option + " " + text)); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("option %s: got %v, expected an error that names it", option, err)
		}
	}
}

func TestInterruptionEndsOnlyTheSignatureInProgress(t *testing.T) {
	a := startFaultyAgent(t)
	signer := require.Value(keys.Load(a.path+".pub", keys.Options{AgentSocket: a.socket}))
	a.handler.Store(new(func(connection net.Conn) {
		signer.InterruptSignatures()
		discardInput(connection)
	}))
	if _, err := signer.Sign(nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, expected context.Canceled", err)
	}
	a.handler.Store(nil)
	require.Value(signer.Sign(nil))
}
