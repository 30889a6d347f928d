package memberdir_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

func readFixture(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestGoldenFiles(t *testing.T) {
	data := readFixture(t, memberdir.ConfigFile)
	expected := memberdir.Config{ID: 7, PeerListen: ":7100", APIListen: ":7101", MetricsListen: "127.0.0.1:7102"}
	if config, err := memberdir.ParseConfig(data); err != nil || config != expected || !bytes.Equal(config.Encode(), data) {
		t.Errorf("ParseConfig returned %+v, %v; expected %+v", config, err, expected)
	}
	data = readFixture(t, memberdir.GenesisEntriesFile)
	entries, err := memberdir.ParseGenesisEntries(data)
	if err != nil || len(entries) != 2 || string(entries[1]) != "two" || !bytes.Equal(memberdir.EncodeGenesisEntries(entries), data) {
		t.Errorf("ParseGenesisEntries returned %q, %v", entries, err)
	}
}

func TestParseConfigRejectsBadInput(t *testing.T) {
	valid := string(readFixture(t, memberdir.ConfigFile))
	for expected, text := range map[string]string{
		"unsupported version 2":       strings.Replace(valid, `"version": 1`, `"version": 2`, 1),
		`unknown field "peer_listne"`: strings.Replace(valid, "peer_listen", "peer_listne", 1),
		`api_listen "7101"`:           strings.Replace(valid, ":7101", "7101", 1),
		"number 256":                  strings.Replace(valid, `"id": 7`, `"id": 256`, 1),
		"after top-level value":       valid + "{}",
	} {
		if _, err := memberdir.ParseConfig([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func FuzzParseFiles(f *testing.F) {
	f.Add(readFixture(f, memberdir.ConfigFile))
	f.Add(readFixture(f, memberdir.GenesisEntriesFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := memberdir.ParseConfig(data); err == nil {
			if again, err := memberdir.ParseConfig(config.Encode()); err != nil || again != config {
				t.Errorf("round trip of %+v returned %+v, %v", config, again, err)
			}
		}
		if entries, err := memberdir.ParseGenesisEntries(data); err == nil {
			again, err := memberdir.ParseGenesisEntries(memberdir.EncodeGenesisEntries(entries))
			if err != nil || !slices.EqualFunc(again, entries, bytes.Equal) {
				t.Errorf("round trip of %q returned %q, %v", entries, again, err)
			}
		}
	})
}

func TestKeyGenerationsLoadInNumericOrder(t *testing.T) {
	path := t.TempDir()
	for generation := range 12 {
		signingKey, transportKey, err := memberdir.GenerateKeys(path)
		if err != nil {
			t.Fatal(err)
		}
		signingKeys, transportKeys, err := memberdir.LoadKeys(path)
		if err != nil || len(signingKeys) != generation+1 {
			t.Fatalf("LoadKeys returned %d keys, %v; expected %d", len(signingKeys), err, generation+1)
		}
		if !ed25519.PublicKey(signingKey[:]).Equal(signingKeys[generation].Public()) || !ed25519.PublicKey(transportKey[:]).Equal(transportKeys[generation].Public()) {
			t.Fatalf("generation %d is not the last one loaded", generation)
		}
	}
}

func TestLockIsExclusive(t *testing.T) {
	path := t.TempDir()
	directory := &memberdir.Directory{Path: path, DataPath: filepath.Join(path, memberdir.DataDirectory)}
	for range 2 {
		release, err := directory.Lock()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := directory.Lock(); !errors.Is(err, memberdir.ErrLocked) || !strings.Contains(err.Error(), strconv.Itoa(os.Getpid())) {
			t.Errorf("second Lock returned %v, expected ErrLocked with the pid", err)
		}
		if err := release(); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(path, memberdir.PIDFile)); !os.IsNotExist(err) {
			t.Errorf("pid file after release: %v", err)
		}
	}
}
