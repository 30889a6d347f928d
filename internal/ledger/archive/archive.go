// Package archive keeps sealed log segments in S3-compatible object storage.
//
// An object is a copy of a segment file, at PREFIX/COUNCIL-ID/FILE-NAME, or of a kept snapshot, under snapshots/ there,
// or of the summary of a segment's search index, under summaries/.
// There is no manifest: the names give the ranges. Readers do not trust an archive,
// and verify its frames as they would a peer's.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/resolver"
)

const (
	defaultRegion   = "us-east-1"
	maxAttemptCount = 3
	// maxListedCount is the largest page that S3 returns.
	maxListedCount = 1000
)

// Archive is one council's segments in a bucket. It implements logstore.Source
// and is safe for concurrent use.
type Archive struct {
	client      minio.Core
	credentials *credentialProvider
	bucket      string
	// prefix ends with a slash.
	prefix string
	// onDamagedIndex, if set, is told of an object whose frames were read without its index.
	onDamagedIndex func(segment segment.SegmentRange, cause error)
}

// ErrPlainHTTP means that an http URL names a host outside loopback, without Config.AllowsPlainHTTP.
var ErrPlainHTTP = errors.New("an http archive outside loopback would send the log in plain text")

// Open returns the archive at config.URL. It makes no request.
// Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or else
// from the AWS shared credentials file; without them requests are anonymous.
// If the environment names unusable credentials, each request fails with the reason.
func Open(config Config, councilID certificate.Hash) (*Archive, error) {
	return openArchive(config, councilID, defaultStallTimeout)
}

func openArchive(config Config, councilID certificate.Hash, stallTimeout time.Duration) (*Archive, error) {
	location, err := url.Parse(config.URL)
	// The message leaves out the URL, which may hold a password.
	if err != nil || location.Scheme != "https" && location.Scheme != "http" || location.Host == "" || location.User != nil || location.RawQuery != "" {
		return nil, errors.New("archive URL must be https://HOST/BUCKET[/PREFIX] or http://..., with no credentials or query")
	}
	if location.Scheme == "http" && !config.AllowsPlainHTTP && !resolver.IsLoopbackHost(location.Hostname()) {
		return nil, fmt.Errorf("archive URL %s: %w", location, ErrPlainHTTP)
	}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(location.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("archive URL %s: %w", location, err)
	}
	transport, err := newTransport(location.Scheme == "https", stallTimeout)
	if err != nil {
		return nil, err
	}
	provider := &credentialProvider{timeout: stallTimeout}
	client, err := minio.New(location.Host, &minio.Options{
		Creds:      credentials.New(provider),
		Secure:     location.Scheme == "https",
		Region:     cmp.Or(config.Region, s3utils.GetRegionFromURL(*location), defaultRegion),
		Transport:  anonymousRefusalTransport{transport, provider},
		MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("archive URL %s: %w", location, err)
	}
	provider.credentialContext = client.CredContext()
	return &Archive{client: minio.Core{Client: client}, credentials: provider, bucket: bucket, prefix: path.Join(prefix, councilID.String()) + "/"}, nil
}

// Object is an archived segment.
type Object struct {
	segment.SegmentRange
	Size int64
	// Version changes when the object is written again or moves to another storage class.
	Version string
}

func formatVersion(info minio.ObjectInfo) string {
	return fmt.Sprintf("%d %s %d %s", info.Size, info.ETag, info.LastModified.Unix(), info.StorageClass)
}

// List yields, in order, the archived segments that hold height or later blocks.
func (a *Archive) List(ctx context.Context, height uint64) iter.Seq2[Object, error] {
	return a.listObjects(ctx, height, maxListedCount)
}

func (a *Archive) listObjects(ctx context.Context, height uint64, pageSize int) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for info, err := range a.listKeys(ctx, "", segment.FormatNameBound(height), pageSize) {
			if err != nil {
				yield(Object{}, err)
				return
			}
			segment, isSegment := segment.ParseSegmentName(strings.TrimPrefix(info.Key, a.prefix))
			if isSegment && segment.End.BlockCount > height && !yield(Object{segment, info.Size, formatVersion(info)}, nil) {
				return
			}
		}
	}
}

// listKeys yields the objects in directory, which is empty or ends with a slash, whose names sort after startAfter. It ends after an error.
func (a *Archive) listKeys(ctx context.Context, directory, startAfter string, pageSize int) iter.Seq2[minio.ObjectInfo, error] {
	return func(yield func(minio.ObjectInfo, error) bool) {
		if err := a.credentials.refresh(ctx); err != nil {
			yield(minio.ObjectInfo{}, err)
			return
		}
		options := minio.ListObjectsOptions{Prefix: a.prefix + directory, StartAfter: a.prefix + directory + startAfter, MaxKeys: pageSize}
		for info := range a.client.ListObjectsIter(ctx, a.bucket, options) {
			if info.Err != nil {
				yield(minio.ObjectInfo{}, fmt.Errorf("list archive %s/%s: %w", a.bucket, options.Prefix, info.Err))
				return
			}
			if !yield(info, nil) {
				return
			}
		}
		// The client's iterator ends without an error when ctx is done.
		if err := ctx.Err(); err != nil {
			yield(minio.ObjectInfo{}, err)
		}
	}
}

// findObject returns the segment that holds height.
func (a *Archive) findObject(ctx context.Context, height uint64) (Object, error) {
	for object, err := range a.listObjects(ctx, height, 1) {
		if err == nil && object.Start.BlockCount > height {
			err = fmt.Errorf("the archive lacks height %d: %w", height, segment.ErrUnavailable)
		}
		return object, err
	}
	return Object{}, fmt.Errorf("height %d is not archived yet: %w", height, logstore.ErrOutOfRange)
}

// FindSegment implements logstore.Source.
func (a *Archive) FindSegment(ctx context.Context, height uint64) (firstHeight uint64, err error) {
	object, err := a.findObject(ctx, height)
	return object.Start.BlockCount, err
}

// ReadFrames implements logstore.Source.
func (a *Archive) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for height := firstHeight; height <= lastHeight; {
			object, err := a.findObject(ctx, height)
			if errors.Is(err, logstore.ErrOutOfRange) {
				return
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for data, err := range a.streamFrames(ctx, object, height, min(lastHeight, object.End.BlockCount-1)) {
				if err != nil {
					yield(nil, fmt.Errorf("read archived segment %s: %w", object.FileName(), err))
					return
				}
				if !yield(data, nil) {
					return
				}
			}
			height = object.End.BlockCount
		}
	}
}
