package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// Free disk space below which the check warns and fails. At 200 bytes an entry
// and 2,000 entries a second, these last about 7 hours and 45 minutes.
const (
	lowDiskBytes      = 10 << 30
	criticalDiskBytes = 1 << 30
)

// CheckMember diagnoses the member directory at path, which may be in use, and
// this machine's route to the member's peers.
func CheckMember(ctx context.Context, path string, membership *certificate.Membership, dialTimeout time.Duration) []Finding {
	directory, err := memberdir.Load(path)
	if err != nil {
		return []Finding{{"directory", LevelFailure, err.Error()}}
	}
	return slices.Concat(checkKeys(directory, membership), checkDiskSpace(directory), checkPeerPorts(ctx, directory.Config.ID, membership, dialTimeout))
}

func checkKeys(directory *memberdir.Directory, membership *certificate.Membership) []Finding {
	keys := check{name: "keys"}
	id := directory.Config.ID
	current, found := memberdir.FindGeneration(directory.KeyGenerations, membership, id)
	if !found {
		keys.add(LevelFailure, "membership %d does not have member %d with the keys in %s", membership.Sequence(), id, directory.Path)
	}
	keysPath := filepath.Join(directory.Path, memberdir.KeysDirectory)
	files, err := os.ReadDir(keysPath)
	if err != nil {
		keys.add(LevelFailure, "%v", err)
	}
	ownerID, _ := disk.FindOwner(keysPath)
	for _, file := range files {
		checkKeyFile(&keys, filepath.Join(keysPath, file.Name()), ownerID)
	}
	return keys.finish("member %d has the keys that membership %d names, as generation %d", id, membership.Sequence(), current.Number)
}

// checkKeyFile follows a symbolic link, as the member does. ownerID is the owner of the file's directory.
func checkKeyFile(keys *check, path string, ownerID int) {
	info, err := os.Stat(path)
	if err != nil {
		keys.add(LevelFailure, "%v", err)
		return
	}
	if info.IsDir() { // a Kubernetes Secret volume keeps the targets of its links in one
		return
	}
	if userID, isKnown := disk.FindOwner(path); isKnown && ownerID != 0 && userID != ownerID {
		keys.add(LevelFailure, "%s belongs to user %d, so the member cannot read it; run chown %d on it", path, userID, ownerID)
	}
	// Windows has no permission bits.
	if info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		keys.add(LevelFailure, "%s has mode %#o; run chmod 600 on it", path, info.Mode().Perm())
	}
}

func checkDiskSpace(directory *memberdir.Directory) []Finding {
	path := directory.DataPath
	if _, err := os.Stat(path); err != nil {
		path = directory.Path
	}
	space := check{name: "disk"}
	freeBytes, err := disk.GetFreeBytes(path)
	level := LevelOK
	switch {
	case err != nil:
		space.add(LevelWarning, "cannot measure the free space of %s: %v", path, err)
		return space.findings
	case freeBytes < criticalDiskBytes:
		level = LevelFailure
	case freeBytes < lowDiskBytes:
		level = LevelWarning
	}
	space.add(level, "%s has %.1f GiB free", path, float64(freeBytes)/(1<<30))
	return space.findings
}

func checkPeerPorts(ctx context.Context, self certificate.MemberID, membership *certificate.Membership, timeout time.Duration) []Finding {
	peers := slices.DeleteFunc(slices.Clone(membership.Members()), func(member certificate.Member) bool { return member.ID == self })
	errs := make([]error, len(peers))
	var dials sync.WaitGroup
	for i, peer := range peers {
		dials.Go(func() { errs[i] = probePeer(ctx, peer.PeerAddress, timeout) })
	}
	dials.Wait()
	ports := check{name: "peers"}
	for i, err := range errs {
		if err != nil {
			ports.add(LevelWarning, "cannot connect to member %d: %v", peers[i].ID, err)
		}
	}
	if openCount := len(peers) - len(ports.findings); openCount+1 < membership.QuorumSize() {
		ports.add(LevelFailure, "%d peers accept connections from this machine, and a quorum needs %d", openCount, membership.QuorumSize()-1)
	}
	return ports.finish("all %d peers accept connections from this machine", len(peers))
}

// probePeer starts a TLS handshake, because a proxy or a broken link can complete that of TCP, and then pass no data.
// Any answer will do: a peer refuses the handshake of a program that is no member.
func probePeer(ctx context.Context, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	err = tls.Client(connection, &tls.Config{ServerName: "peer.invalid", MinVersion: tls.VersionTLS13}).HandshakeContext(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s accepts a TCP connection, but sends no data within %s", address, timeout)
	}
	return nil
}
