package auth_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/internal/auth"
)

func generateKey(seed byte) (ed25519.PrivateKey, [32]byte) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return key, [32]byte(key[ed25519.SeedSize:])
}

// runHandshake returns the key that the server presented.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) ([32]byte, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	conn, err := tls.DialWithDialer(new(net.Dialer), "tcp", listener.Addr().String(), clientConfig)
	if err != nil {
		return [32]byte{}, err
	}
	defer conn.Close()
	return auth.GetPeerKey(conn.ConnectionState())
}

func TestServerPresentsTheKeyThatTheClientPins(t *testing.T) {
	oldKey, oldPublic := generateKey(1)
	newKey, newPublic := generateKey(2)
	_, unknownPublic := generateKey(3)
	keyring, err := auth.NewKeyring([]ed25519.PrivateKey{oldKey, newKey})
	if err != nil {
		t.Fatal(err)
	}
	server := keyring.NewServerConfig(func() [32]byte { return newPublic })
	for _, expected := range [][32]byte{oldPublic, newPublic} {
		if actual, err := runHandshake(t, server, auth.NewClientConfig(expected)); err != nil || actual != expected {
			t.Errorf("got key %x and error %v, expected key %x", actual, err, expected)
		}
	}
	if actual, err := runHandshake(t, server, &tls.Config{InsecureSkipVerify: true}); err != nil || actual != newPublic {
		t.Errorf("without a server name: got key %x and error %v, expected the default key", actual, err)
	}
	if _, err := runHandshake(t, server, auth.NewClientConfig(unknownPublic)); !errors.Is(err, auth.ErrKeyMismatch) {
		t.Errorf("unknown pin: got %v, expected ErrKeyMismatch", err)
	}
	if _, err := runHandshake(t, server, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}); err == nil {
		t.Error("TLS 1.2 was accepted")
	}

	if err := keyring.SetKeys([]ed25519.PrivateKey{newKey, {1, 2, 3}}); err == nil {
		t.Error("a truncated key was accepted")
	}
	if _, ok := keyring.FindCertificate(oldPublic); !ok {
		t.Error("a failed SetKeys changed the keyring")
	}
	if err := keyring.SetKeys([]ed25519.PrivateKey{newKey}); err != nil {
		t.Fatal(err)
	}
	if _, err := runHandshake(t, server, auth.NewClientConfig(oldPublic)); !errors.Is(err, auth.ErrKeyMismatch) {
		t.Errorf("removed key: got %v, expected ErrKeyMismatch", err)
	}
}
