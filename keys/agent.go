package keys

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

const (
	// agentListTimeout bounds the listing of keys, which needs no confirmation.
	agentListTimeout = 3 * time.Second
	// defaultConfirmationTimeout leaves a request most of the 5 minutes for which its ID is valid.
	defaultConfirmationTimeout = time.Minute
	// agentNoticeDelay is longer than any signature that needs no confirmation.
	agentNoticeDelay = time.Second
	// maxAgentCallCount keeps the connections of one signer below the 128 that the agent's listen queue holds.
	maxAgentCallCount = 32
	// agentDialInterval follows a connection that has found that queue full, as other processes can make it.
	agentDialInterval = 10 * time.Millisecond
)

// ErrAgent matches every failure to get a signature from ssh-agent.
var ErrAgent = errors.New("ssh-agent did not sign")

// agentSigner is the ssh.Signer of a key in ssh-agent. Each call has its own
// connection, so a call that times out or a restart of the agent breaks no later call.
type agentSigner struct {
	// lifetime ends every call.
	lifetime  context.Context
	options   Options
	publicKey ssh.PublicKey
	// slots has an element for each call in progress.
	slots chan struct{}

	mutex sync.Mutex
	// calls is the context of the calls that have started since the last interruption, and cancelCalls ends it.
	calls       context.Context
	cancelCalls context.CancelFunc
}

// interruptCalls ends the calls that have started, and no later one.
func (s *agentSigner) interruptCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelCalls()
	s.calls, s.cancelCalls = context.WithCancel(s.lifetime)
}

func (s *agentSigner) getCallContext() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.calls
}

// loadFromAgent returns a Signer that asks ssh-agent to sign with publicKey. An
// empty comment is replaced by the agent's.
func loadFromAgent(ctx context.Context, options Options, publicKey ssh.PublicKey, comment string) (*Signer, error) {
	if options.AgentSocket == "" {
		return nil, errors.New("a public key can sign only through ssh-agent, and SSH_AUTH_SOCK is not set")
	}
	listedKeys, err := callAgent(ctx, options.AgentSocket, agentListTimeout, agent.Agent.List)
	if err != nil {
		return nil, fmt.Errorf("list ssh-agent keys: %w", err)
	}
	for _, listed := range listedKeys {
		if !areKeysEqual(listed, publicKey) {
			continue
		}
		remote := &agentSigner{options: options, publicKey: publicKey, slots: make(chan struct{}, maxAgentCallCount)}
		signer, err := newSigner(remote, cmp.Or(comment, listed.Comment))
		if err == nil {
			remote.lifetime, signer.cancel = context.WithCancel(ctx)
			remote.calls, remote.cancelCalls = context.WithCancel(remote.lifetime)
		}
		return signer, err
	}
	return nil, fmt.Errorf("ssh-agent does not hold key %s; add it with ssh-add", ssh.FingerprintSHA256(publicKey))
}

func (s *agentSigner) PublicKey() ssh.PublicKey { return s.publicKey }

func (s *agentSigner) Sign(_ io.Reader, message []byte) (*ssh.Signature, error) {
	if s.options.NotifyWaiting != nil {
		defer time.AfterFunc(agentNoticeDelay, s.options.NotifyWaiting).Stop()
	}
	ctx, timeout := s.getCallContext(), cmp.Or(s.options.ConfirmationTimeout, defaultConfirmationTimeout)
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-time.After(timeout):
		return nil, fmt.Errorf("%w: %d other signatures were in progress for %s", ErrAgent, maxAgentCallCount, timeout)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrAgent, ctx.Err())
	}
	signature, err := callAgent(ctx, s.options.AgentSocket, timeout, func(client agent.Agent) (*ssh.Signature, error) {
		return client.Sign(s.publicKey, message)
	})
	switch {
	case err == nil:
		if err = s.publicKey.Verify(message, signature); err == nil {
			return signature, nil
		}
	case ctx.Err() == nil:
		// The agent protocol's failure message carries no reason.
		err = fmt.Errorf("%w; check that ssh-agent runs and is unlocked, that a confirmation or PIN was given, and that the key was not added with ssh-add -h", err)
	}
	return nil, fmt.Errorf("%w: %w", ErrAgent, err)
}

// callAgent runs call on a new connection to socket, which it closes after timeout or when ctx ends.
func callAgent[T any](ctx context.Context, socket string, timeout time.Duration, call func(agent.Agent) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer from %s within %s", socket, timeout))
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	for errors.Is(err, syscall.EAGAIN) && ctx.Err() == nil {
		time.Sleep(agentDialInterval)
		connection, err = new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	if err != nil {
		return result, fmt.Errorf("connect to ssh-agent: %w", err)
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	// Package agent panics on a well-formed reply of the wrong type.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("unexpected reply from %s: %v", socket, cause)
		}
	}()
	if result, err = call(agent.NewClient(connection)); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

func areKeysEqual(first, second ssh.PublicKey) bool {
	return bytes.Equal(first.Marshal(), second.Marshal())
}
