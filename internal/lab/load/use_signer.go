package load

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// useSigner remembers the IDs of the uses that it signs. A guard chooses the ID of a redemption
// and does not return it, but the checks must match every entry of the log to a record.
type useSigner struct {
	client.Signer
	// requestPrefix starts the signed message of a request, and that of nothing else.
	requestPrefix []byte

	mutex     sync.Mutex
	signedIDs map[citation][]certificate.RequestID
}

// citation identifies one use among those of a signer. resource is empty unless the approval is a fleet, or isResult.
type citation struct {
	approval record.Key
	resource string
	isResult bool
}

func newUseSigner(signer client.Signer, councilID certificate.Hash) *useSigner {
	prefix := certificate.RequestSigningBytes(councilID, make([]byte, len(certificate.Signature{})))
	return &useSigner{Signer: signer, requestPrefix: prefix, signedIDs: map[citation][]certificate.RequestID{}}
}

// Sign implements certificate.RequestSigner.
func (s *useSigner) Sign(message []byte) ([64]byte, error) {
	signature, err := s.Signer.Sign(message)
	unsigned, isRequest := bytes.CutPrefix(message, s.requestPrefix)
	if err != nil || !isRequest {
		return signature, err
	}
	request, err := certificate.ParseRequest(slices.Concat(unsigned, signature[:]))
	if err != nil {
		return signature, err
	}
	cited := citation{record.Key{Principal: request.Target.Principal, ID: request.Target.ID}, request.Resource, request.Report != nil}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.signedIDs[cited] = append(s.signedIDs[cited], request.ID)
	return signature, nil
}

// describeUse returns the record, without class and outcome, of the use of approved that has just ended.
func (s *useSigner) describeUse(approved *certificate.Request, resource, site string, scheduled time.Time) *record.Record {
	cited := citation{approval: record.Key{Principal: approved.Principal, ID: approved.ID}}
	if approved.IsFleet() {
		cited.resource = resource
	}
	return s.describeCitation(cited, approved.Action, resource, site, scheduled)
}

// describeResult is describeUse for the result of approved, which is narrowed to one resource.
func (s *useSigner) describeResult(approved *certificate.Request, site string, scheduled time.Time) *record.Record {
	cited := citation{record.Key{Principal: approved.Principal, ID: approved.ID}, approved.Resource, true}
	return s.describeCitation(cited, approved.Action, approved.Resource, site, scheduled)
}

func (s *useSigner) describeCitation(cited citation, action, resource, site string, scheduled time.Time) *record.Record {
	start := certificate.TimestampOf(scheduled)
	result := &record.Record{
		Principal: s.Principal(), Action: action, Resource: resource, Site: site,
		Scheduled: start, Completed: start.Add(time.Since(scheduled)),
		Use: &record.Use{Approval: cited.approval},
	}
	s.mutex.Lock()
	ids := s.signedIDs[cited]
	delete(s.signedIDs, cited)
	s.mutex.Unlock()
	if len(ids) == 0 { // nothing was sent
		ids = append(ids, certificate.NewRequestID(scheduled))
	}
	result.ID = ids[len(ids)-1]
	if len(ids) > 1 {
		result.Use.EarlierIDs = ids[:len(ids)-1]
	}
	return result
}
