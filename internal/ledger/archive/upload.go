package archive

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires Content-MD5 in a bucket with object lock
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// uploadPartSize is the memory that an upload holds.
	uploadPartSize = 16 << 20
	abortTimeout   = 5 * time.Second
)

// errObjectExists means that another member completed its upload first.
var errObjectExists = errors.New("the object already exists")

// putObject uploads the size bytes of body. Unless canReplace is set, the bucket
// keeps an existing object, and the error is errObjectExists. The client's own
// PutObject leaves that condition out of the request that completes an upload.
func (a *Archive) putObject(ctx context.Context, name string, body io.Reader, size int64, canReplace bool) (err error) {
	if err := a.credentials.refresh(ctx); err != nil {
		return err
	}
	key := a.prefix + name
	uploadID, err := a.client.NewMultipartUpload(ctx, a.bucket, key, minio.PutObjectOptions{ContentType: "application/octet-stream"})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_ = a.client.AbortMultipartUpload(ctx, a.bucket, key, uploadID) // the bucket's lifecycle rule is the fallback
		}
	}()
	parts, err := a.putParts(ctx, key, uploadID, body, size)
	if err != nil {
		return err
	}
	if err := a.credentials.refresh(ctx); err != nil {
		return err
	}
	var options minio.PutObjectOptions
	if !canReplace {
		options.SetMatchETagExcept("*")
	}
	_, err = a.client.CompleteMultipartUpload(ctx, a.bucket, key, uploadID, parts, options)
	switch {
	case getStatus(err) == http.StatusPreconditionFailed:
		return errObjectExists
	case !canReplace && isConditionRefused(err):
		_, err = a.client.CompleteMultipartUpload(ctx, a.bucket, key, uploadID, parts, minio.PutObjectOptions{})
	}
	return err
}

// isConditionRefused reports whether err may mean that the server has no conditional writes. Servers say so with the status 501
// or 400, and with various codes. A request that has another fault fails again without its condition.
func isConditionRefused(err error) bool {
	status := getStatus(err)
	return status == http.StatusNotImplemented || status == http.StatusBadRequest && IsRefusal(err)
}

func (a *Archive) putParts(ctx context.Context, key, uploadID string, body io.Reader, size int64) (parts []minio.CompletePart, err error) {
	buffer := make([]byte, min(size, uploadPartSize))
	for offset := int64(0); offset < size; offset += uploadPartSize {
		data := buffer[:min(size-offset, uploadPartSize)]
		if _, err := io.ReadFull(body, data); err != nil {
			return nil, err
		}
		checksum := md5.Sum(data) //nolint:gosec // see the import
		options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(checksum[:])}
		if err := a.credentials.refresh(ctx); err != nil {
			return nil, err
		}
		part, err := a.client.PutObjectPart(ctx, a.bucket, key, uploadID, len(parts)+1, bytes.NewReader(data), int64(len(data)), options)
		if err != nil {
			return nil, err
		}
		parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	return parts, nil
}
