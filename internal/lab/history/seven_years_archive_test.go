package history

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// uploadLog fills a new archive with the segments and snapshots of member 0, much faster than a member would.
func uploadLog(b *testing.B, directory string) archive.Config {
	config := archive.Config{URL: newArchiveURL(b), RetentionDays: 1}
	location := require.Value(url.Parse(config.URL))
	bucket, prefix, _ := strings.Cut(location.Path[1:], "/")
	s3 := require.Value(minio.New(location.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1"}))
	councilID := require.Value(certificate.LoadCouncil(provision.GetCouncilPath(directory))).ID()
	var uploads errgroup.Group
	uploads.SetLimit(16)
	for source, destination := range map[string]string{"segments": "", logstore.SnapshotsDirectory: logstore.SnapshotsDirectory} {
		for _, file := range require.Value(filepath.Glob(filepath.Join(getLogPath(directory, 0), source, "*"))) {
			uploads.Go(func() error {
				key := path.Join(prefix, councilID.String(), destination, filepath.Base(file))
				_, err := s3.FPutObject(b.Context(), bucket, key, file, minio.PutObjectOptions{DisableContentSha256: true})
				return err
			})
		}
	}
	require.NoError(b, uploads.Wait())
	return config
}

// evictUnassigned evicts what member id does not hold, as its archiver would. It compares the segments with those of member 0 in place of the objects.
func evictUnassigned(b *testing.B, directory string, id certificate.MemberID, layout segment.Layout, config archive.Config) (evictedCount int) {
	open := func(id certificate.MemberID) *ledger.Ledger {
		loaded := require.Value(memberdir.Load(provision.GetMemberPath(directory, id)))
		return require.Value(ledger.Open(disk.OS{}, loaded.DataPath, loaded.Council, loaded.GenesisEntries, ledger.Options{Store: logstore.Options{Layout: layout}}))
	}
	source, local := open(0), open(id)
	defer func() { require.NoError(b, errors.Join(source.Close(), local.Close())) }()
	bucket := require.Value(archive.Open(config, local.Council().ID()))
	local.Store.SetArchive(bucket, local.VerifyLinkedQC)
	sealed := local.Store.ListSealed()
	for object, err := range bucket.List(b.Context(), 0) {
		require.NoError(b, err)
		if object.End == sealed[len(sealed)-1].End || slices.Contains(assignment.ListHolders(local.Council().Membership(), object.Start.BlockCount), id) {
			continue
		}
		archived := ledgertest.NewArchivedCopy(source.Store)
		archived.Version = object.Version
		require.NoError(b, local.Store.Evict(b.Context(), object.SegmentRange, archived))
		evictedCount++
	}
	return evictedCount
}

// BenchmarkIdleArchive needs .ci/with-s3. It measures the processor time of one of four idle members, which has evicted
// the segments that it does not hold. The others run in the same process, without storage tasks.
func BenchmarkIdleArchive(b *testing.B) {
	const id, warmupDuration, duration = 3, 45 * time.Second, 60 * time.Second
	directory, layout := openHistory(b)
	config := uploadLog(b, directory)
	b.ReportMetric(float64(len(require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(getLogPath(directory, 0)))))), "segments")
	b.ReportMetric(float64(evictUnassigned(b, directory, id, layout, config)), "evicted")
	measureCores := func() float64 {
		previousTime := readProcessorTime(b)
		time.Sleep(duration)
		return (readProcessorTime(b) - previousTime).Seconds() / duration.Seconds()
	}
	options := member.Options{Ledger: ledger.Options{Store: logstore.Options{Layout: layout}}, StorageTaskInterval: maxDuration}
	for other := range certificate.MemberID(id) {
		options.Directory = provision.GetMemberPath(directory, other)
		startMember(b, options)
	}
	time.Sleep(warmupDuration / 3)
	otherCores := measureCores()
	writeArchiveConfig(b, directory, id, config)
	options.Directory, options.StorageTaskInterval = provision.GetMemberPath(directory, id), 0
	defer os.Remove(filepath.Join(options.Directory, archive.ConfigFile)) //nolint:errcheck // the next run replaces it
	startMember(b, options)
	time.Sleep(warmupDuration)
	b.ReportMetric(measureCores()-otherCores, "cores")
}

// BenchmarkArchiveScrub needs .ci/with-s3. It measures the processor time of the first round of a member's scrub, and of a later one.
func BenchmarkArchiveScrub(b *testing.B) {
	directory, layout := openHistory(b)
	config := uploadLog(b, directory)
	config.RetentionDays, config.ScrubDays = 0, 1
	local, _ := openLedger(b, directory, 0, layout)
	byteCount := 0
	countBytes := func(_ context.Context, count int) error { byteCount += count; return nil }
	archiver := archive.NewArchiver(require.Value(archive.Open(config, local.Council().ID())), local.Store, config, local.VerifyLinkedQC, countBytes, slog.New(slog.DiscardHandler))
	require.NoError(b, archiver.Synchronize(b.Context()))
	now := time.Now()
	for _, name := range []string{"first", "later"} {
		byteCount = 0
		previousTime := readProcessorTime(b)
		for range local.Store.ListSealed() {
			now = now.Add(24 * time.Hour)
			require.NoError(b, archiver.Scrub(b.Context(), now))
		}
		b.ReportMetric((readProcessorTime(b)-previousTime).Seconds()/float64(byteCount)*1e9, name+"-cpu-s/GB")
	}
}
