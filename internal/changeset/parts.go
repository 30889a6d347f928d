// Package changeset fetches and shows the changes of a governance request.
package changeset

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// PartConcurrency bounds the uploads or downloads of a change set in flight.
const PartConcurrency = 8

// DeriveUploadID returns the ID under which a part of a governance request is uploaded.
// Deriving it lets reviewers find the parts, and makes a retry idempotent.
func DeriveUploadID(requestID certificate.RequestID, partIndex int) certificate.RequestID {
	hash := sha256.Sum256(binary.BigEndian.AppendUint16(append([]byte("bulwark/upload-id/v1\x00"), requestID[:]...), uint16(partIndex)))
	return certificate.MakeRequestID(requestID.Time().Time(), [10]byte(hash[:10]))
}

// Fetch returns the changes that a governance request commits to. getUpload
// returns the proposer's request with the given ID, and is called concurrently.
func Fetch(request *certificate.Request, getUpload func(certificate.RequestID) (*client.Result, error)) (certificate.ChangeSet, error) {
	if len(request.Parts) == 0 {
		return certificate.ParseChangeSet(request.Payload)
	}
	parts := make([][]byte, len(request.Parts))
	var group errgroup.Group
	group.SetLimit(PartConcurrency)
	for i, hash := range request.Parts {
		group.Go(func() error {
			result, err := getUpload(DeriveUploadID(request.ID, i))
			if err != nil {
				return fmt.Errorf("fetch part %d of %d: %w", i+1, len(parts), err)
			}
			parts[i] = result.Entry.Request.Payload
			if certificate.HashPart(parts[i]) != hash {
				return fmt.Errorf("part %d of %d does not have the proposed hash %s", i+1, len(parts), hash)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return certificate.ParseChangeSet(slices.Concat(parts...))
}
