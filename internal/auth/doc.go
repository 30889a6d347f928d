// Package auth authenticates connections and reads, for members and clients alike.
//
// A TLS 1.3 connection identifies a server or a member by its Ed25519 public key,
// with no certificate authority. A client names the key that it expects in the
// server name extension, so a server in the middle of a key rotation can present
// whichever key of its keyring the client knows.
//
// For reads, a principal signs one grant, which lets a temporary session key read
// for at most an hour, so a smart card signs once however many members are asked.
// The session key signs a token for each member. A token is valid only at that
// member and only near its issue time, so a Byzantine member cannot replay it at another.
package auth
