package verifiers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/torchwood"
	formatsnote "github.com/transparency-dev/formats/note"
	"github.com/transparency-dev/merkle/rfc6962"
	tesseraapi "github.com/transparency-dev/tessera/api"
	tesseraclient "github.com/transparency-dev/tessera/client"
	"github.com/transparency-dev/tessera/fsck"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// requestCount fills two tiles and part of a third.
const requestCount = 600

func TestMain(m *testing.M) { counciltest.Main(m) }

// runAudit runs `bulwark audit` against council, and returns its standard output.
func runAudit(t *testing.T, council *counciltest.Council, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), append([]string{"audit"}, arguments...)...)
	command.Env = append(os.Environ(),
		"BULWARK_COUNCIL="+filepath.Join(council.Directory, "council.json"), "BULWARK_KEY="+filepath.Join(council.Directory, "keys", "auditor-0"))
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return output
}

// submitRequests returns the certified entries by index.
func submitRequests(t *testing.T, council *counciltest.Council) map[int64][]byte {
	councilClient, signer := council.Connect("eng-0000")
	certificates := make([]*certificate.Certificate, requestCount)
	group, ctx := errgroup.WithContext(counciltest.NewContext(t))
	group.SetLimit(100)
	for i := range certificates {
		group.Go(func() error {
			result, err := councilClient.Submit(ctx, signer, certificate.Request{
				Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001",
				Context: require.Value(certificate.NewContext(map[string]any{"percent": int64(i % 120)})),
			})
			if err == nil {
				certificates[i] = result.Certificate
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	entries := make(map[int64][]byte)
	for _, proved := range certificates {
		entries[int64(proved.Index)] = proved.Entry
	}
	return entries
}

func TestOutsideVerifiersAcceptALiveCouncil(t *testing.T) {
	council := counciltest.Start(t, provision.Options{MemberCount: 31})
	entries := submitRequests(t, council)
	staticDirectory := t.TempDir()
	runAudit(t, council, "export", "--format", "tiles", "--out", staticDirectory, "--timeout", counciltest.Timeout.String())

	var keys struct {
		Origin       string   `json:"origin"`
		VerifierKeys []string `json:"verifier_keys"`
	}
	require.Value(0, json.Unmarshal(runAudit(t, council, "keys", "--json"), &keys))
	policyText := runAudit(t, council, "keys")
	if !bytes.Contains(policyText, []byte("group council 21 ")) || len(keys.VerifierKeys) != 31 {
		t.Fatalf("expected a policy of 21 of 31 keys:\n%s", policyText)
	}
	policy := torchwood.ThresholdPolicy(2, torchwood.OriginPolicy(keys.Origin), require.Value(torchwood.ParsePolicy(policyText)))

	// The member whose line comes first in the exported checkpoint has committed all of it.
	exported := require.Value(council.Pinned.VerifyCheckpoint(require.Value(os.ReadFile(filepath.Join(staticDirectory, "checkpoint")))))
	member := exported.Cosignatures[0].Signer
	councilClient, auditor := council.Connect("auditor-0")
	httpClient, baseURL, err := councilClient.HTTPClient(auditor, member)
	if err != nil {
		t.Fatal(err)
	}
	live := require.Value(torchwood.NewTileFetcher(baseURL+segment.RoutePrefix, torchwood.WithHTTPClient(httpClient)))

	t.Run("torchwood", func(t *testing.T) {
		checkWithTorchwood(t, policy, live, entries)
		checkWithTorchwood(t, policy, require.Value(torchwood.NewTileFS(os.DirFS(staticDirectory))), entries)
	})
	t.Run("torchwood needs 21 cosignatures", func(t *testing.T) {
		for count, isValid := range map[int]bool{20: false, 21: true} {
			note := certificate.EncodeCheckpoint(council.Pinned.ID(), council.Pinned.Membership(), exported.Cosignatures[:count])
			if _, _, err := torchwood.VerifyCheckpoint(note, policy); (err == nil) != isValid {
				t.Errorf("%d cosignatures: error %v", count, err)
			}
		}
	})
	t.Run("torchwood proof", func(t *testing.T) {
		index, path := int64(exported.LogSize-requestCount/2), filepath.Join(t.TempDir(), "entry.tlog-proof")
		runAudit(t, council, "prove", "--index", fmt.Sprint(index), "--out", path, "--timeout", counciltest.Timeout.String())
		proof := require.Value(os.ReadFile(path))
		if err := torchwood.VerifyProof(policy, tlog.RecordHash(require.Value(torchwood.ProofExtraData(proof))), proof); err != nil {
			t.Error(err)
		}
	})
	t.Run("tessera fsck", func(t *testing.T) {
		verifier := require.Value(formatsnote.NewVerifier(keys.VerifierKeys[member]))
		for _, fetcher := range []fsck.Fetcher{
			require.Value(tesseraclient.NewHTTPFetcher(require.Value(url.Parse(baseURL+segment.RoutePrefix)), httpClient)),
			tesseraclient.FileFetcher{Root: staticDirectory},
		} {
			if err := fsck.New(keys.Origin, verifier, fetcher, hashBundle, fsck.Opts{N: 4}).Check(counciltest.NewContext(t)); err != nil {
				t.Errorf("%T: %v", fetcher, err)
			}
		}
	})
	t.Run("entries need the auditor role", func(t *testing.T) {
		_, engineer := council.Connect("eng-0000")
		httpClient, _, _ := councilClient.HTTPClient(engineer, member)
		fetcher := require.Value(torchwood.NewTileFetcher(baseURL+segment.RoutePrefix, torchwood.WithHTTPClient(httpClient)))
		if _, err := fetcher.ReadEndpoint(t.Context(), "tile/entries/000"); err == nil || !strings.Contains(err.Error(), "403") {
			t.Errorf("error %v, expected status 403", err)
		}
	})
}

// checkWithTorchwood requires the log to hold exactly the certified entries at their indexes.
func checkWithTorchwood(t *testing.T, policy torchwood.Policy, tiles torchwood.TileReader, certified map[int64][]byte) {
	ctx := counciltest.NewContext(t)
	reader, matchCount, next := require.Value(torchwood.NewClient(tiles)), 0, int64(0)
	for matchCount < len(certified) { // a member's checkpoint trails its log
		checkpoint, _, err := torchwood.VerifyCheckpoint(require.Value(tiles.ReadEndpoint(ctx, "checkpoint")), policy)
		if err != nil {
			t.Fatal(err)
		}
		for index, entry := range reader.AllEntries(ctx, checkpoint.Tree, next) {
			if expected, found := certified[index]; found {
				if matchCount++; !bytes.Equal(entry, expected) {
					t.Fatalf("entry %d differs from its certificate", index)
				}
			}
			next = index + 1
		}
		if err := reader.Err(); err != nil {
			t.Fatalf("after %d of %d certified entries: %v", matchCount, len(certified), err)
		}
	}
}

func hashBundle(data []byte) (hashes [][]byte, err error) {
	var bundle tesseraapi.EntryBundle
	err = bundle.UnmarshalText(data)
	for _, entry := range bundle.Entries {
		hashes = append(hashes, rfc6962.DefaultHasher.HashLeaf(entry))
	}
	return hashes, err
}
